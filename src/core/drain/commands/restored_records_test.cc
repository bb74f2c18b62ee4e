#include <gtest/gtest.h>

#include "directory/recovery/generation.h"
#include "drain/commands/drain_edits.h"
#include "drain/drain_snapshot.h"

namespace cutover {
namespace {

constexpr GenerationId kBackupGeneration = 7;
constexpr GenerationId kPresentGeneration = 400;

// A recovering directory whose host "a" has written its usage.
DrainSnapshot CreateSnapshot() {
  DrainSnapshot snapshot{.generation = Generation{.id = kPresentGeneration, .is_open = false}};
  HostEntry& host = snapshot.hosts["a"];
  host.generation = *snapshot.generation;
  host.view.record.mutable_ref()->set_name("a");
  host.view.record.mutable_ref()->set_incarnation(1);
  host.view.record.set_reported_generation(kBackupGeneration);
  host.usage.set_format_version(kRecordFormatVersion);
  host.usage.set_incarnation(1);
  host.usage.set_directory_generation(kPresentGeneration);
  return snapshot;
}

class DelayedRecordTest : public testing::Test {
 protected:
  void ExpectDelay(bool is_delayed) {
    EXPECT_EQ(host_.IsAwaited(), is_delayed);
    EXPECT_EQ(host_.ToCandidate({}).has_value(), !is_delayed);
    EXPECT_EQ(IsRecoveryError(snapshot_.CheckNoRecordIsDelayed()), is_delayed);
  }

  DrainSnapshot snapshot_ = CreateSnapshot();
  HostEntry& host_ = snapshot_.hosts.at("a");
};

TEST_F(DelayedRecordTest, UsageOfALaterIncarnationShowsTheDelay) {
  ExpectDelay(false);
  host_.usage.set_incarnation(2);
  ExpectDelay(true);
  host_.view.record.mutable_ref()->set_incarnation(2);
  ExpectDelay(false);
}

TEST_F(DelayedRecordTest, MarkShowsTheDelayOnlyInABackupsRecord) {
  host_.view.record.set_is_name_requested(true);
  ExpectDelay(true);
  host_.view.record.set_reported_generation(kPresentGeneration);
  ExpectDelay(false);
}

TEST(RestoredDirectiveTest, HostOfAnErasedDrainRanksBetweenRecordedAndLaterDrains) {
  static constexpr uint64_t kRecordedId = 5;
  const auto restore_last_drained_id = [](uint64_t id) {
    DrainSnapshot snapshot = CreateSnapshot();
    snapshot.drains[kRecordedId].record.set_directory_generation(kBackupGeneration);
    records::HostDirective enforced;
    enforced.set_generation(1);
    enforced.set_last_drained_id(id);
    EXPECT_EQ(RestoreDirective(snapshot, "a", enforced, DirectiveOrder(), 0), absl::OkStatus());
    return snapshot.hosts.at("a").directive.last_drained_id();
  };
  for (const uint64_t id : {uint64_t{0}, kRecordedId - 1, kRecordedId})
    EXPECT_EQ(restore_last_drained_id(id), id);
  EXPECT_EQ(restore_last_drained_id(772'787), kRecordedId + 1);
}

}  // namespace
}  // namespace cutover
