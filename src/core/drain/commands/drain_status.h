#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <vector>

#include "drain/drain_snapshot.h"

// Derives the state of drains from the directives and reports of their hosts.
namespace cutover {

// `snapshot` holds the records and reports of the drain's hosts.
v1::DrainStatus DeriveDrainStatus(const DrainSnapshot& snapshot, const DrainEntry& drain,
                                  int64_t now_unix_ms, bool include_vms);

// True if the host has reported that it is safe to reboot since the drain was last started or
// joined.
bool IsDrained(const HostEntry& host, const records::DrainRecord::Member& member);
// The same, also if the host has not reported to the present generation of the directory. That
// stays true of the drain whatever a restore has erased, but the host may have VMs again.
bool WasDrained(const HostEntry& host, const records::DrainRecord::Member& member);
// True if it was drained or is recorded as fenced, so that the drain has no work left for it.
bool HasFinished(const HostEntry& host, const records::DrainRecord::Member& member);

// True if a host of a completed drain has yet to answer the command that last joined it.
bool IsResultUnconfirmed(const DrainSnapshot& snapshot, const DrainEntry& drain);
// True if one holds a VM again, which only a restore of the directory can cause.
bool IsResultOutdated(const DrainSnapshot& snapshot, const DrainEntry& drain);
// True if the drain has a recorded result that is neither.
bool HasValidResult(const DrainSnapshot& snapshot, const DrainEntry& drain);

// True if the host's estimate ends after its deadline.
bool WillMissDeadline(const v1::HostDrainStatus& host, int64_t now_unix_ms);

v1::DrainProgress SumProgress(const v1::DrainStatus& status);

// True if the host was taken out of the drain before it was drained, and has not confirmed that.
bool IsCancellationPending(const DrainSnapshot& snapshot,
                           const records::DrainRecord::Member& member);

// True if the drain is neither completed nor cancelled, by its recorded result or else its hosts.
bool IsActive(const DrainSnapshot& snapshot, const DrainEntry& drain, int64_t now_unix_ms);

// The drain `id`, or for 0 each active drain. NotFound if there is no such id.
absl::StatusOr<std::vector<uint64_t>> SelectDrains(const DrainSnapshot& snapshot, uint64_t id,
                                                   int64_t now_unix_ms);

// True if the drain is completed or cancelled, and so cannot be resumed.
bool IsFinal(v1::DrainState state);

}  // namespace cutover
