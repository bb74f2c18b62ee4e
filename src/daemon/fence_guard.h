#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <vector>

#include "directory/records/liveness_challenge.h"
#include "drain/host_probe.h"
#include "etcd/blocking_directory.h"
#include "tls/credentials.h"

namespace cutover {

// Looks for a sign that one incarnation runs: a response on its API port or peer port, a reply on
// the channel network to this host or another, or a write to the directory. It blocks.
class FenceGuard {
 public:
  // `probe` may be called on any thread. `credentials` is null for plaintext. All three references
  // must outlive the guard.
  FenceGuard(EtcdClient& etcd, const BlockingDirectory& directory, const ProbeFunction& probe,
             const CredentialStore* credentials)
      : etcd_(etcd), directory_(directory), probe_(probe), credentials_(credentials) {}

  // Returns the challenge that the fence's write must be conditional on. FailedPrecondition names
  // a sign of life, and any other error means that the check could not be made.
  absl::StatusOr<Challenge> CheckHostIsSilent(const HostView& host, const Generation& generation);

  // Unavailable if etcd has been down since the challenge, so that the host could not answer it.
  // Call it after the fence's last read, since only an answer from etcd
  // reveals an outage.
  absl::Status CheckNoOutage() const;

 private:
  using Verdict = ChallengeState::Verdict;

  absl::Status ProbeUntilTimeout(const HostView& host, const Challenge& challenge) const;
  absl::StatusOr<Verdict> ReadVerdict(const Challenge& challenge) const;

  EtcdClient& etcd_;
  const BlockingDirectory& directory_;
  const ProbeFunction& probe_;
  const CredentialStore* credentials_;
  TimePoint outage_end_;
};

}  // namespace cutover
