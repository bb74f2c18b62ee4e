#pragma once

#include <absl/status/statusor.h>

#include "base/random.h"
#include "cutover/v1/api.pb.h"
#include "drain/drain_snapshot.h"

namespace cutover {

// The answer to PlaceVm, from a snapshot of every host: a host with the VM's affinity group, or
// else one of those that use the least share of their memory.
absl::StatusOr<v1::PlaceVmReply> PlaceNewVm(const DrainSnapshot& snapshot,
                                            const v1::PlaceVmRequest& request, Random& random);

}  // namespace cutover
