#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "drain/drain_snapshot.h"

// Finds the VMs that belong to each host of a drain (journal/drain-answers.md).
namespace cutover {

// What the directory holds of the incarnation of one host at the start of a drain.
struct DrainSource {
  // True if `vms` is complete, and has each VM's state.
  bool HasLedger() const;

  // 0 if it may be any before the present one.
  uint64_t incarnation = 0;
  bool is_fenced = false;
  // Null if the incarnation is of version 0.4.0, or has not confirmed the drain.
  const records::DrainManifest* manifest = nullptr;
  std::map<VmId, records::DrainManifest::VmState> vms;
  // Those that it had reported at the start, and that its manifest lacks. One that left after the
  // start, before the host had read the drain, is in `vms` once the snapshot holds its history.
  std::set<VmId> departed_vms;
};

// One for each member. `snapshot` holds the drain's hosts and manifests. The VM records and
// attempts that it holds add to the VMs of a host that has no manifest.
std::vector<DrainSource> DescribeSources(const DrainSnapshot& snapshot, uint64_t drain_id);

std::set<VmId> ListDrainVms(const DrainSnapshot& snapshot, uint64_t drain_id);

// True if the attempt was in progress at some time while its source was in the drain.
bool IsAttemptOf(const records::DrainRecord& drain, const v1::AttemptSummary& attempt);

}  // namespace cutover
