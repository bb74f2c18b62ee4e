// What a host with thousands of VMs costs the directory and its own loop.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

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

  records::HostReport ReadReportKey() {
    const KeyValue entry = fleet_.GetDatabase().Get(GetReportKey("source")).value();
    return ParseRecord<records::HostReport>(entry.key, entry.value).value();
  }

  void ExpectRecentReport() {
    EXPECT_LT(fleet_.GetUnixMs() - ReadReportKey().write_unix_ms(), 5000);
  }

  // 10,000 revisions then take 330 MiB.
  static void ExpectSmallMeanRevision(const WriteCounts& counts) {
    EXPECT_GT(counts.size_bytes, kMiB);
    EXPECT_LT(counts.size_bytes, counts.revision_count * 34 * kKiB);
  }

  uint64_t last_vm_id_ = 1'000'000;
};

TEST_F(LargeHostTest, WaitingDrainWritesLittleAndShowsEveryVm) {
  const uint64_t id = StartBlockedDrain(1000);
  fleet_.RunFor(1s);

  EXPECT_LT(CountWrites(12s, [&] { ExpectRecentReport(); }).size_bytes, 32 * kKiB);
  const v1::DrainStatus status = GetStatus(id);
  EXPECT_EQ(std::ranges::count(status.hosts(0).vms(), v1::WAIT_REASON_NO_DESTINATION,
                               &v1::VmDrainStatus::wait_reason),
            1000);
}

TEST_F(LargeHostTest, MoveWritesLittleHoweverManyVmsItsHostsHave) {
  for (const std::string name : {"source", "destination"}) {
    fleet_.StartHost(name, {.capacity_bytes = 128 * kGiB});
    fleet_.CreateVms(name, 1280, 32 * kMiB);
  }
  fleet_.RunFor(5s);
  StartDrain(SelectHosts({"source"}));
  fleet_.RunFor(5s);

  const size_t first_count = CountVms("source");
  const uint64_t size_bytes = CountWrites(30s).size_bytes;
  ASSERT_GT(first_count - CountVms("source"), 20);
  EXPECT_LT(size_bytes / (first_count - CountVms("source")), 1200);
}

// An open bug: the report lists each anti-affinity group of its host.
TEST_F(LargeHostTest, MoveRewritesEveryAntiAffinityGroupOfItsHost) {
  fleet_.StartHost("source");
  fleet_.StartHost("destination");
  AddVms(500, 32 * kMiB);
  fleet_.RunFor(5s);
  StartDrain(SelectHosts({"source"}));

  const uint64_t size_bytes = CountWrites(10s).size_bytes;
  ASSERT_GT(CountVms("destination"), 5);
  const uint64_t bytes_per_move = size_bytes / CountVms("destination");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(bytes_per_move, 2000), "bytes_per_move");
}

TEST_F(LargeHostTest, ChangingReportKeepsTheMeanRevisionSmallAndIsNotDelayed) {
  fleet_.StartHost("source");
  AddVms(4000);
  fleet_.RunFor(1s);

  ExpectSmallMeanRevision(CountWrites(20s, [&] {
    EXPECT_GE(ReadReportKey().progress().remaining_vm_count(), CountVms("source") - 1);
    AddVms(1);
  }));
  fleet_.RunFor(5s);
  EXPECT_EQ(CountWrites(60s).revision_count, 0);
}

TEST_F(LargeHostTest, OrdinaryHostWritesNoPadding) {
  StartBlockedDrain(40);
  fleet_.RunFor(1s);

  const WriteCounts counts = CountWrites(20s);
  EXPECT_LE(counts.revision_count, 10);
  EXPECT_LT(counts.size_bytes, 10 * 16 * kKiB);
}

TEST_F(LargeHostTest, DrainListsItsVmsLessOftenTheMoreItHas) {
  StartBlockedDrain(16'000);
  const FakeFleet::Host& host = fleet_.GetHost("source");
  host.list_count = 0;
  fleet_.RunFor(3s);

  // Seven updates a second, and the lists of the writes and the searches.
  EXPECT_LT(host.list_count, 3 * 12);
}

TEST_F(LargeHostTest, SmallVmBehindThousandsOfBlockedOnesMoves) {
  StartBlockedDrain(8000);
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
