#pragma once

#include <memory>

#include "native_guest/native_context.h"
#include "vm/hypervisor.h"

namespace cutover {

// Runs the VM as a process. Its memory is a SharedMemory, and its spec has passed ValidateImage. If
// the process cannot be started, the result's GetExit says why.
std::unique_ptr<Hypervisor> CreateNativeHypervisor(NativeContext& context,
                                                   const HypervisorContext& vm);

}  // namespace cutover
