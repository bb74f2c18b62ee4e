#pragma once

#include <cstdint>
#include <string>

#include "base/ids.h"
#include "cutover/v1/guest.pb.h"

// Builders of API calls, for VMs that are named by GetVmName.
namespace cutover::simulator {

std::string GetVmName(VmId vm);

struct ApiCall {
  v1::GuestCall call;
  VmId remote{};
};

namespace calls {

ApiCall AllocatePort(VmId remote);
ApiCall Bind(VmId remote, uint32_t remote_port);
ApiCall Rebind(uint32_t port, VmId remote, uint32_t remote_port);
ApiCall Close(uint32_t port);
ApiCall Notify(uint32_t port);
ApiCall SetMasked(uint32_t port, bool is_masked);
ApiCall GetPort(uint32_t port);
ApiCall TakePending();
ApiCall Grant(VmId remote, uint32_t page, bool is_writable = true);
ApiCall Revoke(uint32_t ref);
ApiCall Map(VmId remote, uint32_t ref);
ApiCall Unmap(uint32_t handle);
ApiCall WriteGrant(uint32_t handle, uint32_t offset, const std::string& data);
ApiCall ReadGrant(uint32_t handle, uint32_t offset, uint32_t length);
ApiCall WriteMemory(uint64_t address, const std::string& data);
ApiCall ReadMemory(uint64_t address, uint32_t length);

}  // namespace calls
}  // namespace cutover::simulator
