#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/prefetch.h"
#include "hypervisor/vcpu.h"
#include "workload/content.h"
#include "workload/program_recorder.h"

namespace cutover {

// What the programs of one host share. None of it is a VM's state.
struct ProgramContext {
  // A native guest's has only the seed, the traffic and the value of MayLoseVms.
  const Scenario& scenario;
  // How far the host's clock is ahead of the common one.
  const Duration clock_offset;
  HostTotals& totals;
  ProgramRecorder& recorder;
  std::vector<PortNumber> pending_ports;
  // Whether Backlog::taken_notify_count is kept. It dirties pages, so only a scenario that may lose
  // VMs pays for it (journal/notification-evidence.md).
  const bool counts_by_channel = scenario.MayLoseVms();
  std::vector<uint32_t> notify_counts;
};

// A host's records of one VM, and a copy of its constant layout.
struct Resident {
  Execution* execution = nullptr;
  // Copies of the execution's, so that a callback need not wait to read the ledger.
  uint64_t last_step = 0;
  Epoch epoch = 0;
  // Vcpu::GetMemoryData, which is the same throughout an execution.
  const uint8_t* memory_data = nullptr;
  VmLayout layout;
  // One for each outbound channel.
  std::span<ChannelClaim> claims;
};

enum class CallKind : uint8_t {
  kConnect,
  kNotify,
  kStampedNotify,
  kWrite,
  kRebind,
  // The first half of a close and bind, whose second half is a kRebind.
  kClose,
  kStampWrite,
  kRingRead,
  kRingWrite,
  // A target's notification of a ring request.
  kKick,
};

// What a cookie says of its call.
struct Call {
  CallKind kind{};
  // The inbound index for kKick, and otherwise the outbound index.
  uint32_t channel = 0;
  // The channel's count of writes, stamps or rebinds, this one included.
  uint32_t number = 0;
  VmIndex remote = 0;
  // In nanoseconds since the traffic started. A cookie rounds it down to 256 ns.
  int64_t scheduled_time = 0;

  Cookie Encode() const {
    return {(static_cast<uint64_t>(scheduled_time) >> 8 << 22) | remote,
            (uint64_t{number} << 32) | (channel << 8) | static_cast<uint8_t>(kind)};
  }

  static Call Decode(const Cookie& cookie) {
    return {static_cast<CallKind>(cookie[1] & 0xff), static_cast<uint32_t>(cookie[1]) >> 8,
            static_cast<uint32_t>(cookie[1] >> 32), static_cast<VmIndex>(cookie[0] % kMaxVmCount),
            static_cast<int64_t>(cookie[0] >> 22 << 8)};
  }
};

// One VM during one callback of its program. The constructor reads the registers, and the
// destructor writes them back.
class Guest {
 public:
  Guest(Vcpu& entered_vcpu, ProgramContext& context, Resident& resident);
  Guest(const Guest&) = delete;
  Guest& operator=(const Guest&) = delete;
  ~Guest();

  // In nanoseconds since the traffic started. It is not negative, even if this host's estimate of
  // the common clock is behind.
  int64_t GetTime() const { return std::max<int64_t>(clock_time_ - registers.origin, 0); }
  void SetTimer(int64_t time) {
    vcpu.SetTimer(vcpu.GetTime() + Duration(registers.origin + time - clock_time_));
  }

  template <typename Record>
  Record Load(uint64_t address) const {
    Record record;
    if (memory_data_ != nullptr) {
      CUTOVER_CHECK(address + sizeof(Record) <= uint64_t{layout.page_count} * kPageSize);
      std::memcpy(&record, memory_data_ + address, sizeof(Record));
    } else {
      vcpu.Load(address, ViewMutableBytes(record));
    }
    return record;
  }

  void Prefetch(uint64_t address) const {
    if (memory_data_ != nullptr) cutover::Prefetch(memory_data_ + address);
  }

  // Every store to the tables goes through here. `before` is what the address holds.
  template <typename Record>
  void UpdateTable(uint64_t address, const Record& before, const Record& after) {
    registers.table_checksum +=
        GetChecksum(address, ViewBytes(after)) - GetChecksum(address, ViewBytes(before));
    vcpu.Store(address, ViewBytes(after));
  }

  // Loads a record of the tables, passes it to `modify`, and stores it if it changed.
  template <typename Record, typename Function>
  void ModifyTable(uint64_t address, const Function& modify) {
    const auto before = Load<Record>(address);
    Record after = before;
    modify(after);
    if (!HaveSameBytes(before, after)) UpdateTable(address, before, after);
  }

  template <typename Function>
  void ModifyProgress(uint32_t outbound_index, const Function& modify) {
    ModifyTable<ChannelProgress>(layout.GetProgressAddress(outbound_index), modify);
  }

  template <typename Function>
  void ModifyBacklog(uint32_t end, const Function& modify) {
    ModifyTable<Backlog>(layout.GetBacklogAddress(end), modify);
  }

  InboundChannel LoadInbound(uint32_t index) const {
    return Load<InboundChannel>(VmLayout::GetInboundAddress(index));
  }

  OutboundChannel LoadOutbound(uint32_t index) const {
    return Load<OutboundChannel>(layout.GetOutboundAddress(index));
  }

  Backlog LoadBacklog(uint32_t end) const { return Load<Backlog>(layout.GetBacklogAddress(end)); }
  uint32_t GetOutboundEnd(uint32_t index) const { return layout.inbound.GetCount() + index; }

  uint64_t GetChannelSeed(const OutboundChannel& channel) const {
    return cutover::GetChannelSeed(host.scenario.seed, channel.target, channel.remote_port);
  }

  ChannelClaim& GetClaim(uint32_t outbound_index) const { return resident_.claims[outbound_index]; }
  Execution& GetExecution() const { return *resident_.execution; }

  void CountTakenNotifications(uint32_t end, uint64_t count) {
    if (!host.counts_by_channel || count == 0) return;
    ModifyBacklog(end, [count](Backlog& backlog) {
      backlog.taken_notify_count =
          std::min<uint64_t>(backlog.taken_notify_count + count, UINT32_MAX);
    });
  }

  // Counts one operation of the report's `scheduled`.
  void CountScheduled(int64_t scheduled_time);

  // Accounts for the immediate result of a call to `remote`, and returns its code.
  ResultCode CountCall(VmIndex remote, CallResult result) {
    if (result.IsOk()) {
      ++registers.outstanding_call_count;
    } else if (result.code != ResultCode::kWouldBlock) {
      RecordFailure(remote, result.code);
    }
    return result.code;
  }

  void RecordFailure(VmIndex remote, ResultCode code) const {
    host.recorder.RecordFailure(layout.vm, remote, code);
  }

  void RecordViolation(ViolationKind kind, std::string_view detail) const {
    host.recorder.RecordViolation(layout.vm, kind, detail);
  }

  bool IsBusy() const { return registers.outstanding_call_count > 0 || registers.queue_length > 0; }

  Vcpu& vcpu;
  ProgramContext& host;
  const VmLayout& layout;
  GuestRegisters registers;

 private:
  Resident& resident_;
  const int64_t clock_time_;
  const uint8_t* memory_data_ = nullptr;
};

}  // namespace cutover
