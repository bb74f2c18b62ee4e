#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>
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
  // For tests, which cannot choose how much of a core their threads get. `source` replaces the CPU
  // time of the host loop, and that of each I/O thread.
  void SetCpuTimeSource(std::function<Duration()> source) {
    get_cpu_time_ = std::move(source);
    window_start_ = TakeSample();
  }

  void AddSession(const std::shared_ptr<SessionCodec>& session);
  void RemoveSession(const SessionCodec& session);

  // Only while IsActive.
  IoThread& GetThread(const SessionCodec& session) const;
  void Flush();

 private:
  enum class State : uint8_t { kInactive, kActive, kStopping };

  struct Usage {
    // The first includes waits for a core, and the second includes polling.
    Duration busy_time{};
    Duration cpu_time{};

    Duration GetWorkSince(const Usage& start) const {
      return std::min(busy_time - start.busy_time, cpu_time - start.cpu_time);
    }
  };

  struct Sample {
    TimePoint time;
    Usage loop;
    Usage threads;
  };

  Sample TakeSample() const;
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
  // Each window since then had the load for the threads.
  TimePoint candidate_start_;
  size_t window_bytes_ = 0;
  // Null outside tests.
  std::function<Duration()> get_cpu_time_;
  Timer move_timer_;
  SenderSteering steering_{1, {}};
  // The threads end before their mailbox.
  Mailbox mailbox_;
  std::vector<std::unique_ptr<IoThread>> threads_;
};

}  // namespace cutover
