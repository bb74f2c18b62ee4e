#pragma once

#include "directory/records/schema.h"
#include "directory/store/key_value_store.h"

// Which hosts a recovering directory waits for.
namespace cutover {

// Of version 0.5.0 or earlier, which neither claims nor reports.
inline bool IsLegacyHost(const HostView& host) { return !host.record.has_reported_generation(); }

// A stub is stored with the incarnation before its own. A host of version 0.5.0 or earlier then
// takes it for an unfenced predecessor's record and replaces it, which it does with no record of
// its own incarnation.
inline bool IsStoredAsPredecessor(const records::HostRecord& record) {
  return record.registration_id() == 0 && record.has_reported_generation();
}

inline bool IsAwaited(const HostView& host, const Generation& generation) {
  return !host.is_fenced && !IsLegacyHost(host) &&
         host.record.reported_generation() != generation.id;
}

// The fence is of an earlier generation, so it may be a backup's, and the host may have restarted
// since. A fence counts as its host's report.
inline bool HasUnconfirmedFence(const HostView& host, const Generation& generation) {
  return host.is_fenced && !generation.is_open && !IsLegacyHost(host) &&
         host.record.reported_generation() != generation.id;
}

}  // namespace cutover
