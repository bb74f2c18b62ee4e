#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "native_workload/sdk.h"
#include "workload/guest.h"
#include "workload/native_program.h"

namespace cutover {

// The workload's Vcpu inside a native guest. A process has one. Its clock is the host's, and it
// does not know its epoch or whether it migrates, which the host adds to its traces.
class SdkVcpu final : public Vcpu {
 public:
  explicit SdkVcpu(NativeProgramState& state);

  // Sleeps until a callback is due, or not at all if one is.
  void WaitForWork();
  void ReadClock() { now_ = TimePoint(Duration(cutover_get_host_time())); }

  // Each takes what is due. The completions' bytes are valid until the next call.
  std::span<const Completion> TakeCompletions();
  std::vector<Cookie> TakeSignals() { return std::exchange(signals_, {}); }
  bool TakeInterrupt() { return std::exchange(has_interrupt_, false); }
  bool TakeWritable() { return std::exchange(is_writable_, false); }
  bool TakeTimer();

  VmId GetVmId() const override { return {}; }
  Epoch GetEpoch() const override { return 1; }
  TimePoint GetTime() const override { return now_; }
  bool IsMigrating() const override { return true; }
  bool IsGated() const override { return false; }
  VcpuRegisters& GetRegisters() override { return state_.registers; }
  void SetTimer(TimePoint deadline) override { deadline_ = deadline; }

  void Load(uint64_t address, MutableByteSpan output) const override;
  const uint8_t* GetMemoryData() const override { return memory_; }
  void Store(uint64_t address, ByteSpan bytes) override;
  void Fill(uint64_t address, uint32_t length, uint64_t seed) override;
  void OrderStoresBeforeLoads() override { __sync_synchronize(); }
  bool IsThrottled() override;

  CallResult AllocatePort(VmId remote) override;
  CallResult SetMasked(PortNumber port, bool is_masked) override;
  // It has only `is_masked`. The daemon delivers a port's notifications before it closes the port.
  PortStatus GetPort(PortNumber port) const override;
  uint64_t TakePending(std::vector<PortNumber>& ports,
                       std::vector<uint32_t>* notify_counts) override;
  uint32_t TakeClosedNotifyCount() override { return std::exchange(closed_notify_count_, 0); }
  CallResult Grant(VmId remote, PageIndex page, bool is_writable) override;
  CallResult Revoke(GrantRef ref) override;

  // Only Bind and Map wait for the daemon. The others report a refusal in their completion.
  CallResult Bind(VmId remote, PortNumber remote_port, Cookie cookie) override;
  CallResult Rebind(PortNumber port, VmId remote, PortNumber remote_port, Cookie cookie) override;
  CallResult Close(PortNumber port, Cookie cookie) override;
  CallResult Notify(PortNumber port, Cookie cookie) override;
  CallResult Map(VmId remote, GrantRef ref, Cookie cookie) override;
  CallResult Unmap(MappingHandle handle, Cookie cookie) override;
  CallResult WriteGrant(MappingHandle handle, uint32_t offset, ByteSpan bytes,
                        Cookie cookie) override;
  CallResult ReadGrant(MappingHandle handle, uint32_t offset, uint32_t length,
                       Cookie cookie) override;

 private:
  struct PendingCall : cutover_request {
    Cookie cookie;
    std::unique_ptr<SharedRing> data;
    // In the list of ended calls.
    PendingCall* next = nullptr;
    bool is_in_list = false;
    bool is_silent = false;
  };
  static_assert(sizeof(PendingCall) + sizeof(size_t) <= kNativeCallBytes);

  struct Peer {
    uint32_t call_count : 31 = 0;
    uint32_t was_refused : 1 = 0;
    uint32_t epoch = 0;
  };

  Peer& GetPeer(const Cookie& cookie) {
    return peers_[Call::Decode(cookie).remote % peers_.size()];
  }
  // Calls `start` with the remote VM and the request.
  template <typename Function>
  CallResult StartCall(Cookie cookie, const Function& start);
  CallResult StartAllocation(abi_message message, Cookie cookie);
  void OnEvent(const abi_message& event, cutover_request* request);
  uint32_t TakeNotifyCount(PortNumber port);
  void AppendEndedCall(PendingCall& call);

  NativeProgramState& state_;
  uint8_t* memory_;
  TimePoint now_;
  TimePoint deadline_ = kNever;
  bool has_interrupt_ = false;
  bool is_writable_ = false;
  uint64_t notify_count_ = 0;
  // The shares of notify_count_, if the program counts by channel.
  std::vector<uint32_t> port_notify_counts_;
  uint32_t closed_notify_count_ = 0;
  bool is_binding_ = false;
  PortNumber masked_port_ = 0;
  std::optional<CallResult> allocation_;
  std::vector<Cookie> signals_;

  PendingCall* first_ended_call_ = nullptr;
  PendingCall* last_ended_call_ = nullptr;
  std::vector<std::unique_ptr<PendingCall>> delivered_calls_;
  std::vector<Completion> completions_;
  std::array<Peer, 8192> peers_{};
};

}  // namespace cutover
