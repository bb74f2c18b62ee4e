#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "channel/router.h"
#include "vm/vm.h"

namespace cutover {

// The work that follows a handoff wakes threads that can preempt the host's. This delay lets the
// handoff's last message be flushed first (journal/pre-copy.md).
inline constexpr Duration kPostHandoffDelay = 500us;

// How a host executes guests. A host without one of the two refuses the VMs that need it.
struct ExecutionOptions {
  GuestProgram* program = nullptr;
  NativePlatform* native = nullptr;
  HypervisorDelays delays;
};

// The VMs that a host owns or has sealed, and the queue of their runnable vCPUs.
class VmSet {
 public:
  // `on_vcpu_change` is called before a vCPU starts and after it stops.
  VmSet(Router& router, const ExecutionOptions& execution,
        std::function<void(const Vm&)> on_vcpu_change);

  bool HasProgram() const { return execution_.program != nullptr; }
  Vm* Find(VmId vm) const;
  const std::map<VmId, std::unique_ptr<Vm>>& GetAll() const { return vms_; }
  uint64_t GetMemoryBytes() const { return memory_bytes_; }

  Vm& Add(std::unique_ptr<Vm> vm);
  // Seals the VM and takes it out of the set.
  void Remove(VmId vm);
  // Ends the API calls of a copy that will never run, and frees it. Both happen a little later, to
  // keep them out of the handoff.
  void Discard(std::unique_ptr<Vm> vm);

  // Gives one slice to each vCPU that is runnable now.
  void RunSlices();
  bool HasRunnableVcpus() const { return !run_queue_.empty(); }

 private:
  friend class Vm;

  std::unique_ptr<Hypervisor> CreateHypervisor(const HypervisorContext& context) const;
  void Dequeue(Vm& vm);
  void ScheduleSweep();

  Router& router_;
  ExecutionOptions execution_;
  std::function<void(const Vm&)> on_vcpu_change_;
  std::vector<Vm*> run_queue_;
  std::vector<Vm*> running_;
  // The batch that the running VM is delivering.
  std::array<Completion, kMaxCompletionsPerCall> completions_;
  std::map<VmId, std::unique_ptr<Vm>> vms_;
  uint64_t memory_bytes_ = 0;
  std::vector<std::unique_ptr<Vm>> discarded_;
  Timer discard_timer_;
  Timer sweep_timer_;
};

}  // namespace cutover
