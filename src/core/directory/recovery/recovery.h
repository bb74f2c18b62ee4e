#pragma once

#include "directory/records/schema.h"
#include "directory/store/key_value_store.h"

// Which hosts a recovering directory waits for.
namespace cutover {

// Its record is from before version 0.6.0. Such a host never reports, so a recovery waits until it
// is upgraded or fenced.
inline bool HasUnsupportedVersion(const HostView& host) {
  return !host.record.has_reported_generation();
}

// The stored format gives a stub the incarnation before its own.
inline bool IsStoredAsPredecessor(const records::HostRecord& record) {
  return record.registration_id() == 0 && record.has_reported_generation();
}

inline bool IsAwaited(const HostView& host, const Generation& generation) {
  return !host.is_fenced && host.record.reported_generation() != generation.id;
}

// The fence is of an earlier generation, so it may be a backup's, and the host may have restarted
// since. A fence counts as its host's report.
inline bool HasUnconfirmedFence(const HostView& host, const Generation& generation) {
  return host.is_fenced && !generation.is_open &&
         host.record.reported_generation() != generation.id;
}

}  // namespace cutover
