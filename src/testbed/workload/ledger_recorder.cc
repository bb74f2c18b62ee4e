#include "workload/ledger_recorder.h"

#include <fmt/format.h>

namespace cutover {

Execution& LedgerRecorder::StartExecution(VmIndex vm, Epoch epoch, uint64_t first_step) {
  return ledger_.Append(Execution{
      .vm = vm, .host = host_, .epoch = epoch, .first_step = first_step, .last_step = first_step});
}

void LedgerRecorder::RecordCalls(const CallRun& calls, uint32_t notify_count) {
  if (notify_count > 0) {
    const VmIndex sender = counts_by_sender_ ? calls.sender : NotifyCount::kAnySender;
    NotifyCount*& record = notify_counts_[{sender, calls.target}];
    if (record == nullptr) record = &ledger_.Append(NotifyCount{sender, calls.target});
    record->count += notify_count;
  }
  latency_.RecordCalls(calls);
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
