#include "directory/recovery/registration_guard.h"

#include <gtest/gtest.h>

#include "directory/recovery/generation.h"
#include "directory/recovery/host_restoration.h"
#include "directory/test_fleet.h"

namespace cutover {
namespace {

constexpr uint64_t kDeadIncarnation = 1;
constexpr uint64_t kLiveIncarnation = 2;
constexpr TimePoint kStart{};

KeyValue CreateEntry(uint64_t incarnation, bool is_fenced = false) {
  HostView host{.is_fenced = is_fenced};
  host.record.set_format_version(kRecordFormatVersion);
  host.record.mutable_ref()->set_incarnation(incarnation);
  return {GetHostKey("a"), EncodeHost(host)};
}

bool IsDead(const records::HostRecord& host) {
  return host.ref().incarnation() == kDeadIncarnation;
}

class RegistrationGuardTest : public testing::Test {
 protected:
  bool Accepts(const std::optional<KeyValue>& entry, uint64_t local_incarnation = 0,
               TimePoint now = kStart) {
    return guard_.CheckEntry(entry, local_incarnation, attachment_, now).ok();
  }

  RegistrationGuard guard_{IsDead};
  Attachment attachment_{.generation = {.id = 1}, .start_time = kStart};
};

TEST_F(RegistrationGuardTest, AcceptsANewHostAndARestartWithoutDelay) {
  EXPECT_TRUE(Accepts(std::nullopt));
  EXPECT_TRUE(Accepts(CreateEntry(kDeadIncarnation)));
}

TEST_F(RegistrationGuardTest, WaitsInARecoveryForRepairsOfAMissingFencedOrDeadRecord) {
  attachment_.generation.is_open = false;
  for (const auto& entry : {std::optional<KeyValue>(), std::optional(CreateEntry(kDeadIncarnation)),
                            std::optional(CreateEntry(kLiveIncarnation, true))}) {
    for (Duration time = 0s; time < kMinRecoveryDuration; time += 1s) {
      EXPECT_FALSE(Accepts(entry, 0, kStart + time));
    }
    EXPECT_FALSE(Accepts(entry, 0, kStart + kMinRecoveryDuration - 1ms));
    EXPECT_TRUE(Accepts(entry, 0, kStart + kMinRecoveryDuration));
  }
}

TEST_F(RegistrationGuardTest, WaitsForAPendingSuccessorUntilItsMarkExpires) {
  HostView host = *DecodeHost(CreateEntry(kDeadIncarnation));
  host.record.set_is_name_requested(true);
  const KeyValue entry{GetHostKey("a"), EncodeHost(host)};
  const TimePoint expiry_time = kStart + kMaxSuccessorDelay + kMinRecoveryDuration;
  EXPECT_FALSE(Accepts(entry, 0, expiry_time - 1ms));
  EXPECT_TRUE(Accepts(entry, 0, expiry_time));
}

TEST_F(RegistrationGuardTest, ColdStartDoesNotWait) {
  attachment_.generation = {.id = 1, .is_open = false, .is_cold_start = true};
  EXPECT_TRUE(Accepts(CreateEntry(kDeadIncarnation)));
}

TEST_F(RegistrationGuardTest, RestoreDuringTheWaitRestartsIt) {
  attachment_.generation.is_open = false;
  EXPECT_FALSE(Accepts(std::nullopt, 0, kStart + 6s));
  attachment_ = {.generation = {.id = 2, .is_open = false}, .start_time = kStart + 7s};
  EXPECT_FALSE(Accepts(std::nullopt, 0, kStart + 6s + kMinRecoveryDuration));
  EXPECT_TRUE(Accepts(std::nullopt, 0, kStart + 7s + kMinRecoveryDuration));
}

TEST_F(RegistrationGuardTest, RefusesUntilAnErasedPredecessorIsFenced) {
  EXPECT_FALSE(Accepts(CreateEntry(kLiveIncarnation)));
  EXPECT_FALSE(Accepts(CreateEntry(kDeadIncarnation)));
  EXPECT_FALSE(Accepts(CreateEntry(kDeadIncarnation, true)));
  EXPECT_FALSE(Accepts(std::nullopt));
  EXPECT_TRUE(Accepts(CreateEntry(kLiveIncarnation, true)));
}

TEST_F(RegistrationGuardTest, RefusesUntilALocalIncarnationIsFenced) {
  EXPECT_FALSE(Accepts(CreateEntry(kDeadIncarnation), kLiveIncarnation));
  EXPECT_TRUE(Accepts(CreateEntry(kLiveIncarnation, true), kLiveIncarnation));
}

using GuardedRegistrationTest = DirectoryTest;

TEST_F(GuardedRegistrationTest, WaitsForRepairsAfterAnOutageEvenIfEveryAnswerIsSlow) {
  database_.Restore({});
  TestHost& host = *hosts_.emplace_back(
      std::make_unique<TestHost>(database_, timers_, 0, AttachmentOptions{.host_name = "a"}));
  host.store.SetFault(MemoryStore::Fault::kLoseRequests);
  RegistrationGuard guard(IsDead);
  StartSession(host, "a", {.check_entry = [&](const std::optional<KeyValue>& entry) {
                 return guard.CheckEntry(entry, 0, host.client.GetStore().GetAttachment(),
                                         clock_.Now());
               }});
  RunFor(2 * kMinRecoveryDuration);
  EXPECT_FALSE(host.registration.has_value());

  host.store.SetLatency(300ms);
  host.store.SetFault(MemoryStore::Fault::kNone);
  const TimePoint outage_end_time = clock_.Now();
  int refusal_count = 0;
  for (; refusal_count < 60; ++refusal_count) {
    RunUntil([&] { return host.registration.has_value(); });
    if (!absl::IsFailedPrecondition(*host.registration)) break;
    host.registration.reset();
    host.session->RetryRegistration();
  }
  EXPECT_EQ(host.registration, absl::OkStatus());
  EXPECT_GT(refusal_count, 0);
  EXPECT_GE(clock_.Now(), outage_end_time + kMinRecoveryDuration);
}

}  // namespace
}  // namespace cutover
