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

bool IsDead(const records::HostRecord& host) {
  return host.ref().incarnation() == kDeadIncarnation;
}

class RegistrationGuardTest : public testing::Test {
 protected:
  RegistrationGuard guard_{IsDead, kStart};
};

TEST_F(RegistrationGuardTest, AcceptsANewHostAndARestartWithoutDelay) {
  EXPECT_TRUE(guard_.CheckEntry(std::nullopt, 0, kStart).ok());
  EXPECT_TRUE(guard_.CheckEntry(CreateEntry(kDeadIncarnation), 0, kStart).ok());
}

TEST_F(RegistrationGuardTest, HostOfARemoteFleetWaitsForRepairsOfAMissingFencedOrDeadRecord) {
  for (const auto& entry :
       {std::optional<KeyValue>(), std::optional(CreateEntry(kLiveIncarnation, true)),
        std::optional(CreateEntry(kDeadIncarnation))}) {
    RegistrationGuard guard(IsDead, kStart, [] { return kStart; });
    for (Duration time = 0s; time <= kRecordRepairTime; time += 1s) {
      EXPECT_FALSE(guard.CheckEntry(entry, 0, kStart + time).ok());
    }
    EXPECT_TRUE(guard.CheckEntry(entry, 0, kStart + kRecordRepairTime + 1ms).ok());
  }
}

TEST_F(RegistrationGuardTest, HostOfARemoteFleetStartsAtOnceIfTheDirectoryHasRunLongEnough) {
  RegistrationGuard guard(IsDead, kStart + kRecordRepairTime, [] { return kStart; });
  EXPECT_TRUE(guard.CheckEntry(std::nullopt, 0, kStart + kRecordRepairTime).ok());
}

TEST_F(RegistrationGuardTest, RestoreDuringTheWaitRestartsIt) {
  absl::StatusOr<TimePoint> directory_start_time = kStart;
  RegistrationGuard guard(IsDead, kStart, [&] { return directory_start_time; });
  for (Duration time = 0s; time <= 7s + kRecordRepairTime; time += 1s) {
    if (time == 7s) directory_start_time = kStart + time;
    EXPECT_FALSE(guard.CheckEntry(std::nullopt, 0, kStart + time).ok());
  }
  directory_start_time = absl::UnavailableError("no leader");
  EXPECT_TRUE(absl::IsFailedPrecondition(guard.CheckEntry(std::nullopt, 0, kStart + 16s)));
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
