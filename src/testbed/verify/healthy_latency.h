#pragma once

#include <vector>

#include "verify/run_facts.h"
#include "verify/vm_history.h"

namespace cutover {

// P5: the logged slow operations that no fault exempts. An operation is exempt if, while it was
// outstanding, the owner of either VM or the link between the two owners was faulted.
std::vector<SlowOperations> ListNonExemptOperations(const std::vector<SlowOperations>& groups,
                                                    const RunRecord& record,
                                                    const std::vector<FaultFact>& faults,
                                                    const std::vector<VmHistory>& histories);

}  // namespace cutover
