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
  void RecordCalls(const CallRun& calls, uint32_t notify_count) override;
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
};

}  // namespace cutover
