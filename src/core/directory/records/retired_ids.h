#pragma once

#include <absl/status/statusor.h>

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "directory/store/store_client.h"

// A destroyed VM's record is eventually replaced by its id in a packed set. The id itself must
// stay: clients choose ids, and a missing record may also mean that the directory was restored.
namespace cutover {

// The key of the shard that holds `vm` once it is retired.
std::string GetRetiredKey(VmId vm);

// `shard` is the entry at that key.
absl::StatusOr<bool> IsRetired(const std::optional<KeyValue>& shard, VmId vm);
// A put that changes nothing but the shard's revision.
StoreOperation RewriteShard(const std::optional<KeyValue>& shard, VmId vm);

// Retires the oldest destroyed VMs but the latest `keep_count`. Those that were lost first have a
// much higher limit. It parses every VM's record: keep
// it off the host loop. Passes may overlap; the one that loses a race leaves that shard to the
// next.
[[nodiscard]] RequestHandle RetireDestroyedVms(StoreClient& client, size_t keep_count,
                                               DirectoryStatusCallback done);

}  // namespace cutover
