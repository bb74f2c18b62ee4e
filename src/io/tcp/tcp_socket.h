#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <optional>

#include "base/bytes.h"
#include "event_loop/event_loop.h"
#include "session/local_host.h"
#include "socket/segment_list.h"
#include "socket/splice_pipe.h"
#include "socket/tcp_loss_state.h"

namespace cutover {

// A non-blocking TCP socket that stalls while an injected fault drops its link. It belongs to the
// thread of its loop. Each transfer moves what it can without blocking, and removes that from its
// argument. The end of the stream is an error.
class TcpSocket {
 public:
  // No fault applies without `peer`. `on_ready` may destroy the socket.
  TcpSocket(EventLoop& loop, FileDescriptor socket, const LocalHost& local,
            std::optional<HostId> peer, const std::function<void()>& on_ready);

  absl::Status Receive(SegmentList& segments);
  // Appends up to `max_bytes`.
  absl::Status Receive(ByteQueue& buffer, size_t max_bytes);

  // With `has_more`, the kernel waits for the next bytes before it transmits a partial segment.
  absl::Status Send(ByteQueue& buffer, bool has_more = false);
  absl::Status Splice(SegmentList& segments, SplicePipe& pipe);

  // While corked, the socket transmits only full segments. An arriving ACK overrides `has_more`,
  // but not this.
  void SetCorked(bool is_corked);

  // Has the kernel space the segments. 0 removes the limit.
  void SetPacingRate(uint64_t bytes_per_second);

  // Marks the packets for switches, and gives them the lowest band of this host's own queue.
  void MarkAsBulk(uint32_t dscp);

  // Says when to run `on_ready`; it may also run spuriously.
  void SetInterest(bool wants_input, bool wants_output);
  // Input counts as ready once this many bytes have arrived, or the stream has ended.
  void SetInputThreshold(size_t size_bytes);
  // Runs `on_ready` in the next dispatch.
  void ScheduleCallback() { timer_.StartAfter(Duration::zero()); }

  TcpLossState GetLossState() const { return GetTcpLossState(socket_.Get()); }

  // The socket is unusable afterwards.
  FileDescriptor ReleaseDescriptor();

 private:
  LinkFault GetFault() const { return peer_.has_value() ? local_.GetFault(*peer_) : LinkFault{}; }
  void HandleReady();
  absl::StatusOr<size_t> ReceiveVectors(std::span<const iovec> vectors, size_t capacity);

  FileDescriptor socket_;
  const LocalHost& local_;
  std::optional<HostId> peer_;
  std::function<void()> on_ready_;
  FdWatch watch_;
  Timer timer_;
  // A read returned less than it asked for, so another is pointless until the next callback.
  bool is_drained_ = false;
  bool is_corked_ = false;
  size_t input_threshold_ = 1;
  uint64_t pacing_rate_ = 0;
};

}  // namespace cutover
