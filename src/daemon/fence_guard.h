#pragma once

#include <absl/status/status.h>

#include "etcd/blocking_directory.h"
#include "tls/credentials.h"

namespace cutover {

// Looks for a sign that the host's incarnation runs: a response on its API port or peer port, or a
// write to the directory. FailedPrecondition names the sign, and any other error means that the
// check could not be made. Blocks for a few seconds. `credentials` is null for plaintext.
absl::Status CheckHostIsSilent(const HostView& host, const BlockingDirectory& directory,
                               const CredentialStore* credentials);

// Blocks until the hosts have had the time to repair a directory that may just have been restored.
// An earlier fence would show the VMs that have left its host since the backup as lost.
void WaitForRecordRepair(EtcdClient& etcd);

// UNAVAILABLE if WaitForRecordRepair would block. Call it after a fence's last read, since only an
// answer from etcd reveals an outage that began during the wait.
absl::Status CheckNoRecentOutage(EtcdClient& etcd);

}  // namespace cutover
