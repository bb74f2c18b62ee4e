#include <tuple>

#include "directory/records/schema.h"
#include "drain/drain_fixture.h"
#include "drain/drain_snapshot.h"

namespace cutover {
namespace {

class DrainCountTest : public DrainFixture {
 protected:
  // Moved, remaining and lost.
  using Counts = std::tuple<uint32_t, uint32_t, uint32_t>;

  Counts GetCounts(uint64_t id) {
    const v1::DrainProgress progress = GetStatus(id).progress();
    return {progress.moved_vm_count(), progress.remaining_vm_count(), progress.lost_vm_count()};
  }

  void StartMigration(const std::string& source, VmId vm, const std::string& destination) {
    fleet_.GetHost(source).agent->MigrateVm({vm, destination}, [](const auto& /*summary*/) {});
    fleet_.RunFor(100ms);
  }

  // The host's last report before the drain lists a VM that its manifest lacks, as after a late
  // watch. `create_write` gives what the directory then holds of that VM.
  Counts DrainAfterEarlyMove(const std::function<StoreOperation(VmId)>& create_write) {
    fleet_.AddRack(0, 2);
    const VmId vm = fleet_.CreateVm("r0h0", 64 * kMiB).value();
    fleet_.RunFor(5s);
    StartMigration("r0h0", vm, "r0h1");
    fleet_.GetHost("r0h0").store.SetFault(MemoryStore::Fault::kLoseRequests);
    EXPECT_TRUE(fleet_.RunUntil([&] { return CountVms("r0h0") == 0; }));
    const uint64_t id = StartDrain(SelectHosts({"r0h0"}));
    EXPECT_TRUE(fleet_.GetDatabase().Execute({.on_success = {create_write(vm)}}).ok());
    fleet_.GetHost("r0h0").store.SetFault(MemoryStore::Fault::kNone);
    return GetCounts(WaitForDrain(id).id());
  }
};

TEST_F(DrainCountTest, CountsAVmThatMigrateMovesLast) {
  fleet_.AddRack(0, 2);
  fleet_.result_delay = 1s;
  StartMigration("r0h0", fleet_.CreateVm("r0h0", 64 * kMiB).value(), "r0h1");
  const uint64_t id = WaitForDrain(StartDrain(SelectHosts({"r0h0"}))).id();

  EXPECT_EQ(GetCounts(id), Counts(1, 0, 0));
}

TEST_F(DrainCountTest, OmitsAVmThatLeftBeforeTheDrain) {
  fleet_.AddRack(0, 2);
  fleet_.result_delay = 1s;
  fleet_.CreateVms("r0h0", 1, kGiB);
  StartMigration("r0h0", fleet_.CreateVm("r0h0", kMiB).value(), "r0h1");
  const uint64_t id = WaitForDrain(StartDrain(SelectHosts({"r0h0"}))).id();

  EXPECT_EQ(GetCounts(id), Counts(1, 0, 0));
}

TEST_F(DrainCountTest, CountsAVmThatMovesBeforeItsHostHasReadTheDrain) {
  const auto create_history = [this](VmId vm) {
    records::AttemptRecord attempt;
    attempt.set_format_version(kRecordFormatVersion);
    *attempt.mutable_summary() = fleet_.GetHistory().back();
    attempt.mutable_summary()->set_end_unix_ms(fleet_.GetUnixMs());
    return StoreOperation::Put(GetHistoryKey(vm, 2), attempt.SerializeAsString());
  };
  EXPECT_EQ(DrainAfterEarlyMove(create_history), Counts(1, 0, 0));
}

// An earlier start time in the record stands for a watch that is late by as much.
TEST_F(DrainCountTest, CountsAnUnreportedVmThatMovesBeforeItsHostHasReadTheDrain) {
  fleet_.AddRack(0, 2);
  fleet_.CreateVms("r0h0", 1, kGiB);
  StartMigration("r0h0", fleet_.CreateVm("r0h0", kMiB).value(), "r0h1");
  const int64_t start_unix_ms = fleet_.GetUnixMs();
  StartMigration("r0h0", fleet_.CreateVm("r0h0", kMiB).value(), "r0h1");
  fleet_.RunFor(2s);
  const uint64_t id = StartDrain(SelectHosts({"r0h0"}));
  const std::string key = GetDrainKey(id);
  records::DrainRecord record;
  ASSERT_TRUE(record.ParseFromString(fleet_.GetDatabase().Get(key).value_or(KeyValue()).value));
  record.set_start_unix_ms(start_unix_ms);
  const StoreOperation write = StoreOperation::Put(key, record.SerializeAsString());
  ASSERT_TRUE(fleet_.GetDatabase().Execute({.on_success = {write}}).ok());

  EXPECT_EQ(GetCounts(WaitForDrain(id).id()), Counts(2, 0, 0));
}

TEST_F(DrainCountTest, KeepsTheLossOfAnEarlyMoveAfterItsDestruction) {
  const auto create_tombstone = [](VmId vm) {
    records::VmRecord record;
    record.set_format_version(kRecordFormatVersion);
    record.mutable_spec()->set_id(static_cast<uint64_t>(vm));
    record.mutable_owner()->set_name("r0h1");
    record.set_state(records::VmRecord::DESTROYED);
    record.set_was_lost(true);
    return StoreOperation::Put(GetVmKey(vm), record.SerializeAsString());
  };
  EXPECT_EQ(DrainAfterEarlyMove(create_tombstone), Counts(0, 0, 1));
}

TEST_F(DrainCountTest, EachDrainOfAHostCountsItsOwnVms) {
  fleet_.AddRack(0, 2);
  fleet_.AddRack(1, 1);
  fleet_.CreateVms("r0h0", 3, 64 * kMiB);
  settings_.set_max_in_flight(1);
  const uint64_t first_id = StartDrain(SelectHosts({"r0h0"}));
  fleet_.RunUntil([&] { return CountVms("r0h0") == 2; });
  const uint64_t second_id = StartDrain(SelectHosts({"r0h0", "r1h0"}));
  WaitForDrain(second_id);

  EXPECT_EQ(GetCounts(first_id), Counts(3, 0, 0));
  EXPECT_EQ(GetCounts(second_id), Counts(2, 0, 0));
}

TEST_F(DrainCountTest, NewDrainOfAHostThatHasExitedOmitsItsEarlierMoves) {
  fleet_.AddRack(0, 2);
  fleet_.AddRack(1, 1);
  fleet_.CreateVms("r0h0", 3, kMiB);
  ASSERT_TRUE(fleet_.SetCordon({"r0h1"}, true).ok());
  fleet_.GetHost("r0h0").agent->BeginShutdown();
  WaitForDrain(StartDrain(SelectHosts({"r0h0"})));
  fleet_.KillHost("r0h0");

  EXPECT_EQ(GetCounts(WaitForDrain(StartDrain(SelectRack(0))).id()), Counts(0, 0, 0));
}

}  // namespace
}  // namespace cutover
