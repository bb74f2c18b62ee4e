#pragma once

#include <map>
#include <optional>

#include "native_guest/native_vcpu.h"
#include "vm/domain.h"

struct seccomp_notif;

namespace cutover {

// The pages of same-host native guests that one guest maps directly. The daemon offers a page, and
// the guest calls mmap, which seccomp holds until the daemon has checked its arguments. The
// granter's dirty log sees none of the stores through such a mapping.
class GrantWindow {
 public:
  GrantWindow(NativeContext& context, abi_control& control, NativeVcpu& vcpu, Domain& domain);
  GrantWindow(const GrantWindow&) = delete;
  GrantWindow& operator=(const GrantWindow&) = delete;
  ~GrantWindow();

  void OnProcessStarted();

  // Does nothing unless the guest could map the page now.
  void Offer(MappingHandle handle);
  // Returns false if the guest may still have the page mapped, so that the grant must stay in use.
  bool Withdraw(MappingHandle handle);

  // See Hypervisor::FenceMappings.
  void FenceMappings();

 private:
  void OnNotification();
  // Returns the memory to map, or null to refuse.
  std::shared_ptr<SharedMemory> ApproveMapping(MappingHandle handle, const seccomp_notif& request);
  void Release(MappingHandle handle);
  void Fence(MappingHandle handle, DirectPage& entry);

  NativeContext& context_;
  abi_control& control_;
  NativeVcpu& vcpu_;
  Domain& domain_;
  // Each approved mapping that is not proved to be unmapped. Its `granter` is null once it is
  // fenced, which it is before the granter is destroyed.
  std::map<MappingHandle, DirectPage> entries_;
  std::optional<FdWatch> watch_;
};

}  // namespace cutover
