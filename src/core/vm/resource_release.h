#pragma once

#include "vm/domain.h"

namespace cutover {

// Closes the ports and unmaps the mappings of a guest that has ended, so that its peers learn of
// that and can revoke their grants. Returns false if some remain, until the domain wakes its owner.
bool ReleasePortsAndMappings(Domain& domain);

}  // namespace cutover
