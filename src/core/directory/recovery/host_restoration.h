#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "directory/records/schema.h"
#include "directory/store/store_client.h"

namespace cutover {

// Each restoration rewrites it, so a list of the hosts is complete while its revision is unchanged.
// The generation's key would do, but every host watches that.
inline constexpr std::string_view kHostRestorationKey = "/cutover/recovery/restoration";

// A record that a peer has restored from the host's reference alone.
inline bool IsStub(const records::HostRecord& record) { return record.registration_id() == 0; }

// How long a host of version 0.6.0 may withhold a record that replaces a backup's.
inline constexpr Duration kMaxSuccessorDelay = 15s;

// True while a host is about to replace `host` with the record of a later incarnation. The mark
// expires, since that host may die meanwhile.
bool HasPendingSuccessor(const HostView& host, const Attachment& attachment, TimePoint now);

// Takes the stored record, if any. Returns the one to write, or nullopt to keep it.
using HostRestorationPlan = std::function<std::optional<HostView>(const std::optional<HostView>&)>;

// Rewrites a host's record that a restore has erased or made stale, and sets an open directory back
// to recovering. Lowering the incarnation ends the generation. It leaves a record that this build
// cannot read. `done` never runs if the generation changes.
[[nodiscard]] RequestHandle RestoreHostRecord(StoreClient& client, const std::string& host_name,
                                              HostRestorationPlan plan, std::function<void()> done);

}  // namespace cutover
