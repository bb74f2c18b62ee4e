#pragma once

#include <absl/status/status.h>

#include <functional>

#include "session/handshake.h"
#include "system/contention_monitor.h"
#include "tcp/tcp_socket.h"

namespace cutover {

// A TCP connection whose handshake is complete, on its way to the thread that will use it.
struct EstablishedStream {
  Session session;
  FileDescriptor socket;
  // Bytes that were received after the handshake, and its own bytes that are not yet sent.
  ByteQueue input;
  ByteQueue output;
};

// An authenticated byte stream to a host. It belongs to the thread of its loop, and no call blocks.
// After any error it must be destroyed.
class SecureStream {
 public:
  // `on_ready` first runs in the next dispatch. It must end with a call of Wait, or destroy the
  // stream.
  SecureStream(EventLoop& loop, EstablishedStream established, const LocalHost& local,
               const std::function<void()>& on_ready);

  const Session& GetSession() const { return session_; }
  TcpLossState GetLossState() const { return socket_.GetLossState(); }
  size_t GetUnsentBytes() const { return output_.GetSize(); }

  // Fills a prefix of `segments` and removes it.
  absl::Status Read(SegmentList& segments);
  // The same for guest memory, which nothing reads soon.
  absl::Status ReadPages(SegmentList& pages);
  // Appends up to `max_bytes`.
  absl::Status Read(ByteQueue& buffer, size_t max_bytes);

  // Copies 1 to kMaxRecordBytes bytes, which Flush or WritePages then sends.
  absl::Status Write(ByteSpan bytes);
  absl::Status Flush() { return socket_.Send(output_); }

  // Sends a prefix of `pages` and removes it. They may change meanwhile. Unless `pipe` is null, the
  // kernel may refer to them until the peer has received them.
  absl::Status WritePages(SegmentList& pages, SplicePipe* pipe);

  // Runs `on_ready` when there is input, if it is wanted, or when unsent bytes can move.
  void Wait(bool wants_input, bool has_unsent_pages = false);
  // Says that `size_bytes` are on their way, so that fewer need not count as input.
  void ExpectInput(size_t size_bytes);
  void ScheduleCallback() { socket_.ScheduleCallback(); }

  // Frees the buffers that are empty.
  void ReleaseBuffers();

  void MarkAsBulk(uint32_t dscp) { socket_.MarkAsBulk(dscp); }
  void SetPacingRate(uint64_t bytes_per_second) { socket_.SetPacingRate(bytes_per_second); }

 private:
  absl::Status FillSegments(SegmentList& segments, bool is_uncached);
  absl::Status SendPages(SegmentList& pages, SplicePipe* pipe);
  void YieldUnlessUrgent();

  Session session_;
  TcpSocket socket_;
  ByteQueue input_;
  ByteQueue output_;
  ContentionMonitor contention_;
};

}  // namespace cutover
