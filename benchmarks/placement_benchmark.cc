// Prints the tables of journal/placement.md.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>
#include <string_view>
#include <utility>

#include "base/clock.h"
#include "drain/scheduler/placement_instances.h"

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

}  // namespace
}  // namespace cutover

int main() {
  for (const size_t candidate_count : {10, 60, 450}) {
    for (const double slack_fraction : {0.0, 0.02, 0.05, 0.2}) {
      cutover::PrintSuccessRates(candidate_count, slack_fraction);
    }
  }
  cutover::PrintLinkLoads(40, 40);
  cutover::PrintLinkLoads(40, 1960);
  cutover::PrintLinkLoads(400, 9600);
}
