#include "drain/scheduler/placement_search.h"

#include <algorithm>
#include <utility>

#include "directory/records/vm_attributes.h"

namespace cutover {
namespace {

// Each step examines one host. Together they take about 0.1 s.
constexpr int64_t kMaxStepCount = 4'000'000;
// Bounds the depth of the recursion.
constexpr size_t kMaxVmCount = 2048;

class PlacementSearch {
 public:
  explicit PlacementSearch(Placement& placement)
      : placement_(placement), min_vm_bytes_(placement.moves.back().vm->memory_bytes()) {}

  // Places the moves from `move_index`, whose VMs have `size_bytes` together.
  bool PlaceFrom(size_t move_index, uint64_t size_bytes) {
    if (move_index == placement_.moves.size()) return true;
    Placement::Move& move = placement_.moves[move_index];
    for (const size_t index : ListChoices(*move.vm, size_bytes)) {
      move.destination_index = index;
      placement_.Reserve(index, *move.vm);
      if (PlaceFrom(move_index + 1, size_bytes - move.vm->memory_bytes())) return true;
      placement_.Unreserve(index, *move.vm);
      if (step_count_ > kMaxStepCount) break;
    }
    return false;
  }

 private:
  // The fullest host first, and one of each run of equal hosts. Empty if the rest cannot fit.
  std::vector<size_t> ListChoices(const v1::VmSpec& vm, uint64_t size_bytes) {
    const auto get_capacity = [this](size_t index) -> const HostCapacity& {
      return placement_.candidates[index].capacity;
    };
    std::vector<size_t> indexes;
    uint64_t usable_bytes = 0;
    for (size_t index = 0; index < placement_.candidates.size(); ++index, ++step_count_) {
      const HostCapacity& capacity = get_capacity(index);
      if (capacity.is_reachable && capacity.GetFreeBytes() >= min_vm_bytes_)
        usable_bytes += std::min(capacity.GetFreeBytes(), size_bytes);
      if (placement_.CanHold(placement_.candidates[index], vm)) indexes.push_back(index);
    }
    if (usable_bytes < size_bytes) return {};
    std::ranges::stable_sort(indexes, {},
                             [&](size_t index) { return get_capacity(index).GetFreeBytes(); });
    const auto are_equal = [&](size_t first, size_t second) {
      return get_capacity(first) == get_capacity(second) &&
             (!has_rack_scope_ ||
              placement_.candidates[first].rack == placement_.candidates[second].rack);
    };
    indexes.erase(std::ranges::unique(indexes, are_equal).begin(), indexes.end());
    return indexes;
  }

  Placement& placement_;
  uint64_t min_vm_bytes_;
  bool has_rack_scope_ = std::ranges::any_of(
      placement_.moves, [](const Placement::Move& move) { return HasRackScope(*move.vm); });
  int64_t step_count_ = 0;
};

}  // namespace

bool PlaceAllBySearch(Placement& placement) {
  if (placement.moves.empty() || placement.moves.size() > kMaxVmCount) return false;
  Placement found = placement;
  uint64_t size_bytes = 0;
  for (const Placement::Move& move : found.moves) {
    size_bytes += move.vm->memory_bytes();
    if (move.destination_index) found.Unreserve(*move.destination_index, *move.vm);
  }
  if (!PlacementSearch(found).PlaceFrom(0, size_bytes)) return false;
  placement = std::move(found);
  return true;
}

}  // namespace cutover
