#include "rpc/input_throttle.h"

#include <algorithm>
#include <cerrno>
#include <span>

#include "socket/socket_address.h"

namespace cutover {
namespace {

// gRPC keeps 11 KiB for a header of as little as 15 bytes, and four windows must fit
// beside the calls that were admitted since the last measurement.
constexpr uint64_t kAvailableBytesPerWindowByte = 16384;
// The first of them may fill the window, and each of the others then costs three system calls.
constexpr int kMaxResumedSocketCount = 8;
// Large requests that arrive together must fit gRPC's quota, which is at least 6 MiB.
constexpr uint64_t kMinLargeRequestCount = 2;
constexpr uint64_t kAvailableBytesPerLargeRequest = uint64_t{8} << 20;

// gRPC's epoll is edge-triggered, and Linux signals queued data whenever this option is set. 1 is
// its default, so a descriptor that has been closed and reused is unaffected.
void ResumeSocket(int socket) { SetSocketOption(socket, SOL_SOCKET, SO_RCVLOWAT, 1); }

uint64_t GetBufferBytes(const msghdr& message) {
  uint64_t size_bytes = 0;
  for (const iovec& buffer : std::span(message.msg_iov, message.msg_iovlen)) {
    size_bytes += buffer.iov_len;
  }
  return size_bytes;
}

// Calls `receive` while `message` has only the first `max_bytes` of its buffers, which must exist.
ssize_t ReceivePrefix(msghdr& message, uint64_t max_bytes, absl::FunctionRef<ssize_t()> receive) {
  size_t last_index = 0;
  for (; message.msg_iov[last_index].iov_len < max_bytes; ++last_index) {
    max_bytes -= message.msg_iov[last_index].iov_len;
  }
  const size_t buffer_count = std::exchange(message.msg_iovlen, last_index + 1);
  const size_t last_buffer_bytes = std::exchange(message.msg_iov[last_index].iov_len, max_bytes);
  const ssize_t size = receive();
  message.msg_iovlen = buffer_count;
  message.msg_iov[last_index].iov_len = last_buffer_bytes;
  return size;
}

}  // namespace

void InputThrottle::Stop() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
}

ssize_t InputThrottle::Receive(int socket, msghdr& message,
                               absl::FunctionRef<ssize_t(int flags)> receive) {
  const uint64_t buffer_bytes = GetBufferBytes(message);
  if (buffer_bytes == 0) return receive(0);
  if (const uint64_t max_bytes = ReserveBytes(socket, buffer_bytes); max_bytes > 0) {
    const ssize_t size = ReceivePrefix(message, max_bytes, [&] { return receive(0); });
    const int error_number = errno;
    EndRead(socket, max_bytes, std::max<ssize_t>(size, 0));
    errno = error_number;
    return size;
  }
  // An error or the end of the input is not held, since only data is reported again.
  const ssize_t size = ReceivePrefix(message, 1, [&] { return receive(MSG_PEEK); });
  if (size <= 0) return size;
  PauseSocket(socket);
  errno = EAGAIN;
  return -1;
}

void InputThrottle::EndRequest(int socket, uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  if (large_requests_.EndRequest(socket, size_bytes)) ResumeSocket(socket);
  AdmitLargeRequests();
}

bool InputThrottle::ResumeLargeRequests() {
  const std::lock_guard lock(mutex_);
  AdmitLargeRequests();
  return !is_stopped_ && large_requests_.HasWaitingSockets();
}

void InputThrottle::AdmitLargeRequests() {
  if (is_stopped_ || !large_requests_.HasWaitingSockets()) return;
  const uint64_t slot_count =
      std::max(account_.GetAvailableBytes(MemoryUse::kBuffer) / kAvailableBytesPerLargeRequest,
               kMinLargeRequestCount);
  for (const int socket : large_requests_.AdmitSockets(slot_count, SteadyClock().Now())) {
    ResumeSocket(socket);
  }
}

uint64_t InputThrottle::ReserveBytes(int socket, uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  if (!is_stopped_) {
    if (large_requests_.IsWaiting(socket)) return 0;
    const uint64_t window_bytes =
        std::max(account_.GetAvailableBytes(MemoryUse::kEssential) / kAvailableBytesPerWindowByte,
                 kMinWindowBytes);
    const uint64_t used_bytes = received_bytes_ - processed_bytes_ + reserved_bytes_;
    size_bytes = std::min(size_bytes, window_bytes - std::min(used_bytes, window_bytes));
  }
  reserved_bytes_ += size_bytes;
  return size_bytes;
}

void InputThrottle::EndRead(int socket, uint64_t reserved_bytes, uint64_t received_bytes) {
  const std::lock_guard lock(mutex_);
  reserved_bytes_ -= reserved_bytes;
  received_bytes_ += received_bytes;
  if (received_bytes == 0) return;
  last_read_offsets_[socket] = received_bytes_;
  large_requests_.OnReceived(socket, received_bytes, SteadyClock().Now());
  if (large_requests_.IsWaiting(socket)) AdmitLargeRequests();
}

void InputThrottle::PauseSocket(int socket) {
  const std::lock_guard lock(mutex_);
  if (!large_requests_.IsWaiting(socket))
    paused_sockets_.emplace(last_read_offsets_[socket], socket);
  ScheduleResumption();
}

void InputThrottle::ScheduleResumption() {
  if (is_stopped_ || std::exchange(is_resumption_scheduled_, true)) return;
  executor_([throttle = shared_from_this(), processed_bytes = received_bytes_] {
    throttle->ResumeSockets(processed_bytes);
  });
}

void InputThrottle::ResumeSockets(uint64_t processed_bytes) {
  const std::lock_guard lock(mutex_);
  is_resumption_scheduled_ = false;
  processed_bytes_ = processed_bytes;
  for (int count = 0; count < kMaxResumedSocketCount && !paused_sockets_.empty(); ++count) {
    ResumeSocket(paused_sockets_.begin()->second);
    paused_sockets_.erase(paused_sockets_.begin());
  }
  if (!paused_sockets_.empty()) ScheduleResumption();
}

}  // namespace cutover
