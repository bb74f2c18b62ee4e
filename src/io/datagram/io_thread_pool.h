#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "datagram/io_thread.h"
#include "datagram/sender_steering.h"
#include "socket/endpoint.h"

namespace cutover {

// Moves a host's sessions to I/O threads while the host loop is nearly saturated, and back once one
// core suffices again: a thread adds latency and CPU time to each packet (journal/io-threads.md).
// No move reorders a session's packets. It belongs to the host loop.
class IoThreadPool {
 public:
  struct Callbacks {
    // Every open session, the busiest first.
    std::function<std::vector<std::shared_ptr<SessionCodec>>()> list_sessions;
    IoThread::Receiver receive;
  };

  // `loop_socket` works on the data socket of `endpoint`. Both must outlive this object.
  IoThreadPool(EventLoop& loop, const BoundEndpoint& endpoint, DatagramSocket& loop_socket,
               const LocalHost& local, Callbacks callbacks);

  bool IsActive() const { return state_ == State::kActive; }

  // For each packet in either direction. It may schedule a move.
  void CountPacket(size_t size_bytes);

  void AddSession(const std::shared_ptr<SessionCodec>& session);
  void RemoveSession(const SessionCodec& session);

  // Only while IsActive.
  IoThread& GetThread(const SessionCodec& session) const;
  void Flush();

 private:
  enum class State : uint8_t { kInactive, kActive, kStopping };

  struct Sample {
    EventLoop::Usage loop;
    Duration loop_cpu_time{};
    Duration thread_busy_time{};
  };

  Sample TakeSample() const;
  // Starts the next window. Returns the cores that the loop and the threads used in the last one.
  double EndWindow();
  void Activate();
  void Deactivate();

  EventLoop& loop_;
  const BoundEndpoint& endpoint_;
  DatagramSocket& loop_socket_;
  MemoryAccount& memory_;
  Callbacks callbacks_;
  State state_ = State::kInactive;
  bool is_memory_charged_ = false;
  size_t stopping_thread_count_ = 0;
  Sample window_start_;
  // Consecutive ones.
  uint32_t loaded_window_count_ = 0;
  uint32_t backlog_window_count_ = 0;
  bool has_bulk_packet_ = false;
  Timer move_timer_;
  SenderSteering steering_{1, {}};
  // The threads end before their mailbox.
  Mailbox mailbox_;
  std::vector<std::unique_ptr<IoThread>> threads_;
};

}  // namespace cutover
