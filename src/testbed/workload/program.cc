#include "workload/program.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <utility>

#include "workload/backlog.h"
#include "workload/boot.h"
#include "workload/initiator.h"
#include "workload/probes.h"
#include "workload/ring_backend.h"
#include "workload/ring_frontend.h"
#include "workload/schedule.h"

namespace cutover {
namespace {

constexpr uint32_t kMaxRetryCallsPerTimer = 256;
constexpr uint32_t kMaxRetryCallsPerEnd = 32;

void RetryBacklog(Guest& guest) {
  GuestRegisters& registers = guest.registers;
  const uint32_t inbound_count = guest.layout.inbound.GetCount();
  for (uint32_t call_count = 0; registers.retry_count > 0 && call_count < kMaxRetryCallsPerTimer;
       ++call_count) {
    --registers.retry_count;
    const uint32_t end = DequeueEnd(guest);
    if (end < inbound_count) {
      RetryKick(guest, end);
    } else {
      RetryRingRead(guest, end - inbound_count);
      call_count += RetryOutbound(guest, end - inbound_count, kMaxRetryCallsPerEnd);
    }
  }
}

void RequestStage(Guest& guest, WorkloadStage stage, TimePoint time) {
  GuestRegisters& registers = guest.registers;
  if (stage == WorkloadStage::kStopped) {
    if (registers.stage != WorkloadStage::kRunning) {
      registers.stage = WorkloadStage::kStopped;
      return;
    }
    registers.stop_time = time.time_since_epoch().count() - registers.origin;
    guest.vcpu.SetTimer(guest.vcpu.GetTime());
    return;
  }
  if (registers.stage == WorkloadStage::kCreated) AllocateChannels(guest);
  if (stage == WorkloadStage::kConnected && registers.stage == WorkloadStage::kAllocated) {
    registers.is_connecting = 1;
    ContinueConnecting(guest);
  }
  if (stage == WorkloadStage::kRunning && registers.stage == WorkloadStage::kConnected) {
    StartSchedule(guest, time);
  }
}

// Joins consecutive calls into runs for the recorder.
class CallRunBuilder {
 public:
  explicit CallRunBuilder(const Guest& guest)
      : recorder_(guest.host.recorder),
        run_{.sender = guest.layout.vm, .end_time = guest.GetTime()} {}

  // At most kMaxCompletionsPerCall times.
  void AddCall(const Call& call, Epoch target_epoch, bool is_acknowledged_notify) {
    if (call.remote != run_.target || target_epoch != run_.target_epoch) {
      RecordRun();
      run_.target = call.remote;
      run_.target_epoch = target_epoch;
    }
    scheduled_times_.at(call_count_++) = call.scheduled_time;
    notify_count_ += is_acknowledged_notify ? 1 : 0;
  }

  void RecordRun() {
    if (call_count_ == 0) return;
    run_.scheduled_times = std::span(scheduled_times_).first(std::exchange(call_count_, 0));
    recorder_.RecordCalls(run_, std::exchange(notify_count_, 0));
  }

 private:
  ProgramRecorder& recorder_;
  CallRun run_;
  uint32_t call_count_ = 0;
  uint32_t notify_count_ = 0;
  std::array<int64_t, kMaxCompletionsPerCall> scheduled_times_;
};

void HandleCompletion(Guest& guest, const Completion& completion, CallRunBuilder& runs) {
  const Call call = Call::Decode(completion.cookie);
  const ResultCode code = completion.result.code;
  --guest.registers.outstanding_call_count;
  if (call.kind == CallKind::kConnect) {
    CompleteConnectCall(guest, call, completion.result);
    return;
  }
  const bool is_notify = call.kind == CallKind::kNotify || call.kind == CallKind::kStampedNotify ||
                         call.kind == CallKind::kKick;
  // A kick that crossed the initiator's close is refused, which is a right answer.
  if (code == ResultCode::kOk ||
      (call.kind == CallKind::kKick && code == ResultCode::kPortNotBound)) {
    runs.AddCall(call, completion.remote_epoch, is_notify && code == ResultCode::kOk);
  } else {
    guest.RecordFailure(call.remote, code);
  }
  if (call.kind == CallKind::kRingRead) {
    CompleteRingRead(guest, call, completion);
  } else if (call.kind <= CallKind::kRebind) {
    CompleteOperation(guest, call, completion.result);
  }
  if (call.kind == CallKind::kRebind && code == ResultCode::kOk) ServeRingAfterRebind(guest, call);
}

}  // namespace

void HandleTimer(Guest& guest) {
  GuestRegisters& registers = guest.registers;
  RetryBacklog(guest);
  int64_t deadline = kNoDeadline;
  if (registers.stage == WorkloadStage::kRunning) {
    const int64_t next_arrival = RunArrivals(guest);
    deadline = std::min(next_arrival, RunStores(guest));
    if (registers.stop_time != kNoDeadline && deadline == kNoDeadline) {
      registers.stage = WorkloadStage::kStopped;
      UnmaskProbe(guest);
    }
  }
  if (registers.retry_count > 0) {
    guest.vcpu.SetTimer(guest.vcpu.GetTime());
  } else if (deadline != kNoDeadline) {
    guest.SetTimer(deadline);
  }
}

const std::vector<PortNumber>& TakePendingPorts(Guest& guest) {
  std::vector<PortNumber>& ports = guest.host.pending_ports;
  std::vector<uint32_t>& counts = guest.host.notify_counts;
  counts.clear();
  guest.registers.taken_notify_count +=
      guest.vcpu.TakePending(ports, guest.host.counts_by_channel ? &counts : nullptr);
  const VmLayout& layout = guest.layout;
  for (size_t index = 0; index < counts.size(); ++index) {
    const PortNumber port = ports[index];
    if (port > layout.GetEndCount()) continue;
    const uint32_t end =
        port <= layout.inbound.GetCount()
            ? port - 1
            : guest.GetOutboundEnd(guest.Load<uint32_t>(layout.GetPortMapAddress(port)));
    guest.CountTakenNotifications(end, counts[index]);
  }
  return ports;
}

void HandleInterrupt(Guest& guest) {
  const std::vector<PortNumber>& ports = TakePendingPorts(guest);
  if (guest.registers.stage < WorkloadStage::kConnected) return;
  const VmLayout& layout = guest.layout;
  absl::InlinedVector<uint32_t, kMaxCompletionsPerCall> rings;
  for (const PortNumber port : ports) {
    if (port <= layout.inbound.GetCount()) {
      guest.Prefetch(layout.GetRingAddress(port - 1) + offsetof(SharedRing, header));
    } else if (port <= layout.GetEndCount()) {
      rings.push_back(guest.Load<uint32_t>(layout.GetPortMapAddress(port)));
    }
  }
  PrefetchRings(guest, rings);
  for (const PortNumber port : ports) {
    if (port <= layout.inbound.GetCount()) {
      ReadInboundChannel(guest, port - 1);
    } else if (port <= layout.GetEndCount()) {
      ServeRing(guest, guest.Load<uint32_t>(layout.GetPortMapAddress(port)));
    }
  }
}

void HandleCompletions(Guest& guest, std::span<const Completion> completions) {
  absl::InlinedVector<uint32_t, kMaxCompletionsPerCall> rings;
  for (const Completion& completion : completions) {
    const Call call = Call::Decode(completion.cookie);
    if (call.kind == CallKind::kRingRead) rings.push_back(call.channel);
    if (call.kind == CallKind::kWrite || call.kind == CallKind::kStampedNotify) {
      Prefetch(&guest.GetClaim(call.channel));
    }
  }
  PrefetchRings(guest, rings);
  CallRunBuilder runs(guest);
  for (const Completion& completion : completions) {
    const Call call = Call::Decode(completion.cookie);
    if (call.kind != CallKind::kNotify || !completion.result.IsOk()) {
      HandleCompletion(guest, completion, runs);
      continue;
    }
    // The most frequent case.
    --guest.registers.outstanding_call_count;
    ++guest.host.totals.notification_count;
    runs.AddCall(call, completion.remote_epoch, /*is_acknowledged_notify=*/true);
  }
  runs.RecordRun();
}

void HandleWritable(Guest& guest) {
  if (guest.registers.is_connecting != 0) {
    ContinueConnecting(guest);
  } else {
    RequestRetries(guest);
  }
}

void HandleSignal(Guest& guest, Cookie value) {
  const Signal signal = Signal::Decode(value);
  if (signal.kind == SignalKind::kRequestStage) {
    RequestStage(guest, static_cast<WorkloadStage>(signal.index),
                 TimePoint(Duration(signal.argument)));
  } else if (guest.registers.stage == WorkloadStage::kRunning) {
    RunProbe(guest, signal);
  }
}

}  // namespace cutover
