#include "drain/scheduler/waiting_group.h"

#include <algorithm>
#include <utility>

namespace cutover {

WaitingGroup::WaitingGroup(const records::SourceReport& report, const Vm& vm,
                           const std::function<bool(const Vm&)>& is_moved)
    : report_(report), vms_{&vm}, total_(vm) {
  if (vm.group_id() == 0) return;
  for (const Vm& peer : report.waiting_vms()) {
    if (&peer == &vm || peer.group_id() != vm.group_id() ||
        peer.destination() != vm.destination() || is_moved(peer)) {
      continue;
    }
    vms_.push_back(&peer);
    total_.mutable_spec()->set_memory_bytes(total_.spec().memory_bytes() +
                                            peer.spec().memory_bytes());
    total_.set_copy_bytes(total_.copy_bytes() + peer.copy_bytes());
  }
}

bool WaitingGroup::HasStartedPeer() const {
  return total_.group_id() != 0 &&
         std::ranges::count(FindPath(report_, total_.destination()).attempts(), total_.group_id(),
                            &Vm::group_id) > 0;
}

bool WaitingGroup::FitsOn(const DestinationTable& table, const DestinationTable::Row& row) const {
  return std::cmp_greater_equal(row.free_bytes, total_.spec().memory_bytes()) &&
         std::ranges::all_of(vms_, [&](const Vm* vm) { return table.MayMove(report_, *vm, row); });
}

}  // namespace cutover
