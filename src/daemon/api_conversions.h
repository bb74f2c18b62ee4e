#pragma once

#include "cutover/v1/api.pb.h"
#include "directory/records/schema.h"
#include "directory/records/vm_directory.h"
#include "drain/agent/local_vms.h"

namespace cutover {

v1::HostInfo ConvertHost(const HostView& host);

// `view` is not DESTROYED.
v1::VmInfo ConvertVm(const VmView& view);

v1::VmPresence ConvertResidency(Residency residency);

// InvalidArgument if a request that selected `vm` by its id has another `name` that is not empty.
absl::Status CheckVmName(const v1::VmSpec& vm, const std::string& name);

}  // namespace cutover
