#pragma once

#include <linux/seccomp.h>

#include <map>
#include <optional>

#include "native_guest/native_vcpu.h"
#include "vm/hypervisor.h"

namespace cutover {

// `domain` is a native guest's.
inline std::shared_ptr<SharedMemory> GetSharedMemory(Domain& domain) {
  return std::static_pointer_cast<SharedMemory>(domain.GetMemory().GetMemory());
}

// The pages of same-host native guests that one guest maps directly. The daemon offers a page, and
// the guest calls mmap, which seccomp holds until the daemon has checked its arguments. The
// granter's dirty log sees none of the stores through such a mapping. To revoke one, the daemon
// signals the runner and verifies that it has unmapped the page, or else ends the guest.
class GrantWindow {
 public:
  GrantWindow(NativeContext& context, abi_control& control, NativeVcpu& vcpu, Domain& domain,
              HypervisorOwner& owner);
  GrantWindow(const GrantWindow&) = delete;
  GrantWindow& operator=(const GrantWindow&) = delete;
  ~GrantWindow();

  void OnProcessStarted();
  void OnProcessEnded();

  // Does nothing unless the guest could map the page now.
  void Offer(MappingHandle handle);
  // Returns false if the guest may still have the page mapped, so that the grant must stay in use.
  bool Withdraw(MappingHandle handle);

  // See Hypervisor::FenceMappings.
  bool FenceMappings();

 private:
  struct Entry {
    // Its `granter` is null once that VM is destroyed, or no longer waits for the revocation.
    DirectPage page;
    // The number of the signal that revoked it, or 0.
    uint64_t revocation = 0;
  };

  // Nullopt unless the guest may map the page now.
  std::optional<DirectPage> FindMappablePage(MappingHandle handle);
  void OnNotification();
  // Returns the memory to map, or null to refuse.
  std::shared_ptr<SharedMemory> ApproveMapping(MappingHandle handle, const seccomp_notif& request);
  void ReleaseUnmappedPages(MappingHandle handle);
  void Release(MappingHandle handle);
  // Tells the granter that no further store can reach `page`.
  void DetachFromGranter(DirectPage& page);
  void DetachRevokedPages();
  void WatchOldestRevocation();

  // Those of and by this VM.
  void RevokeMappings();
  bool HasMappings() const;
  void CheckFence();

  NativeContext& context_;
  abi_control& control_;
  NativeVcpu& vcpu_;
  Domain& domain_;
  HypervisorOwner& owner_;
  // Each approved mapping that is not proved to be unmapped.
  std::map<MappingHandle, Entry> entries_;
  std::optional<FdWatch> watch_;

  uint64_t revocation_count_ = 0;
  uint64_t watched_revocation_ = 0;
  SignalWatchdog watchdog_;
  bool is_fencing_ = false;
  Timer fence_timer_;
};

}  // namespace cutover
