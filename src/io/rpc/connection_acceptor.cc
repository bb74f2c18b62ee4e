#include "rpc/connection_acceptor.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "socket/socket_address.h"
#include "system/system_error.h"

namespace cutover {
namespace {

constexpr Duration kRetryDelay = 50ms;
constexpr Duration kEvictionPollInterval = 2ms;
constexpr Duration kLogInterval = 5s;
// gRPC closes a connection only after its write in progress, which a dead client never accepts.
constexpr int kUnacknowledgedDataTimeoutMs = 30'000;
// gRPC reads and decrypts all that a socket holds before it looks at its quota.
constexpr int kReceiveBufferBytes = 256 << 10;
// If peers have taken the reserved descriptors, API connections above kMinConnectionCount are
// evicted until kMinFreeDescriptorCount are free.
constexpr int kMinFreeDescriptorCount = 4;
constexpr size_t kMinConnectionCount = 8;

FileDescriptor DuplicateDescriptor(const FileDescriptor& descriptor) {
  return FileDescriptor(fcntl(descriptor.Get(), F_DUPFD_CLOEXEC, 0));
}

std::string DescribeAcceptError(int error_number) {
  return fmt::format(
      "{} (RLIMIT_NOFILE is {})",
      std::string(MakeSystemError("accept an API connection", error_number).message()),
      getdtablesize());
}

}  // namespace

ConnectionAcceptor::ConnectionAcceptor(FileDescriptor listener, MemoryAccount& memory,
                                       std::function<void(int)> on_accepted,
                                       std::function<void(ConnectionBudget::Task)> budget_executor)
    : listener_(std::move(listener)),
      spare_descriptor_(DuplicateDescriptor(listener_)),
      on_accepted_(std::move(on_accepted)),
      budget_(std::make_shared<ConnectionBudget>(memory, std::move(budget_executor))),
      watch_(thread_.GetLoop(), listener_.Get(), [this] { AcceptConnection(); }),
      resume_timer_(thread_.GetLoop().GetTimers(), [this] {
        watch_.SetEvents(EPOLLIN);
        AcceptConnection();
      }) {
  thread_.Start();
}

ConnectionAcceptor::~ConnectionAcceptor() {
  budget_->Stop();
  thread_.Stop();
  if (waiting_socket_ >= 0) close(waiting_socket_);
}

void ConnectionAcceptor::AcceptConnection() {
  if (waiting_socket_ < 0) {
    socklen_t size = SocketAddress::kCapacity;
    waiting_peer_ = {};
    const int socket =
        accept4(listener_.Get(), waiting_peer_.Get(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (socket < 0) {
      if (errno == EAGAIN || errno == ECONNABORTED) return;
      LogRefusal(DescribeAcceptError(errno));
      if (MustFreeDescriptors()) EvictConnection();
      return PauseAccepting(kRetryDelay);
    }
    waiting_socket_ = socket;
  }
  if (const absl::Status status = AdmitWaitingSocket(); !status.ok()) {
    LogRefusal(std::string(status.message()));
    if (EvictConnection()) return PauseAccepting(kEvictionPollInterval);
    close(std::exchange(waiting_socket_, -1));
    return;
  }
  const int socket = std::exchange(waiting_socket_, -1);
  SetSocketOption(socket, SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes);
  SetSocketOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  SetSocketOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedDataTimeoutMs);
  on_accepted_(socket);
}

absl::Status ConnectionAcceptor::AdmitWaitingSocket() {
  if (IsReservedDescriptor(waiting_socket_)) {
    const int lowest = fcntl(waiting_socket_, F_DUPFD_CLOEXEC, 0);
    if (lowest >= 0) close(std::exchange(waiting_socket_, lowest));
    if (IsReservedDescriptor(waiting_socket_)) {
      return absl::ResourceExhaustedError(DescribeAcceptError(EMFILE));
    }
  }
  if (MustFreeDescriptors()) return absl::ResourceExhaustedError(DescribeAcceptError(EMFILE));
  const absl::Status status = budget_->AdmitConnection(waiting_socket_, waiting_peer_);
  if (status.ok()) return status;
  return absl::ResourceExhaustedError("cannot accept an API connection: " +
                                      std::string(status.message()));
}

bool ConnectionAcceptor::EvictConnection() {
  spare_descriptor_ = FileDescriptor();
  const bool has_connection = budget_->EvictConnection();
  spare_descriptor_ = DuplicateDescriptor(listener_);
  return has_connection;
}

// The highest numbers are the last to be allocated, so the search is short unless few are free.
bool ConnectionAcceptor::MustFreeDescriptors() {
  int free_count = 0;
  for (int descriptor = getdtablesize() - 1; descriptor >= 0; --descriptor) {
    if (fcntl(descriptor, F_GETFD) < 0 && ++free_count == kMinFreeDescriptorCount) return false;
  }
  return budget_->CountOpenConnections() > kMinConnectionCount;
}

void ConnectionAcceptor::PauseAccepting(Duration delay) {
  watch_.SetEvents(0);
  resume_timer_.StartAfter(delay);
}

// Linux allocates the lowest free number, so every number below `descriptor` is in use.
bool ConnectionAcceptor::IsReservedDescriptor(int descriptor) {
  lowest_descriptor_ = std::min(lowest_descriptor_, descriptor);
  const int limit = getdtablesize();
  return descriptor >= limit - ((limit - lowest_descriptor_) / 4);
}

void ConnectionAcceptor::LogRefusal(const std::string& reason) {
  const TimePoint now = thread_.GetLoop().Now();
  if (now < next_log_time_) return;
  next_log_time_ = now + kLogInterval;
  spdlog::warn("{}", reason);
}

}  // namespace cutover
