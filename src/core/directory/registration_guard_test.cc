#include "directory/registration_guard.h"

#include <gtest/gtest.h>

#include "directory/record_repair.h"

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

class RegistrationGuardTest : public testing::Test {
 protected:
  RegistrationGuard guard_{
      [](const records::HostRecord& host) { return host.ref().incarnation() == kDeadIncarnation; },
      kStart};
};

TEST_F(RegistrationGuardTest, AcceptsANewHostAndARestartWithoutDelay) {
  EXPECT_TRUE(guard_.CheckEntry(std::nullopt, 0, kStart).ok());
  EXPECT_TRUE(guard_.CheckEntry(CreateEntry(kDeadIncarnation), 0, kStart).ok());
}

TEST_F(RegistrationGuardTest, HostOfARemoteFleetWaitsForRepairsOfAMissingOrFencedRecord) {
  for (const auto& entry : {std::optional<KeyValue>(), std::optional(CreateEntry(1, true))}) {
    RegistrationGuard guard([](const auto&) { return false; }, kStart, /*may_have_namesake=*/true);
    for (Duration time = 0s; time < kRecordRepairTime; time += 1s) {
      EXPECT_FALSE(guard.CheckEntry(entry, 0, kStart + time).ok());
    }
    EXPECT_TRUE(guard.CheckEntry(entry, 0, kStart + kRecordRepairTime).ok());
  }
}

TEST_F(RegistrationGuardTest, RefusesUntilAnErasedPredecessorIsFenced) {
  EXPECT_FALSE(guard_.CheckEntry(CreateEntry(kLiveIncarnation), 0, kStart).ok());
  EXPECT_FALSE(guard_.CheckEntry(CreateEntry(kDeadIncarnation), 0, kStart).ok());
  EXPECT_FALSE(guard_.CheckEntry(CreateEntry(kDeadIncarnation, true), 0, kStart).ok());
  EXPECT_FALSE(guard_.CheckEntry(std::nullopt, 0, kStart).ok());
  EXPECT_TRUE(guard_.CheckEntry(CreateEntry(kLiveIncarnation, true), 0, kStart).ok());
}

TEST_F(RegistrationGuardTest, RefusesUntilALocalIncarnationIsFenced) {
  EXPECT_FALSE(guard_.CheckEntry(CreateEntry(kDeadIncarnation), kLiveIncarnation, kStart).ok());
  EXPECT_TRUE(
      guard_.CheckEntry(CreateEntry(kLiveIncarnation, true), kLiveIncarnation, kStart).ok());
}

TEST_F(RegistrationGuardTest, WaitsForRepairsAfterAnOutageEvenIfEveryAnswerIsSlow) {
  for (const Duration time : {5s, 8s, 11s}) {
    EXPECT_FALSE(guard_.CheckEntry(CreateEntry(kDeadIncarnation), 0, kStart + time).ok());
  }
  EXPECT_TRUE(guard_.CheckEntry(CreateEntry(kDeadIncarnation), 0, kStart + 14s).ok());
}

}  // namespace
}  // namespace cutover
