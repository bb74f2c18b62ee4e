#include "tcp/tcp_socket.h"

#include <linux/pkt_sched.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <utility>

#include "socket/socket_address.h"
#include "system/system_error.h"

namespace cutover {
namespace {

constexpr Duration kFaultPollInterval = 5ms;

// Converts the result of a system call into a count of bytes.
absl::StatusOr<size_t> CheckTransfer(ssize_t result, std::string_view operation) {
  if (result >= 0) return result;
  if (errno == EAGAIN || errno == EINTR) return 0;
  return MakeSystemError(operation);
}

}  // namespace

TcpSocket::TcpSocket(EventLoop& loop, FileDescriptor socket, const LocalHost& local,
                     std::optional<HostId> peer, const std::function<void()>& on_ready)
    : socket_(std::move(socket)),
      local_(local),
      peer_(peer),
      on_ready_(on_ready),
      watch_(loop, socket_.Get(), [this] { HandleReady(); }),
      timer_(loop.GetTimers(), [this] { HandleReady(); }) {}

void TcpSocket::HandleReady() {
  is_drained_ = false;
  const std::function<void()> callback = on_ready_;
  callback();
}

absl::Status TcpSocket::Receive(SegmentList& segments) {
  const absl::StatusOr<size_t> size =
      ReceiveVectors(segments.GetVectors(), segments.GetRemainingBytes());
  if (size.ok()) segments.Consume(*size);
  return size.status();
}

absl::Status TcpSocket::Receive(ByteQueue& buffer, size_t max_bytes) {
  if (is_drained_) return absl::OkStatus();
  const iovec vector{buffer.Prepare(max_bytes).data(), max_bytes};
  const absl::StatusOr<size_t> size = ReceiveVectors({&vector, 1}, max_bytes);
  if (size.ok()) buffer.Commit(*size);
  return size.status();
}

absl::StatusOr<size_t> TcpSocket::ReceiveVectors(std::span<const iovec> vectors, size_t capacity) {
  if (capacity == 0 || is_drained_ || GetFault().drop_inbound) return 0;
  msghdr message{.msg_iov = const_cast<iovec*>(vectors.data()), .msg_iovlen = vectors.size()};
  const ssize_t result = recvmsg(socket_.Get(), &message, 0);
  if (result == 0) return absl::CancelledError("the peer closed the connection");
  is_drained_ = std::cmp_less(result, capacity);
  return CheckTransfer(result, "read from the connection");
}

absl::Status TcpSocket::Send(ByteQueue& buffer, bool has_more) {
  if (buffer.IsEmpty() || GetFault().drop_outbound) return absl::OkStatus();
  const absl::StatusOr<size_t> size =
      CheckTransfer(send(socket_.Get(), buffer.GetBytes().data(), buffer.GetSize(),
                         MSG_NOSIGNAL | (has_more ? MSG_MORE : 0)),
                    "write to the connection");
  if (size.ok()) buffer.Consume(*size);
  return size.status();
}

absl::Status TcpSocket::Splice(SegmentList& segments, SplicePipe& pipe) {
  while (!segments.IsEmpty() && !GetFault().drop_outbound) {
    const absl::StatusOr<size_t> size =
        CheckTransfer(pipe.Send(socket_.Get(), segments), "splice to the connection");
    if (!size.ok() || *size == 0) return size.status();
    segments.Consume(*size);
  }
  return absl::OkStatus();
}

void TcpSocket::SetCorked(bool is_corked) {
  if (std::exchange(is_corked_, is_corked) == is_corked) return;
  SetSocketOption(socket_.Get(), IPPROTO_TCP, TCP_CORK, is_corked ? 1 : 0);
}

void TcpSocket::SetPacingRate(uint64_t bytes_per_second) {
  if (std::exchange(pacing_rate_, bytes_per_second) == bytes_per_second) return;
  const uint64_t value = bytes_per_second == 0 ? UINT64_MAX : bytes_per_second;
  setsockopt(socket_.Get(), SOL_SOCKET, SO_MAX_PACING_RATE, &value, sizeof(value));
}

void TcpSocket::MarkAsBulk(uint32_t dscp) {
  const auto traffic_class = static_cast<int>(dscp << 2);
  // An IPv6 socket uses the first for IPv4 peers, and an IPv4 socket refuses the second.
  SetSocketOption(socket_.Get(), IPPROTO_IP, IP_TOS, traffic_class);
  SetSocketOption(socket_.Get(), IPPROTO_IPV6, IPV6_TCLASS, traffic_class);
  // IP_TOS overwrites the priority.
  SetSocketOption(socket_.Get(), SOL_SOCKET, SO_PRIORITY, TC_PRIO_BULK);
}

void TcpSocket::SetInterest(bool wants_input, bool wants_output) {
  const LinkFault fault = GetFault();
  uint32_t events = 0;
  if (wants_input && !fault.drop_inbound) events |= EPOLLIN;
  if (wants_output && !fault.drop_outbound) events |= EPOLLOUT;
  watch_.SetEvents(events);
  if ((wants_input && fault.drop_inbound) || (wants_output && fault.drop_outbound)) {
    if (!timer_.IsActive()) timer_.StartAfter(kFaultPollInterval);
  }
}

void TcpSocket::SetInputThreshold(size_t size_bytes) {
  if (std::exchange(input_threshold_, size_bytes) == size_bytes) return;
  SetSocketOption(socket_.Get(), SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(size_bytes));
}

FileDescriptor TcpSocket::ReleaseDescriptor() {
  watch_.SetEvents(0);
  return std::move(socket_);
}

}  // namespace cutover
