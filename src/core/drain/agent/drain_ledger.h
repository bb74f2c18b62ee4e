#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "cutover/internal/drain_records.pb.h"
#include "drain/agent/local_vms.h"

namespace cutover {

// The VMs that one incarnation has held in each of its drains, and what became of each. Its
// manifests and its counts both come from here. It belongs to the host's thread.
class DrainLedger {
 public:
  explicit DrainLedger(HostRef self) : self_(std::move(self)) {}

  // Enters the new drains of `directive`, and forgets those that it lacks. Call Update next.
  void SetDrains(const records::HostDirective& directive);

  // A VM that is missing from `vms` stays remaining while `is_result_pending` is true for it, since
  // the result of its attempt arrives after it has left.
  void Update(const std::vector<LocalVm>& vms, const std::function<bool(VmId)>& is_result_pending);
  void RecordMove(VmId vm);
  // For each move that `migrate` has ordered. The host may have yet to read a drain that covers it.
  void RecordDeparture(VmId vm, int64_t unix_ms);
  void RecordFailedAttempt();

  bool HasRemainingVms() const;

  // Corrects the counts of `report.progress()`, and adds those of each drain.
  void FillReport(records::HostReport& report) const;

  // The manifests for the write of `report`: as many as fit, the unrecorded ones first. Unless
  // `is_complete`, a large one waits for several moves, since the VMs' own records show those.
  std::vector<records::DrainManifest> CollectManifests(const records::HostReport& report,
                                                       bool is_complete);
  // The write of the last collected manifests has applied.
  void MarkRecorded();
  // True if the directory has each drain's set of VMs.
  bool IsRecorded() const;

 private:
  using Manifest = records::DrainManifest;

  struct VmEntry {
    Manifest::VmState state = Manifest::INCOMING;
    uint64_t memory_bytes = 0;
    // The value of `last_sequence_` when the VM was last here.
    uint64_t last_sequence = 0;
  };

  struct Drain {
    // Counts the drains that the host has entered.
    uint64_t sequence = 0;
    uint32_t failed_attempt_count = 0;
    bool is_collected = false;
    bool is_recorded = false;
    // Of the last manifest that was collected.
    uint32_t collected_attempt_count = 0;
    uint64_t collected_change_count = 0;
  };

  v1::DrainProgress CountVms(const Drain& drain, v1::DrainProgress progress) const;
  bool IsManifestDue(const records::HostReport::Drain& reported) const;
  Manifest CreateManifest(const records::HostReport::Drain& reported) const;

  HostRef self_;
  std::map<uint64_t, Drain> drains_;
  std::map<VmId, VmEntry> vms_;
  std::deque<Manifest::Departure> departures_;
  uint64_t last_sequence_ = 0;
  // Counts the changes that a manifest must show at once, such as reservations and destructions.
  uint64_t change_count_ = 0;
};

}  // namespace cutover
