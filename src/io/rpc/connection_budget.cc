#include "rpc/connection_budget.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/guest_api_limits.h"
#include "base/units.h"
#include "rpc/borrowed_socket.h"
#include "rpc/method.h"

namespace cutover {
namespace {

// Its TLS and HTTP/2 state, its buffers, and the input that it has not yet been charged for.
constexpr uint64_t kConnectionBytes = 256 * kKiB;
// The part of that which it takes before its first call.
constexpr uint64_t kHandshakeBytes = 128 * kKiB;
// A host takes the first count without a charge, and the second even if it cannot allocate more.
constexpr size_t kGuaranteedConnectionCount = 32;
constexpr size_t kMinConnectionCount = 4;
constexpr size_t kMaxEssentialConnectionCount = 128;
// Enough for a handshake and a call. It also bounds the handshakes that evictions cause.
constexpr Duration kMinConnectionLifetime = 1s;
// A stream's unconfirmed calls fit, and the quota keeps up with this rate.
constexpr uint64_t kEssentialInputBytes = 3 * kMiB;
constexpr Duration kEssentialInputInterval = 100ms;
// One request of the largest size, with its HTTP/2 and TLS framing.
constexpr uint64_t kMaxFramedRequestBytes = kMaxRequestBytes + (256 * kKiB);
// Any host can receive one guest call of the largest size.
constexpr uint64_t kGuaranteedInputBytes = kMaxGuestDataBytes + (256 * kKiB);
// What may be in flight for calls that have ended, or that gRPC has yet to parse.
constexpr uint64_t kMaxUnattributedBytes = 8 * kMiB;

// Gives gRPC's URI and SocketAddress::ToString the same form: no brackets, zone or IPv4 mapping.
std::string NormalizeAddress(const std::string& text) {
  std::string address = absl::StrReplaceAll(
      text, {{"ipv4:", ""}, {"ipv6:", ""}, {"%5B", ""}, {"%5D", ""}, {"[", ""}, {"]", ""}});
  if (const size_t zone = address.find('%'); zone != std::string::npos) {
    address.erase(zone, address.rfind(':') - zone);
  }
  constexpr std::string_view kMappedPrefix = "::ffff:";
  return address.starts_with(kMappedPrefix) ? address.substr(kMappedPrefix.size()) : address;
}

// An operator's commands do not share a name with the guest clients that use its certificate.
std::string GetClientName(const CallInfo& info) {
  const bool is_guest_call = info.access == Access::kActAsGuest || info.access == Access::kLocateVm;
  return (is_guest_call ? "guest calls of " : "commands of ") +
         (info.client.has_value() ? FormatIdentityUri(*info.client) : "");
}

}  // namespace

struct ConnectionBudget::Connection {
  explicit Connection(int descriptor) : socket(descriptor), descriptor(descriptor) {}

  uint64_t GetMaxRequestBytes() const { return refusals.size() * kMaxFramedRequestBytes; }
  bool HasOversizedRequest() const {
    return incomplete_bytes > GetMaxRequestBytes() + kMaxUnattributedBytes;
  }
  void OnCallEvent() {
    ++event_count;
    incomplete_bytes = std::min(incomplete_bytes, GetMaxRequestBytes());
  }

  BorrowedSocket socket;
  // Its key in the InputThrottle.
  int descriptor;
  TimePoint accept_time = SteadyClock().Now();
  TimePoint last_use_time = accept_time;
  // That of its last call, and empty before the first.
  std::string client_name;
  // One for each call in progress.
  std::list<Refusal> refusals;
  // Those of the calls that may send more: streams, and the others until their request is complete.
  size_t sender_count = 0;
  // True if there have been two senders at once since `sender_count` was 0.
  bool has_overlapping_senders = false;
  // Counts the starts and ends of its calls, and their requests.
  uint64_t event_count = 0;
  // What it has received since its last complete request.
  uint64_t incomplete_bytes = 0;
  bool is_refusal_queued = false;
};

ConnectionBudget::CallRecord::CallRecord(std::shared_ptr<ConnectionBudget> budget,
                                         const std::string& peer_uri, const CallInfo& info,
                                         Refusal refuse_request)
    : budget_(std::move(budget)) {
  const std::string address = NormalizeAddress(peer_uri);
  const std::lock_guard lock(budget_->mutex_);
  const auto found = budget_->connections_.find(address);
  if (found == budget_->connections_.end()) return;
  connection_ = found->second;
  if (connection_->client_name.empty()) --budget_->unused_connection_count_;
  connection_->client_name = GetClientName(info);
  refusal_ = connection_->refusals.insert(connection_->refusals.end(), std::move(refuse_request));
  connection_->has_overlapping_senders = ++connection_->sender_count > 1;
  connection_->OnCallEvent();
}

ConnectionBudget::CallRecord::~CallRecord() {
  if (connection_ == nullptr) return;
  const std::lock_guard lock(budget_->mutex_);
  connection_->refusals.erase(refusal_);
  if (is_sender_) --connection_->sender_count;
  if (has_streamed_request_ || connection_->sender_count == 0) {
    budget_->throttle_->ForgetRequests(connection_->descriptor);
  }
  connection_->OnCallEvent();
}

void ConnectionBudget::CallRecord::OnRequestReceived(bool is_streaming, uint64_t size_bytes) {
  if (connection_ == nullptr) return;
  has_streamed_request_ = is_streaming;
  budget_->throttle_->EndRequest(connection_->descriptor, size_bytes);
  const std::lock_guard lock(budget_->mutex_);
  if (!is_streaming && std::exchange(is_sender_, false)) --connection_->sender_count;
  connection_->incomplete_bytes = 0;
  connection_->OnCallEvent();
  connection_->last_use_time = SteadyClock().Now();
}

void ConnectionBudget::CallRecord::OnRefused() {
  if (connection_ != nullptr && connection_->socket.IsSendBufferFull() &&
      !budget_->account_.Charge(kCallBytes, MemoryUse::kState).ok()) {
    connection_->socket.Reset();
  }
}

void ConnectionBudget::Stop() {
  throttle_->Stop();
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
}

absl::Status ConnectionBudget::AdmitConnection(int socket, const SocketAddress& peer) {
  const std::string address = NormalizeAddress(peer.ToString());
  const std::lock_guard lock(mutex_);
  if (connections_.size() >= next_removal_count_) RemoveClosedConnections();
  if (absl::Status status = ChargeConnection(MemoryUse::kState); !status.ok()) {
    RemoveClosedConnections();
    const bool is_replacement =
        evicted_connection_ != nullptr && !evicted_connection_->socket.IsOpen();
    if (connections_.size() >= kMaxEssentialConnectionCount && !is_replacement) return status;
    if (connections_.size() >= kGuaranteedConnectionCount) {
      CUTOVER_RETURN_IF_ERROR(ChargeConnection(MemoryUse::kEssential));
    }
    if (connections_.size() >= kMinConnectionCount &&
        !account_.CanAllocate((unused_connection_count_ + 1) * kHandshakeBytes)) {
      return status;
    }
  }
  evicted_connection_.reset();
  const auto connection = std::make_shared<Connection>(socket);
  const std::shared_ptr<Connection> previous = std::exchange(connections_[address], connection);
  if (previous == nullptr || !previous->client_name.empty()) ++unused_connection_count_;
  throttle_->ForgetRequests(socket);
  connection->socket.WatchInput(throttle_,
                                [budget = shared_from_this(), connection](uint64_t size_bytes) {
                                  return budget->OnInput(connection, size_bytes);
                                });
  return absl::OkStatus();
}

// The account forgets a charge at its next measurement, which a handshake may outlast.
absl::Status ConnectionBudget::ChargeConnection(MemoryUse use) {
  const uint64_t required_bytes = (unused_connection_count_ + 1) * kConnectionBytes;
  const bool has_room = account_.GetAvailableBytes(use) >= required_bytes;
  return account_.Charge(has_room ? kConnectionBytes : required_bytes, use);
}

void ConnectionBudget::RemoveClosedConnections() {
  absl::erase_if(connections_, [this](const auto& entry) {
    if (entry.second->socket.IsOpen()) return false;
    if (entry.second->client_name.empty()) --unused_connection_count_;
    return true;
  });
  next_removal_count_ = (2 * connections_.size()) + kGuaranteedConnectionCount;
}

size_t ConnectionBudget::CountOpenConnections() {
  const std::lock_guard lock(mutex_);
  RemoveClosedConnections();
  return connections_.size();
}

bool ConnectionBudget::EvictConnection() {
  const std::lock_guard lock(mutex_);
  const TimePoint now = SteadyClock().Now();
  if (evicted_connection_ != nullptr && evicted_connection_->socket.IsOpen() &&
      now < next_eviction_time_) {
    return true;
  }
  RemoveClosedConnections();
  if (connections_.empty()) return false;
  absl::flat_hash_map<std::string_view, size_t> counts_by_client;
  size_t max_count = 0;
  for (const auto& [address, connection] : connections_) {
    max_count = std::max(max_count, ++counts_by_client[connection->client_name]);
  }
  std::shared_ptr<Connection> oldest;
  for (const auto& [address, connection] : connections_) {
    if (counts_by_client[connection->client_name] == max_count &&
        now >= connection->accept_time + kMinConnectionLifetime &&
        (oldest == nullptr || connection->last_use_time < oldest->last_use_time)) {
      oldest = connection;
    }
  }
  if (oldest == nullptr) return true;
  oldest->socket.Reset();
  // Should gRPC be slow to close it, the next eviction takes another.
  oldest->last_use_time = now;
  evicted_connection_ = std::move(oldest);
  next_eviction_time_ = now + kMinConnectionLifetime;
  return true;
}

bool ConnectionBudget::OnInput(const std::shared_ptr<Connection>& connection, uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return true;
  connection->incomplete_bytes += size_bytes;
  if (connection->HasOversizedRequest() && !std::exchange(connection->is_refusal_queued, true)) {
    executor_([budget = shared_from_this(), connection, event_count = connection->event_count] {
      budget->RefuseOversizedRequests(*connection, event_count);
    });
  }
  if (ChargeInput(*connection, size_bytes)) return true;
  connection->incomplete_bytes = 0;
  return false;
}

// An event since `event_count` may explain the excess, and later input has not been waited for.
void ConnectionBudget::RefuseOversizedRequests(Connection& connection, uint64_t event_count) {
  std::vector<Refusal> refusals;
  bool is_sole_sender = false;
  {
    const std::lock_guard lock(mutex_);
    connection.is_refusal_queued = false;
    if (connection.event_count != event_count) return;
    is_sole_sender = !connection.has_overlapping_senders;
    connection.incomplete_bytes = 0;
    refusals.assign(connection.refusals.begin(), connection.refusals.end());
  }
  for (const Refusal& refuse_request : refusals) refuse_request(is_sole_sender);
}

bool ConnectionBudget::ChargeInput(const Connection& connection, uint64_t size_bytes) {
  if (account_.Charge(size_bytes, MemoryUse::kState).ok()) return true;
  // The connection is next checked after as much input again.
  if (!account_.CanAllocate(2 * size_bytes)) return false;
  const bool is_small = connection.incomplete_bytes <= 2 * kMaxUnreportedBytes;
  if (!is_small && !MayReceiveWithin(connection, kMaxFramedRequestBytes)) return false;
  if (const TimePoint now = SteadyClock().Now(); now >= interval_end_) {
    interval_end_ = now + kEssentialInputInterval;
    essential_bytes_ = 0;
  }
  essential_bytes_ += size_bytes;
  return essential_bytes_ <= kEssentialInputBytes &&
         (account_.Charge(size_bytes, MemoryUse::kEssential).ok() ||
          MayReceiveWithin(connection, kGuaranteedInputBytes));
}

// All incomplete requests go on within `limit_bytes`. Beyond that, only the connection that has
// received most does, so that one of them completes.
bool ConnectionBudget::MayReceiveWithin(const Connection& connection, uint64_t limit_bytes) const {
  uint64_t total_bytes = 0;
  uint64_t max_bytes = 0;
  for (const auto& [address, other] : connections_) {
    total_bytes += other->incomplete_bytes;
    max_bytes = std::max(max_bytes, other->incomplete_bytes);
  }
  return (connection.incomplete_bytes == max_bytes ? max_bytes : total_bytes) <= limit_bytes;
}

}  // namespace cutover
