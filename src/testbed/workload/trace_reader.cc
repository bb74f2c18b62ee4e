#include "workload/trace_reader.h"

#include "base/bytes.h"
#include "base/check.h"

namespace cutover {
namespace {

// Unlike ByteReader::Read it allows padding, since the writer is of the same build.
template <typename Value>
bool ReadValue(ByteReader& reader, Value& value) {
  static_assert(std::is_trivially_copyable_v<Value>);
  ByteSpan bytes;
  if (!reader.ReadBytes(sizeof(Value), bytes)) return false;
  std::memcpy(&value, bytes.data(), sizeof(Value));
  return true;
}

}  // namespace

TraceHeader TraceReader::ReadTrace(ByteSpan trace, Epoch epoch, bool is_migrating) {
  ByteReader reader(trace);
  TraceHeader header;
  CUTOVER_CHECK(ReadValue(reader, header));
  if (header.execution.first_step != 0) AddSteps(header.execution, epoch, is_migrating);
  totals_.origin = std::max(totals_.origin, header.totals.origin);
  totals_.notification_count += header.totals.notification_count;
  totals_.write_count += header.totals.write_count;
  totals_.rebind_count += header.totals.rebind_count;
  totals_.warmup_operation_count += header.totals.warmup_operation_count;

  for (TraceRecord record; ReadValue(reader, record);) {
    if (const auto* traced = std::get_if<TracedCall>(&record)) {
      const AcknowledgedCall& call = traced->call;
      recorder_.RecordCalls(
          {call.sender, call.target, call.target_epoch, call.end_time, {&call.scheduled_time, 1}},
          traced->is_acknowledged_notify ? 1 : 0);
    } else if (const auto* interval = std::get_if<ChannelInterval>(&record)) {
      recorder_.RecordInterval(*interval);
    } else if (const auto* failure = std::get_if<TracedFailure>(&record)) {
      recorder_.RecordFailure(vm_, failure->remote, failure->code);
    } else {
      const auto violation = std::get<TracedViolation>(record);
      ByteSpan detail;
      CUTOVER_CHECK(reader.ReadBytes(violation.detail_length, detail));
      recorder_.RecordViolation(vm_, violation.kind, AsText(detail));
    }
  }
  return header;
}

void TraceReader::AddSteps(const Execution& steps, Epoch epoch, bool is_migrating) {
  if (execution_ == nullptr || execution_->epoch != epoch ||
      execution_->last_step + 1 != steps.first_step) {
    execution_ = &recorder_.StartExecution(vm_, epoch, steps.first_step);
  }
  // A native guest never runs gated.
  execution_->last_step = execution_->last_ungated_step = steps.last_step;
  execution_->scheduled_count = steps.scheduled_count;
  execution_->answered_request_count = steps.answered_request_count;
  if (!is_migrating) return;
  execution_->due_store_count += steps.due_store_count;
  execution_->done_store_count += steps.done_store_count;
}

}  // namespace cutover
