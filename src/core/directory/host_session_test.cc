#include "directory/host_session.h"

#include <gmock/gmock.h>

#include "directory/records/names.h"
#include "directory/test_fleet.h"

namespace cutover {
namespace {

using HostSessionTest = DirectoryTest;

TEST_F(HostSessionTest, SuccessorNeedsAFenceOrProof) {
  TestHost& first = RegisterHost("a");
  EXPECT_EQ(first.session->GetSelf().incarnation, 1);
  const absl::Status refusal = *RegisterHost("a").registration;
  EXPECT_TRUE(absl::IsFailedPrecondition(refusal));
  EXPECT_THAT(std::string(refusal.message()), testing::HasSubstr("cutover host fence a"));

  TestHost& second = RegisterHost("a", {.is_proved_dead = [](const records::HostRecord& record) {
                                    return record.ref().incarnation() == 1;
                                  }});
  EXPECT_EQ(second.session->GetSelf().incarnation, 2);
  RunFor(1s);
  EXPECT_EQ(first.fence_report_count, 1);

  TestHost& other = RegisterHost("b");
  EXPECT_EQ(Fence(other, first), absl::OkStatus());
  RunFor(1s);
  EXPECT_EQ(second.fence_report_count, 0) << "a late fence must not reach the successor";
  EXPECT_EQ(Fence(other, second), absl::OkStatus());
  EXPECT_EQ(RegisterHost("a").session->GetSelf().incarnation, 3);
}

TEST_F(HostSessionTest, OneOfTwoConcurrentRegistrationsWins) {
  TestHost& first = CreateHost();
  TestHost& second = CreateHost();
  StartSession(first, "a");
  StartSession(second, "a");
  RunUntil([&] { return first.registration && second.registration; });
  EXPECT_NE(first.registration->ok(), second.registration->ok());
}

TEST_F(HostSessionTest, RecognisesItsRegistrationAfterALostReply) {
  TestHost& host = CreateHost();
  HostSessionOptions options;
  options.record.mutable_ref()->set_incarnation(1000);
  StartSession(host, "a", options);
  host.store.SetFault(MemoryStore::Fault::kLoseReplies);
  RunFor(5s);
  ASSERT_TRUE(database_.Get(GetHostKey("a")));
  EXPECT_FALSE(host.registration);

  host.store.SetFault(MemoryStore::Fault::kNone);
  RunUntil([&] { return host.registration.has_value(); });
  EXPECT_EQ(host.registration, absl::OkStatus());
  EXPECT_EQ(host.session->GetSelf().incarnation, 1000);
}

TEST_F(HostSessionTest, DamagedRecordIsNotAFence) {
  TestHost& host = RegisterHost("a");
  ASSERT_TRUE(
      database_.Execute({.on_success = {StoreOperation::Put(GetHostKey("a"), "text")}}).ok());
  RunFor(1s);
  EXPECT_EQ(host.fence_report_count, 0);
  EXPECT_TRUE(absl::IsDataLoss(*RegisterHost("a").registration));
}

TEST_F(HostSessionTest, ValidatesNames) {
  EXPECT_EQ(RegisterHost("Rack-1.host_2").registration, absl::OkStatus());
  EXPECT_EQ(RegisterHost(std::string(kMaxNameBytes, 'a')).registration, absl::OkStatus());
  for (const std::string& name : std::vector<std::string>{"",
                                                          "-a",
                                                          "..",
                                                          "a/b",
                                                          "a b",
                                                          "\xc3\xa9",
                                                          {"a\0b", 3},
                                                          std::string(kMaxNameBytes + 1, 'a')}) {
    EXPECT_TRUE(absl::IsInvalidArgument(*RegisterHost(name).registration)) << name;
  }
}

}  // namespace
}  // namespace cutover
