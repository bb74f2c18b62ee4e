#pragma once

#include "drain/agent/local_vms.h"
#include "vm/vm_set.h"

namespace cutover {

// The pairs of running VMs of `vms` that have exchanged an operation.
LocalPeerList FindLocalPeers(const VmSet& vms);

}  // namespace cutover
