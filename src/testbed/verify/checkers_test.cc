// Each checker fires on a planted fault, and none fires without one.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <utility>

#include "report/verdict.h"
#include "verify/test_fleet.h"

namespace cutover::test {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

// The first guest, which starts on host 0.
constexpr VmIndex kGuest = 2;
constexpr HostIndex kDestination = 3;

class CheckersTest : public ::testing::Test {
 protected:
  // Acknowledges and drops the first call to kGuest from now on that `matches` accepts.
  void DropOneCall(std::function<bool(const RemoteCall&)> matches) {
    fleet_.world.should_drop = [matches = std::move(matches),
                                is_done = false](const RemoteCall& call) mutable {
      return !is_done && call.target == kGuest && matches(call) && (is_done = true);
    };
  }

  void FlipBit(uint64_t address) { fleet_.GetVm(kGuest).memory->GetData()[address] ^= 1; }

  TestFleet fleet_{MakeSmallScenario()};
  const VmLayout layout_ = fleet_.topology.GetLayout(kGuest);
  const PortNumber ring_probe_port_ = layout_.inbound.regular_count + 1;
  const PortNumber cut_probe_port_ = ring_probe_port_ + 1;
};

TEST_F(CheckersTest, CorrectMigrationsBreakNoPromise) {
  for (const HostIndex host : {3, 0, 2}) {
    for (VmIndex vm = kGuest; vm < kGuest + 3; ++vm) fleet_.Migrate(vm, host, 2ms);
  }
  const Report report = fleet_.Finish();
  EXPECT_THAT(report.violation_details, IsEmpty());
  EXPECT_EQ(GetExitStatus(report), 0);
  EXPECT_EQ(report.vms.running, 14);
  EXPECT_EQ(report.operations.acknowledged, report.operations.scheduled);
  for (const auto& workload : fleet_.workloads) {
    EXPECT_EQ(workload->GetStatus().lagging_vm_count, 0);
    EXPECT_EQ(workload->GetStatus().busy_vm_count, 0);
  }
}

TEST_F(CheckersTest, LedgerThatOutgrewItsRegionFailsTheRunAndReportsNoLoss) {
  fleet_.world.RunFor(200ms);
  fleet_.StopTraffic();
  RunRecord record(fleet_.topology);
  const Report report = fleet_.Check(record, fleet_.topology.GetStartHost(0));
  EXPECT_THAT(report.errors, Contains(HasSubstr("no promise was checked")));
  EXPECT_EQ(GetExitStatus(report), 1);
  EXPECT_EQ(report.violations.GetTotal(), 0);
  EXPECT_EQ(report.vms.lost, 0);
}

TEST_F(CheckersTest, LaterMigrationsDoNotHideANotificationLostAtTheCut) {
  DropOneCall([&](const RemoteCall& call) {
    return call.type == CallType::kNotify && call.port == cut_probe_port_;
  });
  for (const HostIndex host : {3, 0, 2}) fleet_.Migrate(kGuest, host, 2ms);
  const Report report = fleet_.Finish();
  EXPECT_EQ(report.violations.lost_notifications, 1);
  EXPECT_EQ(report.violations.GetTotal(), 1);
}

TEST_F(CheckersTest, LaterNotificationsDoNotHideOneLostOnABusyChannel) {
  DropOneCall([](const RemoteCall& call) { return call.type == CallType::kNotify; });
  fleet_.world.RunFor(500ms);
  EXPECT_EQ(fleet_.Finish().violations.lost_notifications, 1);
}

TEST_F(CheckersTest, FindsARepeatedNotification) {
  fleet_.GetVm(kGuest).AddNotifications(1, 1);
  EXPECT_EQ(fleet_.Finish().violations.lost_notifications, 1);
}

// The parameter says whether the scenario plans the kill.
class NotificationCountTest : public ::testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(PlannedOrNot, NotificationCountTest, ::testing::Bool());

TEST_P(NotificationCountTest, UnacknowledgedNotificationsOfALostPeerDoNotHideALoss) {
  Scenario scenario = MakeSmallScenario();
  if (GetParam()) scenario.faults = {{.action = FaultAction::kKill}};
  scenario.has_unplanned_faults = !GetParam();
  TestFleet fleet(scenario);
  const VmIndex lost_peer = fleet.topology.ListInboundChannels(kGuest).front().initiator;
  fleet.GetVm(kGuest).AddNotifications(1, 10);
  fleet.world.should_drop = [&, is_done = false](const RemoteCall& call) mutable {
    return !is_done && call.target == kGuest && call.type == CallType::kNotify &&
           fleet.GetVm(kGuest).ports[call.port].remote != Topology::GetVmId(lost_peer) &&
           (is_done = true);
  };
  fleet.Migrate(lost_peer, kDestination, 2ms);
  fleet.world.RunFor(500ms);
  fleet.KillHost(kDestination);
  EXPECT_EQ(fleet.Finish().violations.lost_notifications, 1);
}

TEST_F(CheckersTest, FindsAChannelThatHangsAndRecovers) {
  fleet_.GetVm(kGuest).SetMasked(ring_probe_port_, true);
  fleet_.Migrate(kGuest, kDestination, 2ms);
  fleet_.world.RunFor(500ms);
  fleet_.GetVm(kGuest).SetMasked(ring_probe_port_, false);
  const Report report = fleet_.Finish();
  EXPECT_THAT(report.violation_details, testing::ElementsAre(testing::HasSubstr("hung for")));
  EXPECT_EQ(GetExitStatus(report), 1);
}

TEST_F(CheckersTest, FindsAWrongGrantAndAWrongMapping) {
  ++fleet_.GetVm(kGuest).grants.back().map_count;
  fleet_.GetVm(kGuest).mappings.back().state = Mapping::State::kMapping;
  EXPECT_EQ(fleet_.Finish().violations.channel_state, 2);
}

TEST_F(CheckersTest, EveryMigrationCarriesAPendingBitAndAMask) {
  fleet_.Migrate(kGuest, kDestination, 2ms, [&] {
    PortStatus& port = fleet_.GetVm(kGuest).ports[ring_probe_port_ + kMaskedProbeIndex];
    port.is_pending = false;
    port.is_masked = false;
  });
  const Report report = fleet_.Finish();
  EXPECT_EQ(report.violations.lost_notifications, 1);
  EXPECT_EQ(report.violations.channel_state, 1);
}

TEST_F(CheckersTest, AProbeFiresAgainInEachMigration) {
  for (const HostIndex host : {3, 0, 2}) fleet_.Migrate(kGuest, host, 2ms);
  fleet_.StopTraffic();
  for (PortNumber port = cut_probe_port_; port <= layout_.inbound.GetCount(); ++port) {
    EXPECT_EQ(fleet_.GetVm(kGuest).ports[port].bind_count, 4) << "port " << port;
  }
}

TEST_F(CheckersTest, ALostResponseNotificationHangsTheProbeRing) {
  DropOneCall([&](const RemoteCall& call) {
    return call.type == CallType::kNotify && call.port == ring_probe_port_;
  });
  fleet_.Migrate(kGuest, kDestination, 2ms);
  const Report report = fleet_.Finish();
  EXPECT_EQ(report.violations.lost_notifications, 1);
  EXPECT_THAT(report.violation_details, Contains(HasSubstr("hangs with 3 requests")));
}

TEST_F(CheckersTest, FindsALostProbeWrite) {
  fleet_.Migrate(kGuest, kDestination, 2ms, [&] {
    DropOneCall([](const RemoteCall& call) {
      return call.type == CallType::kWrite && call.size_bytes == 16;
    });
  });
  const Report report = fleet_.Finish();
  EXPECT_EQ(report.violations.lost_writes, 1);
  EXPECT_EQ(report.violations.GetTotal(), 1);
}

TEST_F(CheckersTest, FindsALostRingWriteAndKeepsServing) {
  DropOneCall([](const RemoteCall& call) {
    return call.type == CallType::kWrite &&
           call.size_bytes == offsetof(SharedRing, header) + offsetof(RingHeader, stamps);
  });
  const Report report = fleet_.Finish();
  EXPECT_EQ(report.violations.lost_writes, 1);
  EXPECT_EQ(report.violations.GetTotal(), 1);
}

TEST_F(CheckersTest, FindsALostRebind) {
  DropOneCall([](const RemoteCall& call) { return call.type == CallType::kRebind; });
  const Report report = fleet_.Finish();
  EXPECT_EQ(report.violations.channel_state, 1);
  EXPECT_EQ(report.violations.GetTotal(), 1);
}

TEST_F(CheckersTest, FindsALostClose) {
  DropOneCall([](const RemoteCall& call) { return call.type == CallType::kClose; });
  const Report report = fleet_.Finish();
  EXPECT_GE(report.violations.channel_state, 1);
  EXPECT_GE(report.operations.failed_unexplained, 1);
  EXPECT_EQ(report.violations.unresolved_operations, 0);
}

TEST_F(CheckersTest, FindsARebindAppliedTwice) {
  ++fleet_.GetVm(kGuest).ports[1].bind_count;
  EXPECT_EQ(fleet_.Finish().violations.channel_state, 1);
}

TEST_F(CheckersTest, FindsOneWrongBitInAnyPage) {
  fleet_.Migrate(kGuest, kDestination, 2ms);
  fleet_.StopTraffic();
  for (PageIndex page = 0; page < layout_.page_count; ++page) {
    const uint64_t address = (uint64_t{page} * kPageSize) + (page * 997 % kPageSize);
    FlipBit(address);
    EXPECT_GE(fleet_.Check().violations.GetTotal(), 1) << "page " << page;
    FlipBit(address);
  }
  EXPECT_EQ(fleet_.Check().violations.GetTotal(), 0);
}

TEST_F(CheckersTest, FindsAStalePageThatTheGuestLaterOverwrites) {
  FlipBit(uint64_t{layout_.page_count - 1} * kPageSize);
  const Report report = fleet_.Finish();
  EXPECT_EQ(report.violations.memory_mismatch, 1);
  EXPECT_THAT(report.violation_details, Contains(HasSubstr("lacks the guest's last store")));
}

TEST_F(CheckersTest, FindsAWrongResponse) {
  fleet_.StopTraffic();
  FlipBit(layout_.GetRingAddress(0) + offsetof(SharedRing, responses));
  EXPECT_EQ(fleet_.Check().violations.ring_errors, 1);
}

TEST_F(CheckersTest, FindsCallsThatNeverComplete) {
  fleet_.GetVm(kGuest).Freeze();
  EXPECT_GT(fleet_.Finish().violations.unresolved_operations, 10);
}

TEST_F(CheckersTest, FindsAResumptionFromStaleRegisters) {
  const VcpuRegisters stale = fleet_.GetVm(kGuest).registers;
  fleet_.Migrate(kGuest, kDestination, 2ms, [&] { fleet_.GetVm(kGuest).registers = stale; });
  EXPECT_EQ(fleet_.Finish().violations.dual_execution, 1);
}

TEST_F(CheckersTest, AKilledHostExemptsOnlyItsOwnVms) {
  fleet_.KillHost(1);
  fleet_.Migrate(kGuest, kDestination, 2ms);
  Report report = fleet_.Finish();
  EXPECT_THAT(report.violation_details, IsEmpty());
  EXPECT_EQ(report.vms.lost, 3);
  EXPECT_GT(report.operations.failed, 0);
  EXPECT_EQ(GetExitStatus(report), 0);

  // What a lost sibling was told still holds.
  uint64_t channel_count = 0;
  for (const VmIndex lost_vm : fleet_.topology.GetHosts()[1].vms) {
    for (const ChannelPlan& channel : fleet_.topology.ListOutboundChannels(lost_vm)) {
      if (fleet_.topology.GetStartHost(channel.target) == 1) continue;
      fleet_.GetVm(channel.target).ports[channel.inbound_index + 1].bind_count -= 1;
      ++channel_count;
    }
  }
  ASSERT_GT(channel_count, 0);
  EXPECT_EQ(fleet_.Check().violations.channel_state, channel_count);
}

TEST(BacklogTest, NothingIsDroppedWhileStreamsAreFull) {
  for (const uint32_t stream_capacity : {1, 2, 16}) {
    TestFleet fleet(MakeSmallScenario(), stream_capacity);
    fleet.Migrate(kGuest, kDestination, 1s);
    const Report report = fleet.Finish();
    EXPECT_GT(fleet.world.would_block_count, 100);
    EXPECT_THAT(report.violation_details, IsEmpty());
    EXPECT_EQ(report.operations.acknowledged, report.operations.scheduled);
    EXPECT_GE(report.switchover_stall_ms.max, 1000);
    EXPECT_LT(report.bystander_latency_ms.max, 50);
  }
}

}  // namespace
}  // namespace cutover::test
