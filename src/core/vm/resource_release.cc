#include "vm/resource_release.h"

namespace cutover {

// The unmaps come first, so that a peer which sees a close can usually revoke at once.
bool ReleasePortsAndMappings(Domain& domain) {
  bool is_complete = true;
  for (MappingHandle handle = 1; handle < domain.GetMappings().GetSize(); ++handle) {
    if (domain.GetMappings().Find(handle) != nullptr)
      is_complete &= domain.Unmap(handle, {}).IsOk();
  }
  for (PortNumber port = 1; port < domain.GetPorts().GetSize(); ++port) {
    if (domain.GetPorts().Find(port) != nullptr) is_complete &= domain.Close(port, {}).IsOk();
  }
  return is_complete;
}

}  // namespace cutover
