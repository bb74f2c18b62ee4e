#pragma once

#include <array>

#include "workload/native_program.h"

namespace cutover {

// Sends a native guest's records to whichever host runs it.
class TraceWriter final : public ProgramRecorder {
 public:
  std::string GetVmName(VmIndex vm) const override;
  Execution& StartExecution(VmIndex vm, Epoch epoch, uint64_t first_step) override;
  void RecordCalls(const CallRun& calls, uint32_t notify_count) override;
  void RecordInterval(const ChannelInterval& interval) override { AppendRecord(interval); }
  void RecordFailure(VmIndex vm, VmIndex remote, ResultCode code) override;
  void RecordViolation(VmIndex vm, ViolationKind kind, std::string_view detail) override;

  HostTotals& GetTotals() { return header_.totals; }
  // Call it between steps, before the guest sleeps.
  void ReportSteps(WorkloadStage stage, bool is_busy, TimePoint now);

 private:
  void AppendRecord(const TraceRecord& record, std::string_view text = {});
  void SendTrace(const TraceHeader& header, bool is_urgent);

  TraceHeader header_;
  TimePoint next_report_time_;
  size_t size_bytes_ = sizeof(TraceHeader);
  std::array<uint8_t, kPageSize> buffer_{};
};

}  // namespace cutover
