#pragma once

#include "base/check.h"
#include "hypervisor/vcpu.h"
#include "vm/domain.h"
#include "vm/guest_clock.h"

namespace cutover {

// All that a program keeps outside its memory.
struct VcpuRecord {
  VcpuRegisters registers{};
  // On the host's clock.
  Duration::rep timer_deadline = kNever.time_since_epoch().count();

  TimePoint GetTimerDeadline() const { return TimePoint(Duration(timer_deadline)); }
};

// A program's view of its Domain, for the length of one slice.
class ProgramVcpu final : public Vcpu {
 public:
  ProgramVcpu(Domain& domain, VcpuRecord& record, GuestClock clock, TimePoint now)
      : domain_(domain), record_(record), clock_(clock), now_(now) {}

  VmId GetVmId() const override { return domain_.GetEndpoint().GetVmId(); }
  Epoch GetEpoch() const override { return domain_.GetEndpoint().GetEpoch(); }
  TimePoint GetTime() const override { return clock_.ToGuestTime(now_); }
  TimePoint GetHostTime() const override { return now_; }
  bool IsMigrating() const override { return domain_.GetMemory().HasDirtyLog(); }
  bool IsGated() const override { return !domain_.GetEndpoint().IsOpen(); }
  VcpuRegisters& GetRegisters() override { return record_.registers; }

  void SetTimer(TimePoint deadline) override {
    record_.timer_deadline = clock_.ToHostTime(deadline).time_since_epoch().count();
  }

  void Load(uint64_t address, MutableByteSpan output) const override {
    CUTOVER_CHECK(domain_.GetMemory().Contains(address, output.size()));
    domain_.GetMemory().Read(address, output);
  }

  const uint8_t* GetMemoryData() const override {
    return domain_.GetMemory().GetMemory()->GetData();
  }

  void Store(uint64_t address, ByteSpan bytes) override {
    CUTOVER_CHECK(domain_.GetMemory().Contains(address, bytes.size()));
    domain_.GetMemory().Store(address, bytes);
  }

  void Fill(uint64_t address, uint32_t length, uint64_t seed) override {
    CUTOVER_CHECK(domain_.GetMemory().Contains(address, length));
    CUTOVER_CHECK(IsWithinPage(address % kPageSize, length));
    domain_.GetMemory().Fill(address, length, seed);
  }

  bool IsThrottled() override { return domain_.GetMemory().IsThrottled(now_); }

  CallResult AllocatePort(VmId remote) override { return domain_.AllocatePort(remote); }
  CallResult SetMasked(PortNumber port, bool is_masked) override {
    return domain_.SetMasked(port, is_masked);
  }
  PortStatus GetPort(PortNumber port) const override { return domain_.GetPorts().GetStatus(port); }
  uint64_t TakePending(std::vector<PortNumber>& ports,
                       std::vector<uint32_t>* notify_counts) override {
    return domain_.GetPorts().TakePending(ports, notify_counts);
  }
  CallResult Grant(VmId remote, PageIndex page, bool is_writable) override {
    return domain_.Grant(remote, page, is_writable);
  }
  CallResult Revoke(GrantRef ref) override { return domain_.Revoke(ref); }
  CallResult Listen(uint32_t max_backlog_per_vm) override {
    return domain_.Listen(max_backlog_per_vm);
  }
  CallResult Accept(PortNumber listener) override { return domain_.Accept(listener); }
  std::vector<PortNumber> TakeChangedPorts() override { return domain_.GetPorts().TakeChanged(); }

  void PrefetchPort(PortNumber port) const override { domain_.PrefetchPort(port); }
  void PrefetchMapping(MappingHandle handle) const override { domain_.PrefetchMapping(handle); }
  MutableByteSpan ChooseWriteBuffer(MutableByteSpan buffer) override {
    if (buffer.size() < SendLog::kMinSharedPayloadBytes) return buffer;
    return SharedPayload::GetStagingBuffer().first(buffer.size());
  }

  CallResult Bind(VmId remote, PortNumber remote_port, Cookie cookie) override {
    return domain_.Bind(remote, remote_port, {cookie});
  }
  CallResult Rebind(PortNumber port, VmId remote, PortNumber remote_port, Cookie cookie) override {
    return domain_.Rebind(port, remote, remote_port, {cookie});
  }
  CallResult Close(PortNumber port, Cookie cookie) override {
    return domain_.Close(port, {cookie});
  }
  CallResult Notify(PortNumber port, Cookie cookie) override {
    return domain_.Notify(port, {cookie});
  }
  CallResult Map(VmId remote, GrantRef ref, Cookie cookie) override {
    return domain_.Map(remote, ref, {cookie});
  }
  CallResult Unmap(MappingHandle handle, Cookie cookie) override {
    return domain_.Unmap(handle, {cookie});
  }
  CallResult WriteGrant(MappingHandle handle, uint32_t offset, ByteSpan bytes,
                        Cookie cookie) override {
    return domain_.WriteGrant(handle, offset, bytes, {cookie});
  }
  CallResult ReadGrant(MappingHandle handle, uint32_t offset, uint32_t length,
                       Cookie cookie) override {
    return domain_.ReadGrant(handle, offset, length, {cookie});
  }

 private:
  Domain& domain_;
  VcpuRecord& record_;
  GuestClock clock_;
  TimePoint now_;
};

}  // namespace cutover
