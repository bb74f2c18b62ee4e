// What a host with thousands of VMs costs the directory and its own loop.
#include <fmt/format.h>

#include "drain/drain_fixture.h"
#include "drain/drain_snapshot.h"

namespace cutover {
namespace {

class LargeHostTest : public DrainFixture {
 protected:
  struct WriteCounts {
    uint64_t size_bytes = 0;
    uint64_t revision_count = 0;
  };

  // Each has a name and a group of the greatest length.
  void AddVms(int count, uint64_t memory_bytes = kMiB) {
    FakeFleet::Host& host = fleet_.GetHost("source");
    for (int index = 0; index < count; ++index) {
      v1::VmSpec& spec = host.vms[VmId{++last_vm_id_}].first;
      spec.set_id(last_vm_id_);
      spec.set_name(fmt::format("vm{:061}", last_vm_id_));
      spec.set_anti_affinity_group(spec.name());
      spec.set_memory_bytes(memory_bytes);
    }
    host.agent->NotifyVmsChanged();
  }

  uint64_t StartBlockedDrain(int vm_count) {
    fleet_.StartHost("source");
    fleet_.StartHost("full", {.capacity_bytes = kMiB / 2});
    AddVms(vm_count);
    fleet_.RunFor(5s);
    return StartDrain(SelectHosts({"source"}));
  }

  // Runs `step` each second, and counts what is put into the directory, under any key.
  WriteCounts CountWrites(Duration duration, const std::function<void()>& step = [] {}) {
    MemoryDatabase& database = fleet_.GetDatabase();
    const Revision first_revision = database.GetRevision();
    Revision counted_revision = first_revision;
    WriteCounts counts;
    const auto count_new_entries = [&] {
      if (database.GetRevision() == counted_revision) return false;
      for (const auto& [key, entry] : database.CreateBackup().entries) {
        if (entry.revision > counted_revision) counts.size_bytes += entry.value.size();
      }
      counted_revision = database.GetRevision();
      return false;
    };
    for (const TimePoint end_time = fleet_.Now() + duration; fleet_.Now() < end_time;) {
      step();
      fleet_.RunUntil(count_new_entries, 1s);
    }
    counts.revision_count = counted_revision - first_revision;
    return counts;
  }

  // All that versions 0.4.0 and 0.5.0 read of the report.
  records::HostReport ReadReportKey() {
    const KeyValue entry = fleet_.GetDatabase().Get(GetReportKey("source")).value();
    return ParseRecord<records::HostReport>(entry.key, entry.value).value();
  }

  void ExpectRecentReport() {
    EXPECT_LT(fleet_.GetUnixMs() - ReadReportKey().write_unix_ms(), 5000);
  }

  // 10,000 revisions then take 700 MiB, and five minutes of 80 such hosts 1 GiB.
  static void ExpectWithinBudget(const WriteCounts& counts, Duration duration) {
    EXPECT_LT(counts.size_bytes, (2 * kMiB) + (counts.revision_count * 70 * kKiB));
    EXPECT_LT(counts.size_bytes, (3 * kMiB) + (duration / 1s * 32 * kKiB));
  }

  uint64_t last_vm_id_ = 1'000'000;
};

TEST_F(LargeHostTest, WaitingDrainWritesOnlyASmallReport) {
  const uint64_t id = StartBlockedDrain(1000);
  fleet_.RunFor(10s);

  const WriteCounts counts = CountWrites(20s, [&] { ExpectRecentReport(); });
  EXPECT_LT(counts.size_bytes, 11 * 17 * kKiB);
  EXPECT_FALSE(ReadReportKey().vms().empty());
  const v1::HostDrainStatus status = GetStatus(id).hosts(0);
  EXPECT_EQ(status.state(), v1::HOST_DRAIN_STATE_DRAINING);
  EXPECT_EQ(status.vms_size(), 1000);
}

TEST_F(LargeHostTest, ChangingReportOfADrainKeepsToTheBudgetAndStaysRecent) {
  StartBlockedDrain(4000);
  UpdateDrains(Update::ACTION_PAUSE);
  fleet_.RunFor(5s);
  FakeFleet::Host& host = fleet_.GetHost("source");

  ExpectWithinBudget(CountWrites(40s,
                                 [&] {
                                   host.vms.erase(host.vms.begin());
                                   ExpectRecentReport();
                                 }),
                     40s);
  EXPECT_TRUE(fleet_.RunUntil(
      [&] { return ReadReportKey().progress().remaining_vm_count() == host.vms.size(); }, 40s));
}

TEST_F(LargeHostTest, ChangingReportOutsideADrainKeepsToTheBudget) {
  fleet_.StartHost("source");
  AddVms(4000);
  int step_count = 0;
  ExpectWithinBudget(CountWrites(600s,
                                 [&] {
                                   if (++step_count % 30 == 0) AddVms(1);
                                 }),
                     600s);
  ExpectWithinBudget(CountWrites(60s, [&] { AddVms(1); }), 60s);

  fleet_.RunFor(120s);
  EXPECT_EQ(ReadReportKey().progress().remaining_vm_count(), CountVms("source"));
  EXPECT_EQ(CountWrites(60s).revision_count, 0);
}

TEST_F(LargeHostTest, ChangesOfAnOrdinaryHostAreNotDelayed) {
  StartBlockedDrain(40);
  FakeFleet::Host& host = fleet_.GetHost("source");

  const WriteCounts counts = CountWrites(300s, [&] {
    EXPECT_EQ(ReadReportKey().progress().remaining_bytes(), host.GetUsedBytes());
    v1::VmSpec& spec = host.vms.begin()->second.first;
    spec.set_memory_bytes(spec.memory_bytes() + kMiB);
  });
  EXPECT_LT(counts.size_bytes, counts.revision_count * 16 * kKiB);
}

TEST_F(LargeHostTest, OverflowOfACancelledDrainIsNotRead) {
  StartBlockedDrain(1000);
  fleet_.RunFor(5s);
  UpdateDrains(Update::ACTION_CANCEL);
  fleet_.StartHost("destination");
  fleet_.RunFor(5s);

  EXPECT_EQ(ReadReportKey().vms_size(), 1000);
  EXPECT_EQ(fleet_.Call(&DrainClient::PlanDrain, SelectHosts({"source"})).value().moves_size(),
            1000);
}

TEST_F(LargeHostTest, DrainListsItsVmsLessOftenTheMoreItHas) {
  StartBlockedDrain(16'000);
  const FakeFleet::Host& host = fleet_.GetHost("source");
  host.list_count = 0;
  fleet_.RunFor(3s);

  // Seven updates a second, and the lists of the writes and the searches.
  EXPECT_LT(host.list_count, 3 * 12);
}

TEST_F(LargeHostTest, OnePassLooksForABoundedNumberOfDestinations) {
  fleet_.StartHost("source");
  fleet_.StartHost("full", {.capacity_bytes = kMiB / 2});
  AddVms(1400);
  StartDrain(SelectHosts({"source"}));
  const auto count_blocked_vms = [&] {
    return std::ranges::count(fleet_.GetHost("source").agent->CreateReport().vms(),
                              v1::WAIT_REASON_NO_DESTINATION, &v1::VmDrainStatus::wait_reason);
  };

  ASSERT_TRUE(fleet_.RunUntil([&] { return count_blocked_vms() > 0; }, 5s));
  EXPECT_LE(count_blocked_vms(), 1040);
}

TEST_F(LargeHostTest, SmallVmBehindThousandsOfBlockedOnesMoves) {
  StartBlockedDrain(5000);
  AddVms(1, kMiB / 4);
  EXPECT_TRUE(fleet_.RunUntil([&] { return CountVms("full") == 1; }, 5s));
}

TEST_F(LargeHostTest, DrainEndsOnceADestinationAppears) {
  const uint64_t id = StartBlockedDrain(1200);
  fleet_.RunFor(1s);
  fleet_.StartHost("destination");
  EXPECT_EQ(WaitForDrain(id).progress().moved_vm_count(), 1200);
}

}  // namespace
}  // namespace cutover
