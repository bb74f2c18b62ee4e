#pragma once

#include "base/ids.h"
#include "directory/store_client.h"

namespace cutover {

// For a VM that VmView::NeedsDecision at `epoch`: writes the claim of its fenced side, so that the
// other side's copy runs. OK also if that has happened, or the VM has gone on by itself.
// FailedPrecondition if it is lost, or if its hosts can still decide the handoff.
[[nodiscard]] RequestHandle ResumeVm(StoreClient& client, VmId vm, Epoch epoch, Duration timeout,
                                     DirectoryStatusCallback done);

}  // namespace cutover
