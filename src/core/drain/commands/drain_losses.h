#pragma once

#include <cstdint>
#include <vector>

#include "directory/records/vm_directory.h"
#include "drain/commands/drain_members.h"
#include "drain/commands/drain_operation.h"

// Finds what became of the VMs of a drain (journal/drain-answers.md).
namespace cutover {

class DrainLossCheck {
 public:
  // `status` is from DeriveDrainStatus. With `is_deferred`, the check of a drain that has not ended
  // covers only the hosts that may have died with VMs.
  DrainLossCheck(const v1::DrainStatus& status, bool is_deferred);

  // The reads to add to the snapshot that `status` was derived from.
  DrainQuery BuildQuery() const;

  // Sets the lost VMs of `status` and corrects its counts. Returns the VMs that are orphaned or
  // unknown. They may yet be lost, so the drain is not completed.
  std::vector<VmView> Apply(const DrainSnapshot& snapshot, int64_t now_unix_ms,
                            v1::DrainStatus& status) const;

 private:
  bool CoversAllHosts(const DrainSnapshot& snapshot) const;
  static bool MayHaveDiedWithVms(const DrainSource& source);
  bool NeedsScan(const DrainSnapshot& snapshot) const;
  SnapshotQuery QueryDepartures(const DrainSnapshot& snapshot) const;
  SnapshotQuery QueryVms(const DrainSnapshot& snapshot) const;
  SnapshotQuery QueryHistories(const DrainSnapshot& snapshot) const;
  std::vector<VmView> ListViews(const DrainSnapshot& snapshot) const;

  uint64_t drain_id_;
  bool has_ended_;
  bool is_complete_;
  // A complete check of a large, running drain first looks for a host that can have lost a VM.
  bool lists_hosts_;
};

// These copy the outcome of a check between a status and its drain's record.
records::DrainRecord::Result CreateDrainResult(const v1::DrainStatus& status);
void ApplyDrainResult(const records::DrainRecord::Result& result, v1::DrainStatus& status);

}  // namespace cutover
