#include "workload/ledger_recorder.h"

#include <fmt/format.h>

namespace cutover {

Execution& LedgerRecorder::StartExecution(VmIndex vm, Epoch epoch, uint64_t first_step) {
  return ledger_.Append(Execution{
      .vm = vm, .host = host_, .epoch = epoch, .first_step = first_step, .last_step = first_step});
}

void LedgerRecorder::RecordCall(const AcknowledgedCall& call, bool is_acknowledged_notify) {
  if (is_acknowledged_notify) {
    const VmIndex sender = counts_by_sender_ ? call.sender : NotifyCount::kAnySender;
    if (last_notify_count_ == nullptr || last_notify_count_->target != call.target ||
        last_notify_count_->sender != sender) {
      NotifyCount*& record = notify_counts_[{sender, call.target}];
      if (record == nullptr) record = &ledger_.Append(NotifyCount{sender, call.target});
      last_notify_count_ = record;
    }
    ++last_notify_count_->count;
  }
  latency_.RecordCall(call);
}

void LedgerRecorder::RecordInterval(const ChannelInterval& interval) {
  latency_.RecordInterval(interval.latency_class, interval.start_time, interval.end_time);
  const int64_t duration = interval.end_time - interval.start_time;
  if (!interval.is_bounded || duration < kMinSlowInterval.count()) return;
  latency_.RecordSlowInterval(
      {interval.initiator, interval.target, 1, duration, interval.start_time, interval.end_time});
}

void LedgerRecorder::RecordFailure(VmIndex vm, VmIndex remote, ResultCode code) {
  Failure*& failure = failures_[{vm, remote}];
  if (failure == nullptr)
    failure = &ledger_.Append(Failure{vm, remote, 0, static_cast<uint32_t>(code)});
  ++failure->count;
}

void LedgerRecorder::RecordViolation(VmIndex vm, ViolationKind kind, std::string_view detail) {
  violations_.Add(kind, fmt::format("{}: {}", GetVmName(vm), detail));
}

}  // namespace cutover
