#include "simulator/guest_calls.h"

#include <fmt/core.h>

namespace cutover::simulator {

std::string GetVmName(VmId vm) { return fmt::format("vm{}", static_cast<uint64_t>(vm)); }

namespace calls {
namespace {

ApiCall CreateCall(v1::GuestCall::Operation operation, VmId remote = {}) {
  ApiCall result{.remote = remote};
  result.call.set_operation(operation);
  if (remote != VmId{}) result.call.set_remote(GetVmName(remote));
  return result;
}

}  // namespace

ApiCall AllocatePort(VmId remote) { return CreateCall(v1::GuestCall::ALLOCATE_PORT, remote); }

ApiCall Bind(VmId remote, uint32_t remote_port) {
  ApiCall result = CreateCall(v1::GuestCall::BIND, remote);
  result.call.set_remote_port(remote_port);
  return result;
}

ApiCall Rebind(uint32_t port, VmId remote, uint32_t remote_port) {
  ApiCall result = CreateCall(v1::GuestCall::REBIND, remote);
  result.call.set_port(port);
  result.call.set_remote_port(remote_port);
  return result;
}

ApiCall Close(uint32_t port) {
  ApiCall result = CreateCall(v1::GuestCall::CLOSE);
  result.call.set_port(port);
  return result;
}

ApiCall Notify(uint32_t port) {
  ApiCall result = CreateCall(v1::GuestCall::NOTIFY);
  result.call.set_port(port);
  return result;
}

ApiCall SetMasked(uint32_t port, bool is_masked) {
  ApiCall result = CreateCall(is_masked ? v1::GuestCall::MASK : v1::GuestCall::UNMASK);
  result.call.set_port(port);
  return result;
}

ApiCall GetPort(uint32_t port) {
  ApiCall result = CreateCall(v1::GuestCall::GET_PORT);
  result.call.set_port(port);
  return result;
}

ApiCall TakePending() { return CreateCall(v1::GuestCall::TAKE_PENDING); }

ApiCall Grant(VmId remote, uint32_t page, bool is_writable) {
  ApiCall result = CreateCall(v1::GuestCall::GRANT, remote);
  result.call.set_page(page);
  result.call.set_writable(is_writable);
  return result;
}

ApiCall Revoke(uint32_t ref) {
  ApiCall result = CreateCall(v1::GuestCall::REVOKE);
  result.call.set_ref(ref);
  return result;
}

ApiCall Map(VmId remote, uint32_t ref) {
  ApiCall result = CreateCall(v1::GuestCall::MAP, remote);
  result.call.set_ref(ref);
  return result;
}

ApiCall Unmap(uint32_t handle) {
  ApiCall result = CreateCall(v1::GuestCall::UNMAP);
  result.call.set_handle(handle);
  return result;
}

ApiCall WriteGrant(uint32_t handle, uint32_t offset, const std::string& data) {
  ApiCall result = CreateCall(v1::GuestCall::WRITE_GRANT);
  result.call.set_handle(handle);
  result.call.set_offset(offset);
  result.call.set_data(data);
  return result;
}

ApiCall ReadGrant(uint32_t handle, uint32_t offset, uint32_t length) {
  ApiCall result = CreateCall(v1::GuestCall::READ_GRANT);
  result.call.set_handle(handle);
  result.call.set_offset(offset);
  result.call.set_length(length);
  return result;
}

ApiCall WriteMemory(uint64_t address, const std::string& data) {
  ApiCall result = CreateCall(v1::GuestCall::WRITE_MEMORY);
  result.call.set_address(address);
  result.call.set_data(data);
  return result;
}

ApiCall ReadMemory(uint64_t address, uint32_t length) {
  ApiCall result = CreateCall(v1::GuestCall::READ_MEMORY);
  result.call.set_address(address);
  result.call.set_length(length);
  return result;
}

}  // namespace calls
}  // namespace cutover::simulator
