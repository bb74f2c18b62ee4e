#include "session/local_host.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <string>

#include "tls/self_handshake.h"

namespace cutover {
namespace {

constexpr int kMaxLoggedFailuresPerSecond = 5;
// Its TLS state and buffers, and its link.
constexpr uint64_t kSessionBytes = uint64_t{96} << 10;
constexpr size_t kMaxUnchargedSessionCount = 24;

}  // namespace

absl::Status LocalHost::RefreshCredentials() {
  if (options_.credentials == nullptr) return absl::OkStatus();
  const std::shared_ptr<const Credentials> credentials = options_.credentials->Get();
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(credentials_, credentials) == credentials) return absl::OkStatus();
  }
  const Identity expected_identity{Role::kHost, self_.name};
  if (credentials->identity != expected_identity) {
    return absl::InvalidArgumentError(fmt::format("the certificate's identity is {}, expected {}",
                                                  FormatIdentityUri(credentials->identity),
                                                  FormatIdentityUri(expected_identity)));
  }
  absl::StatusOr<std::shared_ptr<const TlsContext>> context = TlsContext::Create(*credentials);
  if (!context.ok()) return context.status();
  absl::Status status = RunSelfHandshake(**context, TlsProtocol::kTls);
  if (options_.channel_protocol != ChannelProtocol::kTcp) {
    status.Update(RunSelfHandshake(**context, TlsProtocol::kDtls));
  }
  if (!status.ok() && GetContext() != nullptr) return status;
  LogFailure("a test handshake with the host's own certificate failed", status);
  const std::lock_guard lock(mutex_);
  context_.swap(*context);
  authorities_ = &authority_lists_.emplace_back(context_->GetAuthorities());
  // A reader that is not yet counted will load the new list.
  if (authority_reader_count_ == 0) {
    authority_lists_.erase(authority_lists_.begin(), std::prev(authority_lists_.end()));
  }
  return absl::OkStatus();
}

std::unique_ptr<TlsSession> LocalHost::CreateSession(TlsProtocol protocol, TlsSession::Side side) {
  LogFailure("reloaded credentials", RefreshCredentials());
  return std::make_unique<TlsSession>(GetContext().get(), protocol, side, options_.key_limits);
}

absl::Status LocalHost::AdmitSession(TlsSession::Side side) {
  absl::Status status = options_.memory->Charge(kSessionBytes, MemoryUse::kEssential);
  std::atomic<size_t>& uncharged_count = uncharged_session_counts_.at(static_cast<size_t>(side));
  uncharged_count = status.ok() ? 0 : uncharged_count + 1;
  return uncharged_count <= kMaxUnchargedSessionCount ? absl::OkStatus() : status;
}

absl::Status LocalHost::CheckTrust(const TlsSession& session) const {
  if (session.IsPlaintext()) return absl::OkStatus();
  const PeerCertificate& peer = *session.GetPeerCertificate();
  if (std::chrono::system_clock::now() >= peer.expiry) {
    return absl::UnauthenticatedError("the peer's certificate has expired");
  }
  if (session.IsKeyExhausted()) {
    return absl::ResourceExhaustedError("the session's key has reached its record limit");
  }
  ++authority_reader_count_;
  const bool is_trusted = std::ranges::count(*authorities_.load(), peer.authority) > 0;
  --authority_reader_count_;
  if (!is_trusted) {
    return absl::UnauthenticatedError("the CA of the peer's certificate is no longer trusted");
  }
  return absl::OkStatus();
}

void LocalHost::LogFailure(std::string_view subject, const absl::Status& status) {
  if (status.ok()) return;
  {
    const std::lock_guard lock(mutex_);
    const TimePoint now = std::chrono::steady_clock::now();
    if (now >= log_window_end_) {
      log_window_end_ = now + 1s;
      logged_failure_count_ = 0;
    }
    if (++logged_failure_count_ > kMaxLoggedFailuresPerSecond) return;
  }
  spdlog::warn("{}: {}", subject, std::string(status.message()));
}

std::shared_ptr<const TlsContext> LocalHost::GetContext() const {
  const std::lock_guard lock(mutex_);
  return context_;
}

}  // namespace cutover
