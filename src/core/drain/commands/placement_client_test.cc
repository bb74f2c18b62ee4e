#include "drain/commands/placement_client.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <optional>
#include <set>

#include "drain/drain_fixture.h"

namespace cutover {
namespace {

using testing::Each;
using testing::HasSubstr;

// The host "server" has the client, and no memory.
class PlacementClientTest : public DrainFixture {
 protected:
  v1::PlaceVmReply PlaceVm(uint32_t conflict_count = 0) {
    v1::PlaceVmRequest request;
    request.mutable_spec()->set_name("new");
    request.mutable_spec()->set_memory_bytes(kMiB);
    request.set_conflict_count(conflict_count);
    std::optional<v1::PlaceVmReply> reply;
    client_.PlaceVm(request, [&](const auto& result) { reply = result.value(); });
    fleet_.RunUntil([&] { return reply.has_value(); });
    return reply.value();
  }

  void StartRebalance() {
    client_.PlanRebalance([this](const auto& plan) {
      server_.agent->RunRelocations(
          plan.value()->ListRelocations(), [this] { return is_abandoned_; },
          [this](const auto& reasons) { failure_reasons_ = reasons; });
    });
    ASSERT_TRUE(fleet_.RunUntil([&] { return !fleet_.GetAttempts().empty(); }));
  }

  std::vector<std::string> WaitForRebalance() {
    fleet_.RunUntil([&] { return failure_reasons_.has_value(); });
    return failure_reasons_.value();
  }

  FakeFleet::Host& server_ = fleet_.StartHost("server", {.capacity_bytes = 0});
  PlacementClient client_{{.timers = server_.client.GetTimers(),
                           .store = server_.client,
                           .probe_host = std::bind_front(&LocalVms::ProbeHost, &server_)},
                          3s};
  bool is_abandoned_ = false;
  std::optional<std::vector<std::string>> failure_reasons_;
};

TEST_F(PlacementClientTest, BlockedHostsOfALargeFleetMakeDifferentRoom) {
  for (uint32_t rack = 0; rack < 4; ++rack) fleet_.AddRack(rack, 70, {.capacity_bytes = 4 * kMiB});
  for (const auto& [name, host] : fleet_.GetHosts()) {
    if (host.get() != &server_) fleet_.CreateVms(name, 1, kMiB);
  }
  fleet_.RunFor(1s);
  v1::VmSpec vm;
  vm.set_memory_bytes(4 * kMiB);
  std::set<std::string> cleared_hosts;
  for (const char* name : {"r0h5", "r2h5"}) {
    PlacementClient client({.timers = server_.client.GetTimers(),
                            .store = server_.client,
                            .requester = HostRef::FromProto(fleet_.GetHost(name).record.ref())},
                           3s);
    std::optional<std::vector<Relocation>> relocations;
    client.PlanRoom({vm}, [&](const auto& result) { relocations = result.value(); });
    fleet_.RunUntil([&] { return relocations.has_value(); });
    cleared_hosts.insert(relocations.value().at(0).source.name);
  }
  EXPECT_EQ(cleared_hosts.size(), 2);
}

TEST_F(PlacementClientTest, EmptyRackThatIsOffCostsTwoProbeTimeoutsOnce) {
  fleet_.AddRack(0, 40);
  fleet_.AddRack(1, 1);
  fleet_.CreateVms("r1h0", 1, kMiB);
  for (int index = 0; index < 40; ++index) fleet_.KillHost(fmt::format("r0h{}", index));

  const TimePoint start_time = fleet_.Now();
  for (int index = 0; index < 10; ++index) EXPECT_EQ(PlaceVm().host(), "r1h0");
  EXPECT_LT(fleet_.Now() - start_time, 3 * kProbeTimeout);
}

TEST_F(PlacementClientTest, ConflictsWidenTheChoice) {
  fleet_.AddRack(0, 2);
  fleet_.CreateVms("r0h0", 2, kMiB);
  std::set<std::string> names;
  for (int index = 0; index < 20; ++index) {
    const v1::PlaceVmReply first = PlaceVm();
    EXPECT_EQ(first.host(), "r0h1");
    EXPECT_EQ(first.max_reserved_bytes(), 0);
    const v1::PlaceVmReply later = PlaceVm(/*conflict_count=*/4);
    EXPECT_EQ(later.max_reserved_bytes(), 3 * kMiB);
    names.insert(later.host());
  }
  EXPECT_EQ(names.size(), 2);
}

TEST_F(PlacementClientTest, RebalanceKeepsEveryLinkBusyWithTwoMovesEach) {
  fleet_.AddRack(0, 4);
  for (const char* host : {"r0h0", "r0h1"}) fleet_.CreateVms(host, 12, 64 * kMiB);
  const TimePoint start_time = fleet_.Now();
  StartRebalance();
  fleet_.RunFor(100ms);
  EXPECT_EQ(fleet_.GetAttempts().size(), 4);
  EXPECT_THAT(WaitForRebalance(), Each(""));
  for (int index = 0; index < 4; ++index) EXPECT_EQ(CountVms(fmt::format("r0h{}", index)), 6);
  EXPECT_LT(fleet_.Now() - start_time, 7500ms);
}

TEST_F(PlacementClientTest, RebalanceOfALargeFleetUsesAllLinksAtOnce) {
  constexpr int kHostsPerRack = 80;
  for (const uint32_t rack : {0, 1}) fleet_.AddRack(rack, kHostsPerRack);
  for (int index = 0; index < kHostsPerRack; ++index)
    fleet_.CreateVms(fmt::format("r0h{}", index), 4, 64 * kMiB);
  StartRebalance();
  fleet_.RunFor(500ms);
  EXPECT_EQ(fleet_.GetAttempts().size(), 2 * kHostsPerRack);
  EXPECT_THAT(WaitForRebalance(), Each(""));
}

TEST_F(PlacementClientTest, AbandonedRebalanceStartsNoFurtherMove) {
  fleet_.AddRack(0, 2);
  fleet_.CreateVms("r0h0", 12, 64 * kMiB);
  StartRebalance();
  is_abandoned_ = true;
  WaitForRebalance();
  fleet_.RunFor(60s);
  EXPECT_EQ(CountVms("r0h1"), 2);
}

TEST_F(PlacementClientTest, RebalanceReportsTheMovesOfAHostThatDies) {
  fleet_.AddRack(0, 2);
  fleet_.CreateVms("r0h0", 12, 64 * kMiB);
  StartRebalance();
  fleet_.KillHost("r0h0");
  EXPECT_THAT(WaitForRebalance(), Each(HasSubstr("host r0h0 does not answer")));
}

TEST_F(PlacementClientTest, CancelBetweenTwoAttemptsEndsTheMigration) {
  fleet_.AddRack(0, 3);
  const VmId vm = fleet_.CreateVm("r0h0", kMiB).value();
  fleet_.should_abort = [](const FakeFleet::Attempt& /*attempt*/) { return true; };
  DrainAgent& agent = *fleet_.GetHost("r0h0").agent;
  std::optional<absl::Status> status;
  agent.MigrateVm({vm}, [&](const auto& result) { status = result.status(); });
  fleet_.RunUntil([&] { return !fleet_.GetHistory().empty(); });
  fleet_.RunFor(5ms);

  EXPECT_TRUE(agent.CancelMigration(vm));
  fleet_.RunFor(10s);
  EXPECT_EQ(status, absl::AbortedError("cancelled"));
  EXPECT_EQ(fleet_.GetHistory().size(), 1);
  EXPECT_FALSE(agent.CancelMigration(vm));
}

}  // namespace
}  // namespace cutover
