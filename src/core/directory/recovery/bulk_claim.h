#pragma once

#include <functional>
#include <vector>

#include "directory/records/store_vm_directory.h"
#include "directory/recovery/report_source.h"

// After a restart of etcd nearly every record is right and only lacks its claim, so a host handles
// those in batches (journal/bulk-claims.md). These have StoreClient's rules for threads, handles
// and callbacks. Each passes `done` the VMs that need a call of their own.
namespace cutover {

using RemainingVmsCallback = std::function<void(std::vector<VmId>)>;

// Applies kClaimOwnership for each of `vms` that runs, and whose record shows it idle on `self`.
[[nodiscard]] RequestHandle ClaimIdleVms(StoreClient& client, StoreVmDirectory& directory,
                                         const ReportSource& source, const HostRef& self,
                                         std::vector<VmId> vms, RemainingVmsCallback done);

// Finds the copies whose records lack the claim of `self` as their owner.
[[nodiscard]] RequestHandle ListUnclaimedVms(StoreClient& client, const ReportSource& source,
                                             const HostRef& self, RemainingVmsCallback done);

}  // namespace cutover
