#include "drain/scheduler/placement_swaps.h"

#include <algorithm>
#include <numeric>

namespace cutover {
namespace {

using Move = Placement::Move;

// Hosts and VMs that one placement may examine: under a second of CPU time.
constexpr int64_t kStepLimit = 50'000'000;

bool ShareGroup(const v1::VmSpec& first, const v1::VmSpec& second) {
  return !first.anti_affinity_group().empty() &&
         first.anti_affinity_group() == second.anti_affinity_group();
}

class SwapSearch {
 public:
  explicit SwapSearch(Placement& placement)
      : placement_(placement),
        candidates_(placement.candidates),
        moves_by_host_(candidates_.size()) {
    for (Move& move : placement.moves) {
      if (move.destination_index) moves_by_host_[*move.destination_index].push_back(&move);
    }
  }

  void Place(Move& move) {
    if (remaining_steps_ <= 0) return;
    remaining_steps_ -= std::ssize(candidates_);
    if (GetTotalFreeBytes() < move.vm->memory_bytes()) return;
    for (const size_t host : ListHostsByFreeBytes()) {
      // Making room may move another VM of its group into the rack.
      if (placement_.IsRackFree(candidates_[host], *move.vm) && CouldHoldAlone(host, *move.vm) &&
          MakeRoom(host, *move.vm) && placement_.IsRackFree(candidates_[host], *move.vm)) {
        Assign(move, host);
        return;
      }
    }
  }

 private:
  const HostCapacity& GetCapacity(size_t host) const { return candidates_[host].capacity; }

  uint64_t GetTotalFreeBytes() const {
    uint64_t free_bytes = 0;
    for (const Candidate& candidate : candidates_) free_bytes += candidate.capacity.GetFreeBytes();
    return free_bytes;
  }

  std::vector<size_t> ListHostsByFreeBytes() const {
    std::vector<size_t> hosts(candidates_.size());
    std::iota(hosts.begin(), hosts.end(), 0);
    std::ranges::stable_sort(hosts, {},
                             [&](size_t host) { return ~GetCapacity(host).GetFreeBytes(); });
    return hosts;
  }

  // True if `host` could hold `vm` without the VMs that are planned for it.
  bool CouldHoldAlone(size_t host, const v1::VmSpec& vm) {
    remaining_steps_ -= 1 + std::ssize(moves_by_host_[host]);
    HostCapacity capacity = GetCapacity(host);
    for (const Move* move : moves_by_host_[host]) capacity.Remove(*move->vm);
    return capacity.CanHold(vm);
  }

  // Terminates, since each step frees memory on `host` or removes the conflicting VM.
  bool MakeRoom(size_t host, const v1::VmSpec& vm) {
    while (!GetCapacity(host).CanHold(vm)) {
      const bool has_conflict = GetCapacity(host).CheckFit(vm) == Fit::kAntiAffinityConflict;
      const std::vector<Move*> residents = moves_by_host_[host];
      const bool has_evicted = std::ranges::any_of(residents, [&](Move* resident) {
        return (!has_conflict || ShareGroup(*resident->vm, vm)) && Evict(*resident, host, vm);
      });
      if (!has_evicted) return false;
    }
    return true;
  }

  // Moves `resident` off `host` to make room for `vm`, alone or in exchange for another VM.
  bool Evict(Move& resident, size_t host, const v1::VmSpec& vm) {
    const uint64_t size_bytes = resident.vm->memory_bytes();
    const bool may_swap_equal_size = ShareGroup(*resident.vm, vm);
    for (size_t other = 0; other < candidates_.size() && --remaining_steps_ > 0; ++other) {
      if (other == host) continue;
      if (placement_.CanHold(candidates_[other], *resident.vm)) {
        Unassign(resident, host);
        Assign(resident, other);
        return true;
      }
      for (Move* partner : moves_by_host_[other]) {
        --remaining_steps_;
        const uint64_t partner_bytes = partner->vm->memory_bytes();
        const bool is_gain = partner_bytes < size_bytes || may_swap_equal_size;
        if (is_gain && partner_bytes + GetCapacity(other).GetFreeBytes() >= size_bytes &&
            !ShareGroup(*partner->vm, vm) && TrySwap(resident, host, *partner, other)) {
          return true;
        }
      }
    }
    return false;
  }

  bool CanReplace(size_t host, const v1::VmSpec& leaving, const v1::VmSpec& arriving) {
    HostCapacity& capacity = candidates_[host].capacity;
    capacity.Remove(leaving);
    const bool can_hold = placement_.CanHold(candidates_[host], arriving);
    capacity.Add(leaving);
    return can_hold;
  }

  bool TrySwap(Move& first, size_t first_host, Move& second, size_t second_host) {
    if (!CanReplace(first_host, *first.vm, *second.vm) ||
        !CanReplace(second_host, *second.vm, *first.vm)) {
      return false;
    }
    Unassign(first, first_host);
    Unassign(second, second_host);
    Assign(first, second_host);
    Assign(second, first_host);
    return true;
  }

  void Assign(Move& move, size_t host) {
    placement_.Reserve(host, *move.vm);
    moves_by_host_[host].push_back(&move);
    move.destination_index = host;
  }

  void Unassign(Move& move, size_t host) {
    placement_.Unreserve(host, *move.vm);
    std::erase(moves_by_host_[host], &move);
  }

  Placement& placement_;
  std::vector<Candidate>& candidates_;
  std::vector<std::vector<Move*>> moves_by_host_;
  int64_t remaining_steps_ = kStepLimit;
};

}  // namespace

void PlaceRestBySwapping(Placement& placement) {
  SwapSearch search(placement);
  for (Move& move : placement.moves) {
    if (!move.destination_index) search.Place(move);
  }
}

}  // namespace cutover
