#pragma once

#include <absl/status/status.h>

#include "cutover/internal/records.pb.h"
#include "daemon/daemon_config.h"
#include "directory/store/store_client.h"

// Checks that a host's configuration can work. `record` is what the host registers. A failed check
// is InvalidArgument, and names the key and the cause.
namespace cutover {

// Compares the configuration with the machine.
absl::Status CheckLocalConfiguration(const DaemonConfig& config, const records::HostRecord& record);

// Compares the record with a sample of the running hosts that registered before it. Dispatches
// `loop` until the directory answers, and is Cancelled if the loop is stopped first.
absl::Status CheckFleetCompatibility(EventLoop& loop, StoreClient& client,
                                     const DaemonConfig& config, const records::HostRecord& record);

}  // namespace cutover
