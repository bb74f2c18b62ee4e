#pragma once

#include <memory>

#include "cutover/v1/types.pb.h"
#include "vm/domain.h"
#include "vm/guest_sessions.h"
#include "vm/hypervisor.h"

namespace cutover {

class VmSet;

// The format of wire::VmState and of the records in it.
inline constexpr uint32_t kVmStateVersion = 1;
inline constexpr uint32_t kNativeVmStateVersion = 2;

inline uint32_t GetStateVersion(const v1::VmSpec& spec) {
  return spec.has_native() ? kNativeVmStateVersion : kVmStateVersion;
}

// One copy of a VM: its Domain, its vCPU and its API clients. It starts paused and closed.
class Vm final : private HypervisorOwner {
 public:
  Vm(VmSet& set, v1::VmSpec spec, std::shared_ptr<GuestMemory> memory);
  Vm(const Vm&) = delete;
  Vm& operator=(const Vm&) = delete;
  ~Vm() override;

  VmId GetId() const { return GetEndpoint().GetVmId(); }
  Epoch GetEpoch() const { return GetEndpoint().GetEpoch(); }
  const v1::VmSpec& GetSpec() const { return spec_; }
  // Ignores a spec whose revision is not higher.
  void UpdateSpec(const v1::VmSpec& spec);
  Domain& GetDomain() { return domain_; }
  const Domain& GetDomain() const { return domain_; }
  Endpoint& GetEndpoint() { return domain_.GetEndpoint(); }
  const Endpoint& GetEndpoint() const { return domain_.GetEndpoint(); }
  GuestSessions& GetSessions() { return sessions_; }
  const GuestSessions& GetSessions() const { return sessions_; }
  Hypervisor& GetHypervisor() { return *hypervisor_; }
  const Hypervisor& GetHypervisor() const { return *hypervisor_; }

  // What the VM takes in the heap, in addition to its pages.
  uint64_t GetStateMemoryBytes() const {
    return domain_.GetMemoryBytes() + sessions_.GetTable().GetMemoryBytes() +
           hypervisor_->GetEventMemoryBytes();
  }

  // Each makes the VM this host's at `epoch` and runs the vCPU.
  void Run(Epoch epoch);
  void RunGated(Epoch epoch);

  // Stops the vCPU. Peer operations are still applied and acknowledged. If it returns false, the
  // vCPU runs on until `on_paused` is called, which Unpause, Run and Seal cancel.
  bool Pause(std::function<void()> on_paused);
  void Unpause();
  bool IsPaused() const { return !is_running_; }
  bool CanServeCalls() const { return is_running_ && GetEndpoint().IsOpen(); }

  // See TrackedMemory::SetDirtyRateLimit.
  void SetDirtyRateLimit(double pages_per_second);

  // See Domain::FenceDirectMappings. If the hypervisor cannot do it at once, IsFencing is true
  // until `on_fenced` is called, which Run and Seal cancel.
  void FenceDirectMappings(std::function<void()> on_fenced);
  bool IsFencing() const { return on_fenced_ != nullptr; }

  // Halts the vCPU, and stops changing the VM in any way.
  void Seal();

  void Call(const v1::GuestCall& call, VmId remote, GuestSessions::Callback done,
            std::function<bool()> is_abandoned);
  void AddStream(std::shared_ptr<GuestStream> stream);
  void Signal(Cookie value);

  // Bounds what the VM keeps of peers that are lost or destroyed. Does nothing while it migrates.
  void ForgetGonePeers();

  // The handoffs of this copy that have timed out, and the size of the last one's FINAL.
  uint32_t GetHandoffTimeoutCount() const { return handoff_timeout_count_; }
  uint64_t GetTimedOutFinalBytes() const { return timed_out_final_bytes_; }
  void AddHandoffTimeout(uint64_t final_bytes) {
    ++handoff_timeout_count_;
    timed_out_final_bytes_ = final_bytes;
  }

  // Starts FINAL with what only it carries. A Domain's export adds the rest.
  void ExportFinal(wire::VmState& state) const;
  // Returns false if `state` is malformed. The copy must then be discarded.
  bool Import(const wire::VmState& state);

 private:
  friend class VmSet;

  TimePoint GetHostTime() const { return GetEndpoint().GetContext().timers.Now(); }
  void Wake() override;
  uint64_t GetEventGrowthBytes(uint64_t size_bytes) const override {
    return hypervisor_->GetEventGrowthBytes(size_bytes);
  }
  void OnVcpuStopped() override;
  void OnMappingsFenced() override;
  Domain* FindLocalDomain(VmId vm) override;
  void RunSlice(TimePoint now);
  void DeliverEvents(TimePoint now);

  VmSet& set_;
  bool is_running_ = false;
  bool is_queued_ = false;
  bool is_spec_updated_ = false;
  uint32_t handoff_timeout_count_ = 0;
  uint64_t timed_out_final_bytes_ = 0;
  Timer timer_;
  Domain domain_;
  GuestClock clock_;
  GuestSessions sessions_;
  v1::VmSpec spec_;
  std::function<void()> on_paused_;
  std::function<void()> on_fenced_;
  std::unique_ptr<Hypervisor> hypervisor_;
};

}  // namespace cutover
