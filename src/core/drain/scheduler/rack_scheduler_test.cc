#include <fmt/format.h>

#include <map>
#include <set>

#include "drain/drain_fixture.h"
#include "drain/scheduler/rate_model.h"

namespace cutover {
namespace {

// What pages get of one Gbit/s.
constexpr uint64_t kGigabit = 105'000'000;

// For a source of 10 GiB that is limited by its uplink, and sends a fifth of its rate to that host.
bool IsSlowPathProven(uint64_t in_flight_bytes) {
  records::SourceReport report;
  report.set_remaining_bytes(10 * kGiB);
  report.set_bytes_per_second(5 * kGigabit);
  for (const bool is_slow : {false, true}) {
    records::SourceReport::Path& path = *report.add_paths();
    path.set_destination(is_slow ? "slow" : "fast");
    path.set_bytes_per_second(is_slow ? kGigabit : 4 * kGigabit);
    path.set_bottleneck(is_slow ? v1::BOTTLENECK_PATH : v1::BOTTLENECK_LINK);
    path.set_attempt_count(1);
    path.set_in_flight_bytes(in_flight_bytes);
  }
  RateModel model;
  for (TimePoint time(10s); time < TimePoint(13s); time += kReportInterval)
    model.AddReport("source", report, time);
  return model.GetDestination("slow").is_proven;
}

TEST(RateModelTest, PathBehindAFullUplinkIsProvenSlowIfItsAttemptWouldEndLate) {
  EXPECT_FALSE(IsSlowPathProven(kGiB));
  EXPECT_TRUE(IsSlowPathProven(4 * kGiB));
}

// Rack 0 drains onto rack 1. No host knows the rate of its link, and all times are virtual.
class RackSchedulerTest : public DrainFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  RackSchedulerTest() { settings_.set_max_in_flight(GetParam()); }

  void CreateFleet(int source_count, int destination_count, uint64_t rate = 10 * kGigabit,
                   uint64_t capacity_bytes = 256 * kGiB) {
    const FakeHostOptions options{.capacity_bytes = capacity_bytes,
                                  .bandwidth_bytes_per_second = 0,
                                  .link_bytes_per_second = rate};
    fleet_.AddRack(0, source_count, options);
    fleet_.AddRack(1, destination_count, options);
    for (int index = 0; index < source_count; ++index) {
      fleet_.CreateVms(sources_.emplace_back(fmt::format("r0h{}", index)), 40, 128 * kMiB);
    }
    fleet_.RunFor(1s);
  }

  void SetLinkRate(const std::string& host, uint64_t rate) {
    fleet_.GetHost(host).options.link_bytes_per_second = rate;
  }

  // Returns the seconds after which each source was empty, in ascending order.
  std::vector<double> RunDrain() {
    const TimePoint start_time = fleet_.Now();
    StartDrain(SelectRack(0));
    std::vector<double> seconds;
    EXPECT_TRUE(fleet_.RunUntil([&] {
      max_in_flight_ = std::max(max_in_flight_, fleet_.GetAttempts().size());
      const size_t count =
          std::erase_if(sources_, [&](const std::string& name) { return CountVms(name) == 0; });
      seconds.insert(seconds.end(), count, ToSeconds(fleet_.Now() - start_time));
      return sources_.empty();
    }));
    fmt::print("median {:.2f} s, last {:.2f} s, {} host pairs, {} aborted, {} in flight\n",
               seconds.at(seconds.size() / 2), seconds.back(), CountHostPairs(), CountAborts(),
               max_in_flight_);
    EXPECT_EQ(CountAttempts(v1::MIGRATION_OUTCOME_REFUSED), 0);
    return seconds;
  }

  size_t CountAborts() const { return CountAttempts(v1::MIGRATION_OUTCOME_ABORTED); }

  size_t CountHostPairs() const {
    std::set<std::pair<std::string, std::string>> pairs;
    for (const auto& attempt : fleet_.GetHistory()) {
      pairs.emplace(attempt.source(), attempt.destination());
    }
    return pairs.size();
  }

  std::vector<std::string> sources_;
  size_t max_in_flight_ = 0;
};

INSTANTIATE_TEST_SUITE_P(MaxInFlight, RackSchedulerTest, testing::Values(4, 40));

TEST_P(RackSchedulerTest, EqualFastLinksKeepOneSenderEach) {
  CreateFleet(4, 12);
  EXPECT_LT(RunDrain().back(), 5.4);
  EXPECT_EQ(CountHostPairs(), 4);
}

TEST_P(RackSchedulerTest, EqualSlowLinksKeepOneSenderEachAndUseEverySlot) {
  CreateFleet(4, 4, kGigabit);
  EXPECT_LT(RunDrain().back(), 52);
  EXPECT_EQ(CountHostPairs(), 4);
  EXPECT_GE(max_in_flight_, 4 * GetParam() - 4);
}

TEST_P(RackSchedulerTest, SlowDestinationCostsNoAbort) {
  CreateFleet(4, 4);
  SetLinkRate("r1h0", kGigabit);
  // The links need 6.6 s together.
  EXPECT_LT(RunDrain().back(), 8);
  EXPECT_EQ(CountAborts(), 0);
}

TEST_P(RackSchedulerTest, LoneSourceLeavesASlowDestination) {
  CreateFleet(1, 4);
  SetLinkRate("r1h0", kGigabit);
  EXPECT_LT(RunDrain().back(), 6);
  EXPECT_EQ(CountAborts(), 0);
}

TEST_P(RackSchedulerTest, SourceFillsItsLinkFromSeveralDestinations) {
  CreateFleet(1, 4, 5 * kGigabit / 2);
  SetLinkRate("r0h0", 10 * kGigabit);
  EXPECT_LT(RunDrain().back(), 7);
  EXPECT_EQ(CountAborts(), 0);
}

TEST_P(RackSchedulerTest, LoneLargeVmLeavesASlowDestination) {
  CreateFleet(0, 2);
  fleet_.StartHost(sources_.emplace_back("r0h0"),
                   {.bandwidth_bytes_per_second = 0, .link_bytes_per_second = 10 * kGigabit});
  fleet_.CreateVms("r0h0", 1, 16 * kGiB);
  fleet_.GetHost("r0h0").bottleneck = v1::BOTTLENECK_PATH;
  SetLinkRate("r1h0", 2 * kGigabit);
  fleet_.RunFor(1s);
  // The links need 82 s and 16.4 s.
  EXPECT_LT(RunDrain().back(), 21);
  EXPECT_EQ(CountAborts(), 1);
}

TEST_P(RackSchedulerTest, LoneLargeVmOfASlowSourceIsCancelledOnceAtMost) {
  CreateFleet(0, 4);
  fleet_.StartHost(sources_.emplace_back("r0h0"),
                   {.bandwidth_bytes_per_second = 0, .link_bytes_per_second = kGigabit / 2});
  fleet_.CreateVms("r0h0", 1, 16 * kGiB);
  fleet_.GetHost("r0h0").bottleneck = v1::BOTTLENECK_PATH;
  fleet_.RunFor(1s);
  // Its link needs 327 s.
  EXPECT_LT(RunDrain().back(), 335);
  EXPECT_LE(CountAborts(), 1);
}

TEST_P(RackSchedulerTest, SourceThatTakesASlowRackForItsOwnLinkTriesAnotherRack) {
  CreateFleet(1, 4, kGigabit, 512 * kGiB);
  fleet_.AddRack(2, 4,
                 {.capacity_bytes = 256 * kGiB,
                  .bandwidth_bytes_per_second = 0,
                  .link_bytes_per_second = 10 * kGigabit});
  SetLinkRate("r0h0", 10 * kGigabit);
  fleet_.GetHost("r0h0").bottleneck = v1::BOTTLENECK_LINK;
  fleet_.RunFor(1s);
  // A host of rack 1 needs 51 s.
  EXPECT_LT(RunDrain().back(), 12);
}

TEST_P(RackSchedulerTest, ShortDrainRisksNoTrialOnAnUnknownHost) {
  CreateFleet(1, 2, 10 * kGigabit);
  fleet_.StartHost("r0h0", {.bandwidth_bytes_per_second = 0, .link_bytes_per_second = kGigabit});
  fleet_.CreateVms("r0h0", 8, 32 * kMiB);
  SetLinkRate("r1h1", kGigabit / 20);
  fleet_.RunFor(1s);
  // The source's link needs 2.6 s, and one VM needs 6.4 s on r1h1.
  EXPECT_LT(RunDrain().back(), 3);
}

TEST_P(RackSchedulerTest, PeersLeaveALateDestinationTogether) {
  CreateFleet(4, 8);
  std::vector<std::pair<VmId, VmId>> pairs;
  for (const std::string& source : sources_) {
    FakeFleet::Host& host = fleet_.GetHost(source);
    // Chains of five VMs.
    for (auto vm = host.vms.begin(); vm != host.vms.end(); ++vm) {
      if (std::distance(host.vms.begin(), vm) % 5 == 0) continue;
      host.local_peers.pairs.push_back({std::prev(vm)->first, vm->first, 100});
      pairs.emplace_back(std::prev(vm)->first, vm->first);
    }
  }
  fleet_.RunFor(1s);
  SetLinkRate("r1h0", 4 * kGigabit);
  // The sources' links need 5.1 s, and r1h0 would need 12.8 s for one source.
  EXPECT_LT(RunDrain().back(), 8);
  size_t separated_count = 0;
  for (const auto& [name, host] : fleet_.GetHosts()) {
    for (const auto& [first, second] : pairs)
      separated_count += host->vms.contains(first) && !host->vms.contains(second) ? 1 : 0;
  }
  EXPECT_LE(separated_count, 1);
}

TEST_P(RackSchedulerTest, SlowSourceLinkCostsNoAbort) {
  CreateFleet(4, 8);
  SetLinkRate("r0h0", kGigabit);
  const std::vector<double> seconds = RunDrain();
  EXPECT_LT(seconds[2], 5.6);
  EXPECT_LT(seconds[3], 52);
  EXPECT_EQ(CountAborts(), 0);
}

TEST_P(RackSchedulerTest, SourcesOfAnUnevenRackEndTogether) {
  CreateFleet(40, 40, 3 * kGigabit);
  Random random(1);
  for (int index = 0; index < 40; ++index) {
    SetLinkRate(fmt::format("r1h{}", index), kGigabit / 2 + random.DrawBelow(3 * kGigabit / 2));
  }
  SetLinkRate("r1h7", kGigabit / 10);
  SetLinkRate("r1h8", kGigabit / 5);
  const std::vector<double> seconds = RunDrain();
  EXPECT_LT(seconds.back(), 1.5 * seconds[20]);
  // One VM takes 13 s on the slowest link, which may be worth an abort.
  EXPECT_LE(CountAborts(), 4);
}

TEST_P(RackSchedulerTest, AttemptsLeaveADestinationThatCollapses) {
  CreateFleet(4, 4);
  StartDrain(SelectRack(0));
  fleet_.RunFor(2s);
  SetLinkRate("r1h0", kGigabit / 100);
  EXPECT_LT(RunDrain().back(), 12);
  EXPECT_GT(CountAborts(), 0);
  EXPECT_LE(CountAborts(), GetParam());
  EXPECT_EQ(GetStatus(1).progress().failed_attempt_count(), 0);
}

TEST_P(RackSchedulerTest, SmallerShareOfAnUplinkCostsNoAbort) {
  CreateFleet(1, 4, 5 * kGigabit / 2);
  SetLinkRate("r0h0", 10 * kGigabit);
  StartDrain(SelectRack(0));
  fleet_.RunFor(5s);
  SetLinkRate("r0h0", kGigabit / 5);
  fleet_.GetHost("r0h0").bottleneck = v1::BOTTLENECK_LINK;
  RunDrain();
  EXPECT_EQ(CountAborts(), 0);
}

// As on a host that loses processor time, where each path gets little and several get more.
TEST_P(RackSchedulerTest, SourceThatIsSlowOnEveryPathKeepsItsAttempts) {
  CreateFleet(3, 16, 10 * kGigabit, 5 * kGiB);
  fleet_.StartHost(sources_.emplace_back("r0h3"),
                   {.bandwidth_bytes_per_second = 0, .link_bytes_per_second = 10 * kGigabit});
  fleet_.CreateVms("r0h3", 6, 4 * kGiB);
  fleet_.RunFor(1s);
  fleet_.GetHost("r0h3").bottleneck = v1::BOTTLENECK_PATH;
  StartDrain(SelectRack(0));
  fleet_.RunFor(10s);
  for (int index = 0; index < 16; ++index) SetLinkRate(fmt::format("r1h{}", index), kGigabit);
  RunDrain();
  EXPECT_EQ(CountAborts(), 0);
}

TEST_P(RackSchedulerTest, LargeVmGetsRoomAsSoonAsItsDestinationDies) {
  CreateFleet(2, 0);
  const FakeHostOptions options{.capacity_bytes = 5 * kGiB + 512 * kMiB,
                                .bandwidth_bytes_per_second = 0,
                                .link_bytes_per_second = 10 * kGigabit};
  fleet_.AddRack(1, 3, options);
  FakeHostOptions small_options = options;
  small_options.capacity_bytes = kGiB;
  fleet_.AddRack(2, 12, small_options);
  const VmId large_vm = fleet_.CreateVm("r0h0", 4 * kGiB).value();
  fleet_.RunFor(1s);
  StartDrain(SelectRack(0));
  fleet_.RunFor(200ms);
  const auto attempt = std::ranges::find(fleet_.GetAttempts(), large_vm,
                                         [](const auto& other) { return VmId{other.vm.id()}; });
  fleet_.KillHost(attempt->destination.name);
  // With 4 slots it would take 12.5 s behind its source's other VMs.
  EXPECT_LT(RunDrain().back(), GetParam() == 4 ? 10.5 : 12.5);
}

TEST_P(RackSchedulerTest, FasterHostKeepsTheMemoryAndGroupsOfItsPlannedVms) {
  CreateFleet(2, 2, 10 * kGigabit, 6 * kGiB);
  for (const std::string& source : sources_) ASSERT_TRUE(fleet_.CreateVm(source, kMiB, "db").ok());
  SetLinkRate("r1h0", kGigabit);
  SetLinkRate("r0h1", 2 * kGigabit);
  RunDrain();
  EXPECT_EQ(CountVms("r1h1"), 48);
}

TEST_P(RackSchedulerTest, SourcesOfSlowDestinationsFindRoomOnAllOtherHosts) {
  // Any eight hosts have less room to spare than one source needs.
  CreateFleet(24, 24, kGigabit, 5 * kGiB + 512 * kMiB);
  SetLinkRate("r1h0", kGigabit / 25);
  // The links need 53.4 s together.
  EXPECT_LT(RunDrain().back(), 62);
  EXPECT_LE(CountVms("r1h0"), 2);
}

TEST_P(RackSchedulerTest, SourceLeavesTheRoomThatAnotherDrainCountsOn) {
  CreateFleet(2, 2, 10 * kGigabit, 6 * kGiB);
  ASSERT_TRUE(fleet_.SetCordon(sources_, true).ok());
  SetLinkRate("r0h0", 2 * kGigabit);
  SetLinkRate("r1h1", kGigabit);
  StartDrain(SelectHosts({"r0h0"}));
  fleet_.RunFor(1s);
  StartDrain(SelectHosts({"r0h1"}));
  ASSERT_TRUE(fleet_.RunUntil([&] { return CountVms("r0h0") + CountVms("r0h1") == 0; }));
  // The first drain's plan leaves 1 GiB of the faster host.
  EXPECT_EQ(CountVms("r1h0"), 48);
  EXPECT_EQ(CountAttempts(v1::MIGRATION_OUTCOME_REFUSED), 0);
}

TEST_P(RackSchedulerTest, FluctuatingSharesOfAFullUplinkSeparateNoVms) {
  CreateFleet(4, 8, kGigabit);
  for (const std::string& source : sources_)
    fleet_.GetHost(source).bottleneck = v1::BOTTLENECK_LINK;
  for (int index = 0; index < 8; ++index) SetLinkRate(fmt::format("r1h{}", index), 10 * kGigabit);
  StartDrain(SelectRack(0));
  for (const std::string& source : sources_) {
    SetLinkRate(source, 3 * kGigabit / 5);
    fleet_.RunFor(8s);
    SetLinkRate(source, kGigabit);
  }
  RunDrain();
  EXPECT_EQ(CountHostPairs(), 4);
}

TEST_P(RackSchedulerTest, SourceWithOneSlotLeavesASlowDestination) {
  CreateFleet(4, 8);
  settings_.set_max_in_flight(1);
  SetLinkRate("r1h0", kGigabit);
  // It would take 51 s there.
  EXPECT_LT(RunDrain().back(), 9);
}

TEST_P(RackSchedulerTest, SourceWithOneSlotReturnsFromASlowTrial) {
  CreateFleet(1, 2, 4 * kGigabit);
  settings_.set_max_in_flight(1);
  SetLinkRate("r1h1", kGigabit);
  // The links need 12.8 s and 51 s.
  EXPECT_LT(RunDrain().back(), 18);
}

TEST_P(RackSchedulerTest, OneTrialShowsThatTheSourcesAreTheLimit) {
  CreateFleet(10, 30);
  for (const std::string& source : sources_) SetLinkRate(source, kGigabit);
  EXPECT_LT(RunDrain().back(), 53);
  EXPECT_LE(CountHostPairs(), 11);
  EXPECT_EQ(CountAborts(), 0);
}

TEST_P(RackSchedulerTest, WeightsFollowTheRemainingBytesAndEndWithTheDrain) {
  CreateFleet(3, 3);
  fleet_.CreateVms("r0h0", 40, 128 * kMiB);
  fleet_.RunFor(1s);
  for (const std::string& source : sources_)
    fleet_.GetHost(source).bottleneck = v1::BOTTLENECK_LINK;
  const uint64_t id = StartDrain(SelectRack(0));
  fleet_.RunFor(1s);
  EXPECT_GT(fleet_.GetHost("r0h0").page_weight, 1.5);
  EXPECT_LT(fleet_.GetHost("r0h1").page_weight, 0.75);
  UpdateDrains(Update::ACTION_CANCEL, id);
  EXPECT_EQ(fleet_.GetHost("r0h0").page_weight, 1);
}

TEST_P(RackSchedulerTest, NoSourceYieldsUnlessASharedLinkIsFull) {
  CreateFleet(3, 3);
  fleet_.CreateVms("r0h0", 40, 128 * kMiB);
  fleet_.RunFor(1s);
  for (const std::string& source : sources_)
    fleet_.GetHost(source).bottleneck = v1::BOTTLENECK_SOURCE;
  StartDrain(SelectRack(0));
  for (int second = 0; second < 4; ++second) {
    fleet_.RunFor(1s);
    EXPECT_EQ(fleet_.GetHost("r0h1").page_weight, 1);
  }
}

TEST_P(RackSchedulerTest, PlannedVmsMakeRoomForALargeVmOnASlowDestination) {
  CreateFleet(2, 2, 10 * kGigabit, 10 * kGiB);
  fleet_.AddRack(2, 12,
                 {.capacity_bytes = kGiB,
                  .bandwidth_bytes_per_second = 0,
                  .link_bytes_per_second = 10 * kGigabit});
  const VmId large_vm = fleet_.CreateVm("r0h0", 5 * kGiB).value();
  fleet_.CreateVms("r0h1", 16, 128 * kMiB);
  fleet_.RunFor(1s);
  const v1::DrainPlan plan = fleet_.Call(&DrainClient::PlanDrain, SelectRack(0)).value();
  const std::string slow_host =
      std::ranges::max(plan.moves(), {}, &v1::PlannedMove::memory_bytes).destination();
  SetLinkRate(slow_host, kGigabit / 2);
  // The large VM alone would take 102 s there.
  EXPECT_LT(RunDrain().back(), 20);
  EXPECT_FALSE(fleet_.GetHost(slow_host).vms.contains(large_vm));
}

TEST_P(RackSchedulerTest, EachSilentSchedulerCostsOneReportTimeout) {
  CreateFleet(4, 8);
  SetLinkRate("r1h0", kGigabit / 2);
  for (const auto& [name, host] : fleet_.GetHosts())
    host->ignores_scheduler_messages = name.starts_with("r1");
  // Without a scheduler, r1h0 would receive for 102 s.
  EXPECT_LT(RunDrain().back(), 11);
}

TEST_P(RackSchedulerTest, NextSchedulerContinuesToAvoidASlowDestination) {
  CreateFleet(4, 4);
  SetLinkRate("r1h3", kGigabit / 2);
  StartDrain(SelectRack(0));
  fleet_.RunFor(2s);
  fleet_.GetHost("r1h0").ignores_scheduler_messages = true;
  EXPECT_LT(RunDrain().back(), 9);
}

TEST_P(RackSchedulerTest, CancelledVmsReturnToAPlannedHostThatHasRecovered) {
  CreateFleet(1, 2, kGigabit);
  SetLinkRate("r1h1", kGigabit / 50);
  StartDrain(SelectRack(0));
  fleet_.RunFor(1s);
  fleet_.GetHost("r1h0").is_partitioned = true;
  fleet_.RunFor(4s);
  fleet_.GetHost("r1h0").is_partitioned = false;
  // The link needs 51 s, and one VM needs 64 s on r1h1.
  EXPECT_LT(RunDrain().back(), 70);
  EXPECT_LE(CountVms("r1h1"), 1);
}

TEST_P(RackSchedulerTest, DeadSpareHostsCostNoAttempt) {
  CreateFleet(1, 6);
  SetLinkRate("r1h0", kGigabit);
  for (const char* host : {"r1h1", "r1h2", "r1h4", "r1h5"}) fleet_.KillHost(host);
  EXPECT_LT(RunDrain().back(), 7);
  EXPECT_EQ(CountAborts(), 0);
}

}  // namespace
}  // namespace cutover
