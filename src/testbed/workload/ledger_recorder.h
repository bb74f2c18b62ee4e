#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>

#include "workload/latency_recorder.h"
#include "workload/program_recorder.h"

namespace cutover {

// Appends to a host's ledger. Calls must be recorded in the order of their end times.
class LedgerRecorder final : public ProgramRecorder {
 public:
  LedgerRecorder(const Topology& topology, HostIndex host, Ledger& ledger, ViolationLog& violations)
      : topology_(topology),
        host_(host),
        ledger_(ledger),
        violations_(violations),
        latency_(topology, ledger) {}

  std::string GetVmName(VmIndex vm) const override { return topology_.GetVmName(vm); }
  Execution& StartExecution(VmIndex vm, Epoch epoch, uint64_t first_step) override;
  void RecordCall(const AcknowledgedCall& call, bool is_acknowledged_notify) override;
  void RecordInterval(const ChannelInterval& interval) override;
  void RecordFailure(VmIndex vm, VmIndex remote, ResultCode code) override;
  void RecordViolation(VmIndex vm, ViolationKind kind, std::string_view detail) override;

 private:
  const Topology& topology_;
  HostIndex host_;
  Ledger& ledger_;
  ViolationLog& violations_;
  LatencyRecorder latency_;
  absl::flat_hash_map<std::pair<VmIndex, VmIndex>, Failure*> failures_;
  const bool counts_by_sender_ = topology_.GetScenario().MayLoseVms();
  absl::flat_hash_map<std::pair<VmIndex, VmIndex>, NotifyCount*> notify_counts_;
  // The completions of one acknowledgment have the same sender and target.
  NotifyCount* last_notify_count_ = nullptr;
};

}  // namespace cutover
