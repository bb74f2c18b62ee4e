// Prints the tables of journal/placement.md and journal/placement-groups.md.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "base/clock.h"
#include "drain/scheduler/peer_graph.h"
#include "drain/scheduler/placement_balance.h"
#include "drain/scheduler/placement_creation.h"
#include "drain/scheduler/placement_instances.h"
#include "drain/scheduler/placement_room.h"
#include "drain/scheduler/rebalance_planner.h"

namespace cutover {
namespace {

constexpr std::array<std::pair<PlacementStrategy, std::string_view>, 3> kStrategies = {{
    {PlacementStrategy::kPair, "pair"},
    {PlacementStrategy::kBestFit, "best fit"},
    {PlacementStrategy::kBestFitWithSwaps, "best fit with swaps"},
}};

void PrintSuccessRates(size_t candidate_count, double slack_fraction) {
  fmt::print("{} hosts, {}% slack:", candidate_count, 100 * slack_fraction);
  for (const auto& [strategy, name] : kStrategies) {
    int success_count = 0;
    for (uint64_t seed = 1; seed <= 200; ++seed) {
      const auto instance = CreateTightInstance(seed, 40, candidate_count, slack_fraction);
      if (PlaceVms(instance.sources, instance.candidates, strategy).CountUnplaced() == 0) {
        ++success_count;
      }
    }
    fmt::print("  {} {}/200", name, success_count);
  }
  fmt::print("\n");
}

void PrintLinkLoads(size_t source_count, size_t candidate_count) {
  const PlacementInstance instance = CreateUniformInstance(source_count, 40, candidate_count);
  for (const auto& [strategy, name] : kStrategies) {
    const TimePoint start_time = SteadyClock().Now();
    const Placement placement = PlaceVms(instance.sources, instance.candidates, strategy);
    const Duration elapsed = SteadyClock().Now() - start_time;
    std::set<std::pair<size_t, size_t>> pairs;
    for (const auto& move : placement.moves)
      pairs.emplace(move.source_index, *move.destination_index);
    const uint64_t busiest_bytes =
        std::ranges::max(placement.candidates, {}, &Candidate::inbound_bytes).inbound_bytes;
    fmt::print("{} to {} hosts, {}: busiest link {:.1f}x a source's, {} pairs, {}\n", source_count,
               candidate_count, name,
               static_cast<double>(busiest_bytes) /
                   static_cast<double>(instance.sources[0].GetTotalBytes()),
               pairs.size(), FormatDuration(elapsed));
  }
}

std::string DescribeRelocations(const Placement& placement) {
  uint64_t size_bytes = 0;
  for (const auto& relocation : placement.relocations) size_bytes += relocation.vm->memory_bytes();
  return fmt::format("{} relocations of {}", placement.relocations.size(), FormatSize(size_bytes));
}

void PrintRoomMaking(size_t source_count, size_t candidate_count, double fill) {
  const auto instance =
      CreateFleetInstance(1, source_count, candidate_count, fill - 0.02, fill + 0.02);
  const TimePoint start_time = SteadyClock().Now();
  const Placement partial = PlaceVms(instance.sources, instance.candidates);
  const TimePoint partial_time = SteadyClock().Now();
  const Placement placement =
      PlaceVmsByMakingRoom(instance.sources, instance.candidates, instance.residents, partial)
          .value_or(partial);
  uint64_t total_bytes = 0;
  for (const PlacementSource& source : instance.sources) total_bytes += source.GetTotalBytes();
  fmt::print("{} to {} hosts at {}%, {} VMs of {}: {} unplaced in {}; {} after {}, in {}\n",
             source_count, candidate_count, 100 * fill, partial.moves.size(),
             FormatSize(total_bytes), partial.CountUnplaced(),
             FormatDuration(partial_time - start_time), placement.CountUnplaced(),
             DescribeRelocations(placement), FormatDuration(SteadyClock().Now() - partial_time));
}

// Each source's VMs are rings of up to 8 peers.
void PrintFullFleetPeers(double fill) {
  fmt::print("40 to 1960 hosts at {}%, pairs kept and busiest link in sources:", 100 * fill);
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    PlacementInstance instance = CreateFleetInstance(seed, 40, 1960, fill - 0.06, fill + 0.06);
    for (PlacementSource& source : instance.sources) {
      for (size_t index = 0; index < source.vms.size() / 8 * 8; ++index)
        source.peer_edges.push_back({index, (index / 8 * 8) + ((index + 1) % 8), 1});
    }
    Placement placement = PlaceVms(instance.sources, instance.candidates);
    placement =
        PlaceVmsByMakingRoom(instance.sources, instance.candidates, instance.residents, placement)
            .value_or(placement);
    const PeerGraph graph(instance.sources);
    const std::vector<Placement::Move*> moves = graph.ListMovesByNode(placement);
    const uint64_t cut_count = graph.GetCutWeight([&](size_t first, size_t second) {
      return moves[first]->destination_index == moves[second]->destination_index;
    });
    const uint64_t edge_count = graph.GetCutWeight([](size_t, size_t) { return false; });
    const uint64_t busiest_bytes =
        std::ranges::max(placement.candidates, {}, &Candidate::inbound_bytes).inbound_bytes;
    fmt::print("  {}% {:.1f}", 100 - (100 * cut_count / edge_count),
               static_cast<double>(busiest_bytes) /
                   static_cast<double>(instance.sources[0].GetTotalBytes()));
  }
  fmt::print("\n");
}

// From the hosts' records, as a daemon plans.
void PrintSnapshotTimes(size_t host_count) {
  const PlacementInstance instance = CreateFleetInstance(1, 0, host_count, 0.5, 1);
  DrainSnapshot snapshot;
  uint64_t vm_count = 0;
  for (size_t index = 0; index < host_count; ++index) {
    const std::string name = fmt::format("host{:05}", index);
    HostEntry& host = snapshot.hosts[name];
    host.view.record.mutable_ref()->set_name(name);
    host.view.record.set_memory_bytes(instance.candidates[index].capacity.capacity_bytes);
    host.usage.set_format_version(kRecordFormatVersion);
    host.usage.set_runs_scheduler(true);
    host.usage.set_used_bytes(instance.candidates[index].capacity.used_bytes);
    for (const v1::VmSpec& spec : instance.residents[index].vms) {
      v1::VmDrainStatus& vm = *host.report.add_vms();
      vm.set_id(++vm_count);
      vm.set_memory_bytes(spec.memory_bytes());
      vm.set_wait_reason(v1::WAIT_REASON_NOT_DRAINING);
    }
  }
  v1::PlaceVmRequest request;
  request.mutable_spec()->set_memory_bytes(kGiB);
  Random random(1);
  const TimePoint start_time = SteadyClock().Now();
  const bool is_placed = PlaceNewVm(snapshot, request, random).ok();
  const TimePoint placed_time = SteadyClock().Now();
  const int move_count = RebalancePlan(snapshot).CreateReply().moves_size();
  fmt::print("records of {} hosts and {} VMs: a new VM {} in {}, {} moves planned in {}\n",
             host_count, vm_count, is_placed ? "placed" : "refused",
             FormatDuration(placed_time - start_time), move_count,
             FormatDuration(SteadyClock().Now() - placed_time));
}

void PrintPeerPlacement(size_t source_count, size_t candidate_count, size_t group_size) {
  PlacementInstance instance = CreateFleetInstance(1, 0, candidate_count, 0.76, 0.96);
  for (size_t index = 0; index < source_count * (40 / group_size); ++index)
    instance.AddRing(index % source_count, group_size, 10 * kGiB);
  const TimePoint start_time = SteadyClock().Now();
  const Placement placement = PlaceVms(instance.sources, instance.candidates);
  const Duration elapsed = SteadyClock().Now() - start_time;
  std::set<uint32_t> group_ids;
  for (const Placement::Move& move : placement.moves) group_ids.insert(move.group_id);
  fmt::print("{} to {} hosts, {} groups of {} peers: {} parts, {}\n", source_count, candidate_count,
             source_count * (40 / group_size), group_size, group_ids.size(),
             FormatDuration(elapsed));
}

void PrintBalance(size_t host_count) {
  const PlacementInstance instance = CreateFleetInstance(1, 0, host_count, 0.5, 1);
  const TimePoint start_time = SteadyClock().Now();
  const Placement placement = BalanceHosts(instance.candidates, instance.residents);
  const Duration elapsed = SteadyClock().Now() - start_time;
  size_t vm_count = 0;
  for (const PlacementSource& host : instance.residents) vm_count += host.vms.size();
  const auto get_used_bytes = [](const Candidate& host) { return host.capacity.used_bytes; };
  const auto [emptiest, fullest] = std::ranges::minmax(placement.candidates, {}, get_used_bytes);
  fmt::print("rebalance of {} hosts with {} VMs: {} to {} after {}, {}\n", host_count, vm_count,
             FormatSize(get_used_bytes(emptiest)), FormatSize(get_used_bytes(fullest)),
             DescribeRelocations(placement), FormatDuration(elapsed));
}

}  // namespace
}  // namespace cutover

int main() {
  for (const double fill : {0.7, 0.86, 0.92}) cutover::PrintFullFleetPeers(fill);
  for (const size_t host_count : {20, 2000, 10000}) cutover::PrintSnapshotTimes(host_count);
  for (const size_t candidate_count : {10, 60, 450}) {
    for (const double slack_fraction : {0.0, 0.02, 0.05, 0.2}) {
      cutover::PrintSuccessRates(candidate_count, slack_fraction);
    }
  }
  cutover::PrintLinkLoads(40, 40);
  cutover::PrintLinkLoads(40, 1960);
  cutover::PrintLinkLoads(400, 9600);
  for (const size_t group_size : {4, 40}) cutover::PrintPeerPlacement(40, 1960, group_size);
  cutover::PrintPeerPlacement(400, 9600, 40);
  cutover::PrintRoomMaking(1, 19, 0.9);
  for (const double fill : {0.86, 0.92, 0.96}) cutover::PrintRoomMaking(40, 1960, fill);
  cutover::PrintRoomMaking(120, 1880, 0.86);
  for (const size_t host_count : {20, 2000, 10000}) cutover::PrintBalance(host_count);
}
