#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "drain/agent/local_vms.h"

namespace cutover {

// Orders VMs so that those which talk to the same hosts move one after another. While such a set is
// split, each of those hosts exchanges packets with both the source and the destination
// (journal/migration-order.md).
//
// `vms` holds each VM's traffic. The result is a permutation of its indexes, in which VMs without
// common hosts keep their order. The time is quadratic in the number of VMs.
std::vector<size_t> OrderByCommonPeers(std::span<const PeerTraffic> vms);

}  // namespace cutover
