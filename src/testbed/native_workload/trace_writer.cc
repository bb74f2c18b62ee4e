#include "native_workload/trace_writer.h"

#include <fmt/format.h>

#include <cstring>

#include "native_workload/sdk.h"

namespace cutover {
namespace {

// While traffic runs, one trace covers many wake-ups.
constexpr Duration kReportInterval = 2ms;

}  // namespace

std::string TraceWriter::GetVmName(VmIndex vm) const {
  return fmt::format("VM id {}", static_cast<uint64_t>(Topology::GetVmId(vm)));
}

Execution& TraceWriter::StartExecution(VmIndex /*vm*/, Epoch /*epoch*/, uint64_t first_step) {
  header_.execution.first_step = first_step;
  return header_.execution;
}

void TraceWriter::RecordCalls(const CallRun& calls, uint32_t notify_count) {
  for (size_t index = 0; index < calls.scheduled_times.size(); ++index) {
    AppendRecord(TracedCall{calls.GetCall(calls.scheduled_times[index]), index < notify_count});
  }
}

void TraceWriter::RecordFailure(VmIndex /*vm*/, VmIndex remote, ResultCode code) {
  AppendRecord(TracedFailure{remote, code});
}

void TraceWriter::RecordViolation(VmIndex /*vm*/, ViolationKind kind, std::string_view detail) {
  detail = detail.substr(0, sizeof(Violation::detail));
  AppendRecord(TracedViolation{kind, static_cast<uint32_t>(detail.size())}, detail);
}

void TraceWriter::ReportSteps(WorkloadStage stage, bool is_busy, TimePoint now) {
  Execution& steps = header_.execution;
  // The runner polls for stages and for quiescence.
  const bool is_urgent = stage != WorkloadStage::kRunning;
  if (steps.first_step == 0 || steps.first_step > steps.last_step ||
      (!is_urgent && now < next_report_time_))
    return;
  next_report_time_ = now + kReportInterval;
  header_.stage = stage;
  header_.is_busy = is_busy;
  SendTrace(header_, is_urgent);
  steps.first_step = steps.last_step + 1;
  steps.due_store_count = steps.done_store_count = 0;
  header_.totals = {.origin = header_.totals.origin};
}

void TraceWriter::AppendRecord(const TraceRecord& record, std::string_view text) {
  if (size_bytes_ + sizeof(record) + text.size() > buffer_.size()) {
    SendTrace({.stage = header_.stage, .is_busy = true}, /*is_urgent=*/false);
  }
  std::memcpy(&buffer_[size_bytes_], &record, sizeof(record));
  size_bytes_ += sizeof(record);
  size_bytes_ += text.copy(reinterpret_cast<char*>(buffer_.data() + size_bytes_), text.size());
}

void TraceWriter::SendTrace(const TraceHeader& header, bool is_urgent) {
  std::memcpy(buffer_.data(), &header, sizeof(header));
  cutover_submit_trace(buffer_.data(), size_bytes_, is_urgent);
  size_bytes_ = sizeof(header);
}

}  // namespace cutover
