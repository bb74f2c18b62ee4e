#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "cutover/internal/wire.pb.h"
#include "vm/domain.h"
#include "vm/guest_clock.h"

namespace cutover {

class PageTransport;

class HypervisorOwner : public DomainOwner {
 public:
  // Ends a Hypervisor::Pause that returned false. It is never called from within a call.
  virtual void OnVcpuStopped() = 0;
  // Likewise for Hypervisor::FenceMappings.
  virtual void OnMappingsFenced() = 0;
};

// The parts of a VM that its Hypervisor uses. They outlive it.
struct HypervisorContext {
  const v1::VmSpec& spec;
  Domain& domain;
  GuestClock& clock;
  HypervisorOwner& owner;
};

// Executes one copy of a VM. Calls are made on the host's thread and never wait for the guest,
// which may run on another core meanwhile. It starts stopped. The defaults suit a guest that runs
// only inside RunSlice and the deliveries. See docs/hypervisor.md.
class Hypervisor {
 public:
  virtual ~Hypervisor() = default;

  // True while it is not known whether this host can run the guest. A migration waits for that.
  virtual bool IsStarting() const { return false; }

  // Runs the vCPU, and cancels a pause that is in progress. It is repeated when the gate opens.
  virtual void Run() = 0;
  // Returns true if the vCPU has stopped. Otherwise it runs on until OnVcpuStopped.
  virtual bool Pause() = 0;
  // Stops the vCPU at once. Unless it was paused, its state is lost.
  virtual void Halt() = 0;

  virtual void DeliverCompletions(std::span<const Completion> completions, TimePoint now) = 0;
  virtual void DeliverSignal(Cookie /*value*/, TimePoint /*now*/) {}
  // Does a bounded amount of the guest's work, and returns when it next has some.
  virtual TimePoint RunSlice(TimePoint now) = 0;

  // A barrier. It ends when no store can reach a page through a direct mapping of or by this VM,
  // and each page that one may have reached counts as mapped in its TrackedMemory. Returns true if
  // it has ended. Otherwise OnMappingsFenced follows.
  virtual bool FenceMappings() = 0;

  // Unless the result is null, it must run, on any thread, before `pages` are read for a copy. They
  // are in ascending order. A later store to one of them reaches the dirty log in a
  // CollectDirtyPages, at the latest in the first after a pause.
  virtual std::function<void()> PrepareProtection(std::span<const PageIndex> /*pages*/) {
    return nullptr;
  }
  virtual void CollectDirtyPages() {}

  // Adds a bounded part of the events that the guest has not read to a state before FINAL. Later
  // exports omit it, until ForgetExports.
  virtual void ExportEvents(wire::VmState& /*state*/) {}
  virtual void ForgetExports() {}
  // Returns false if the events in `state`, which is not FINAL, are malformed.
  virtual bool ImportEvents(const wire::VmState& /*state*/) { return true; }

  // The host's memory for the events that the guest has not read, and what further ones of
  // `size_bytes` would add. The latter is 0 while they are few, so that the guest makes progress.
  virtual uint64_t GetEventMemoryBytes() const { return 0; }
  virtual uint64_t GetEventGrowthBytes(uint64_t /*size_bytes*/) const { return 0; }

  // The calls and events that Export would add to FINAL now.
  virtual uint64_t GetQueuedBytes() const { return 0; }
  // True while the guest executes outside RunSlice, or has yet to see an event.
  virtual bool IsBusy() const { return false; }

  // The vCPU's part of FINAL. It must be paused.
  virtual void Export(wire::VmState& state) const = 0;
  // It also sets the VM's clock. Returns false if this copy cannot continue from `state`.
  virtual bool Import(const wire::VmState& state, TimePoint now) = 0;

  // Those of a GuestProgram, for checkers.
  virtual VcpuRegisters GetProgramRegisters() const { return {}; }

  // Set once the guest's program has ended, or could not be started.
  virtual std::optional<v1::GuestExit> GetExit() const { return std::nullopt; }
};

struct LoadedImage {
  // With `native` set.
  v1::VmSpec spec;
  std::shared_ptr<GuestMemory> memory;
};

using ImageCallback = std::function<void(const absl::StatusOr<LoadedImage>&)>;
using TraceObserver = std::function<void(const Domain& domain, ByteSpan payload)>;

// What a host needs for the VMs whose spec has `native`.
class NativePlatform {
 public:
  virtual ~NativePlatform() = default;

  // Prepares the arguments of Host::CreateVm on another thread. `arguments` is the whole argv.
  virtual void StartLoading(v1::VmSpec spec, std::string file, std::vector<std::string> arguments,
                            ImageCallback done) = 0;
  virtual void ObserveTraces(TraceObserver observer) = 0;

  // Zeroed memory for the VM. Fails if this host cannot run it.
  virtual absl::StatusOr<std::shared_ptr<GuestMemory>> AllocateMemory(const v1::VmSpec& spec) = 0;
  // The domain's memory is from this platform.
  virtual std::unique_ptr<Hypervisor> CreateHypervisor(const HypervisorContext& context) = 0;
  // A transport that calls each batch's `protect_pages` and then passes it to `transport`.
  virtual std::unique_ptr<PageTransport> WrapPageTransport(PageTransport& transport) = 0;
};

}  // namespace cutover
