#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "session/transport_options.h"
#include "tls/tls_session.h"

namespace cutover {

// What all sessions of one transport share: the host's identity, options and TLS context.
// Thread-safe.
class LocalHost {
 public:
  LocalHost(HostRef self, const TransportOptions& options)
      : self_(std::move(self)), options_(options) {}

  const HostRef& GetSelf() const { return self_; }
  const TransportOptions& GetOptions() const { return options_; }
  LinkFault GetFault(HostId host) const { return GetLinkFault(options_.faults, host); }

  // Rebuilds the TLS context if the credentials were reloaded, so call it off the host loop.
  absl::Status RefreshCredentials();

  std::unique_ptr<TlsSession> CreateSession(TlsProtocol protocol, TlsSession::Side side);

  // Charges the host's account for a new session. A few of each side are admitted in any shortage,
  // so that the host can be drained.
  absl::Status AdmitSession(TlsSession::Side side);

  // Fails once the peer's certificate has expired, a reload has removed its CA, or the key is
  // exhausted. It takes no lock, since both the host loop and background threads call it.
  absl::Status CheckTrust(const TlsSession& session) const;

  // Logs a failure that a peer can cause, at a bounded rate.
  void LogFailure(std::string_view subject, const absl::Status& status);

 private:
  std::shared_ptr<const TlsContext> GetContext() const;

  const HostRef self_;
  const TransportOptions options_;

  mutable std::mutex mutex_;
  std::shared_ptr<const Credentials> credentials_;
  std::shared_ptr<const TlsContext> context_;
  // The current list is the last. A reload frees the others unless CheckTrust is reading one.
  std::list<std::vector<AuthorityId>> authority_lists_;
  mutable std::atomic<size_t> authority_reader_count_ = 0;
  std::atomic<const std::vector<AuthorityId>*> authorities_ = nullptr;
  // By side, since the account last accepted a charge.
  std::array<std::atomic<size_t>, 2> uncharged_session_counts_{};
  TimePoint log_window_end_;
  int logged_failure_count_ = 0;
};

}  // namespace cutover
