#include "migration/witness_subset.h"

#include <algorithm>
#include <tuple>

namespace cutover {
namespace {

using Status = wire::WitnessStatus;

bool IsInSameRack(const Status& first, const Status& second) {
  return first.has_rack() && second.has_rack() && first.rack() == second.rack();
}

// True if a winner reaches its quorum of `witnesses` after each failure or isolation of one host or
// rack after which it reaches its quorum of all `candidates`. It needs one vote of two, which any
// two votes of three include. So only a single witness can be worse.
bool KeepsWinnerQuorums(const Status& source, const Status& destination,
                        const std::vector<Status>& candidates,
                        const std::vector<Status>& witnesses) {
  // No fault of a rack separates two sides that share it.
  if (witnesses.size() > 1 || candidates.size() == 1 || IsInSameRack(source, destination)) {
    return true;
  }
  const size_t same_rack_count = std::ranges::count_if(
      candidates, [&](const Status& status) { return IsInSameRack(status, witnesses.front()); });
  return 2 * same_rack_count > candidates.size();
}

// Higher is better. Its elements, by priority: a takeover has its quorum without the drained hosts;
// how many quorums survive the failure of one side's rack; a takeover has its quorum without the
// cordoned hosts; the number of witnesses.
using Score = std::tuple<bool, int, bool, size_t>;

Score ScoreWitnesses(const Status& source, const Status& destination,
                     const std::vector<Status>& witnesses, bool is_each_rack_known) {
  const size_t size = witnesses.size();
  const auto count_survivors = [&](const auto& is_down) -> size_t {
    return size - std::ranges::count_if(witnesses, is_down);
  };
  int rack_quorum_count = 0;
  for (const Status* side : {&source, &destination}) {
    // No witness helps if both sides fail. A host of an unknown rack may fail with either side.
    if (!is_each_rack_known || IsInSameRack(source, destination)) break;
    const size_t count =
        count_survivors([side](const Status& status) { return IsInSameRack(status, *side); });
    // A winner's quorum, and a takeover's.
    rack_quorum_count += (2 * count >= size ? 1 : 0) + (2 * count > size ? 1 : 0);
  }
  return {2 * count_survivors(&Status::is_drained) > size, rack_quorum_count,
          2 * count_survivors(&Status::is_cordoned) > size, size};
}

}  // namespace

std::vector<size_t> SelectWitnessSubset(const Status& source, const Status& destination,
                                        const std::vector<Status>& candidates) {
  const bool is_each_rack_known = source.has_rack() && destination.has_rack() &&
                                  std::ranges::all_of(candidates, &Status::has_rack);
  std::vector<size_t> best_indexes;
  // Below the score of each non-empty subset.
  Score best_score{};
  for (size_t mask = 1; mask < (size_t{1} << candidates.size()); ++mask) {
    std::vector<size_t> indexes;
    std::vector<Status> witnesses;
    for (size_t index = 0; index < candidates.size(); ++index) {
      if (((mask >> index) & 1) == 0) continue;
      indexes.push_back(index);
      witnesses.push_back(candidates[index]);
    }
    if (!KeepsWinnerQuorums(source, destination, candidates, witnesses)) continue;
    const Score score = ScoreWitnesses(source, destination, witnesses, is_each_rack_known);
    if (score > best_score) {
      best_score = score;
      best_indexes = std::move(indexes);
    }
  }
  return best_indexes;
}

}  // namespace cutover
