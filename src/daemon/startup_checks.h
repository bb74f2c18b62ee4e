#pragma once

#include <absl/status/status.h>

#include "cutover/internal/records.pb.h"
#include "daemon/daemon_config.h"
#include "directory/store_client.h"

// Checks that a host's configuration can work. `record` is what the host registers. A failed check
// is InvalidArgument, and names the key and the cause.
namespace cutover {

// Compares the configuration with the machine and the certificate. Null `credentials` is plaintext.
absl::Status CheckLocalConfiguration(const DaemonConfig& config, const records::HostRecord& record,
                                     const CredentialStore* credentials);

// Compares the record with a sample of the running hosts that registered before it. Dispatches
// `loop` until the directory answers, and is Cancelled if the loop is stopped first.
absl::Status CheckFleetCompatibility(EventLoop& loop, StoreClient& client,
                                     const DaemonConfig& config, const records::HostRecord& record);

// True if a restore may have just erased the record of a namesake on another machine. A recent
// registration of another host rules that out, since that host has waited for the repairs or
// followed one that has. Dispatches `loop` like CheckFleetCompatibility.
absl::StatusOr<bool> MayHaveErasedNamesake(EventLoop& loop, StoreClient& client,
                                           const records::HostRecord& record);

}  // namespace cutover
