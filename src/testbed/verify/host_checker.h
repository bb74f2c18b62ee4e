#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>
#include <vector>

#include "host/host.h"
#include "verify/page_model.h"
#include "workload/ledger_records.h"
#include "workload/topology.h"

namespace cutover {

// Compares the final state of one host's VMs with what their peers were told. Immutable, so several
// threads may check VMs at once.
class HostChecker {
 public:
  // `claims` is from RunRecord::ExportClaims. `topology` must outlive the result.
  static absl::StatusOr<HostChecker> Create(const Topology& topology, std::string_view claims);

  // The VMs to check, which ran on the host when it closed its ledger. One for which
  // Host::InspectVm gives nothing is left out, and so is reported as not running.
  const std::vector<VmIndex>& GetVms() const { return vms_; }

  // Returns the argument of RunRecord::AddFindings. It reads the VM's whole memory, which must not
  // change meanwhile. `model` is scratch space for this call.
  std::string CheckVm(VmIndex vm, const VmInspection& inspection, PageModel& model) const;

 private:
  explicit HostChecker(const Topology& topology) : topology_(&topology) {}

  const Topology* topology_;
  HostIndex host_ = 0;
  std::vector<VmIndex> vms_;
  // In ascending order of target and port.
  std::vector<ChannelClaim> claims_;
  // In ascending order of VM.
  std::vector<ExemptPeer> exempt_peers_;
};

}  // namespace cutover
