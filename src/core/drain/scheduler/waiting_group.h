#pragma once

#include <functional>
#include <vector>

#include "drain/scheduler/destination_table.h"

namespace cutover {

// A waiting VM, and those of its waiting peers that are planned for the same host. It points into
// the source's report.
class WaitingGroup {
 public:
  using Vm = records::SourceReport::Vm;

  // It omits the peers for which `is_moved` returns true.
  WaitingGroup(const records::SourceReport& report, const Vm& vm,
               const std::function<bool(const Vm&)>& is_moved);

  const std::vector<const Vm*>& GetVms() const { return vms_; }
  // The first VM, with the sizes of all.
  const Vm& GetTotal() const { return total_; }
  // True if the report lists an attempt of a peer toward that host.
  bool HasStartedPeer() const;
  // True if `row` has room for all the VMs, and may take each.
  bool FitsOn(const DestinationTable& table, const DestinationTable::Row& row) const;

 private:
  const records::SourceReport& report_;
  std::vector<const Vm*> vms_;
  Vm total_;
};

}  // namespace cutover
