#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/status.h>

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "workload/ledger_records.h"
#include "workload/topology.h"

namespace cutover {

// A record, and whether the incarnation that wrote it lived to close its ledger.
template <typename Record>
struct Sourced {
  Record record;
  bool did_host_survive = false;
};

// What the ledgers of a run hold, merged.
struct MergedRecords {
  // The sums; `origin` is the common one.
  HostTotals totals;
  std::vector<bool> is_ledger_missing;
  // Those that AddLedger refused.
  uint32_t unreadable_ledger_count = 0;
  std::vector<SurvivingVm> surviving_vms;
  std::vector<CheckedVm> checked_vms;
  std::vector<Sourced<Execution>> executions;
  std::vector<Sourced<PhaseEvent>> phase_events;
  std::vector<Sourced<VcpuEvent>> vcpu_events;
  std::vector<AttemptEnd> attempt_ends;
  std::vector<Violation> violations;
  std::vector<Failure> failures;
  std::vector<SlowOperations> slow_operations;
  std::vector<SlowOperations> slow_intervals;
  // By sender and target, as in `taken_notifications`.
  absl::flat_hash_map<std::pair<VmIndex, VmIndex>, uint64_t> acknowledged_notify_counts;
  std::vector<NotifyCount> taken_notifications;
  std::vector<BackendSlice> backend_slices;
  // These three are indexed by target. A channel may have a claim from each host that its initiator
  // ran on, and a window without operations has latency 0.
  std::vector<std::vector<ChannelClaim>> claims;
  std::vector<std::vector<LatencyPoint>> stall_points;
  std::vector<std::vector<uint32_t>> baseline_windows_us;
  std::map<LatencyClass, Histogram> histograms;
  std::map<VmIndex, Histogram> backend_baselines;
  std::map<uint32_t, Histogram> time_slices;
};

// Collects the evidence of one run. Once the fleet is quiescent:
//
//   1. each live host calls Workload::CloseLedger;
//   2. AddLedger takes the ledger of every incarnation, killed ones too;
//   3. each live host receives ExportClaims and runs a HostChecker;
//   4. AddFindings takes each VM's result, and BuildReport gives the report.
class RunRecord {
 public:
  // `topology` must outlive the record.
  explicit RunRecord(const Topology& topology);

  // Says that no fault of a host or a link between hosts began before `time`. Later ledgers then
  // keep single records only of the slow operations that a fault could excuse.
  void SetFirstFaultTime(TimePoint time) { first_fault_time_ = time; }

  absl::Status AddLedger(std::string_view exported);
  // Says that the ledger of one of the host's incarnations is gone, as after a power loss.
  void AddMissingLedger(HostIndex host);

  // What the peers of the host's VMs were told. No ledger may be added after the first call.
  std::string ExportClaims(HostIndex host);

  absl::Status AddFindings(std::string_view findings);

  // Once claims are exported. Whether the ledgers hold the result of each call that the VM made.
  bool HasEveryResult(VmIndex vm) const {
    return exemptions_.at(vm).is_lost == 0 && exemptions_.at(vm).has_missing_claims == 0;
  }

  const Topology& GetTopology() const { return topology_; }
  const MergedRecords& GetRecords() const { return records_; }

 private:
  void AddLatencyRecords(const LedgerReader& reader);
  void AddSlowOperations(const SlowOperations& group);
  void IndexVms();

  const Topology& topology_;
  MergedRecords records_;
  TimePoint first_fault_time_ = TimePoint::min();
  // Of the slow operations that ended before first_fault_time_.
  int64_t max_unexcusable_latency_ = 0;
  // Set by the first ExportClaims. Indexed by host and by VM.
  std::vector<std::vector<VmIndex>> host_vms_;
  std::vector<ExemptPeer> exemptions_;
};

}  // namespace cutover
