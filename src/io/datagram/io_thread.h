#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <memory>
#include <utility>

#include "datagram/batch_ring.h"
#include "datagram/datagram_socket.h"
#include "datagram/session_codec.h"
#include "event_loop/loop_thread.h"
#include "event_loop/mailbox.h"
#include "system/thread_cpu_clock.h"

namespace cutover {

// Makes the system calls and does the cryptography of some sessions, in both directions and in
// order, on a socket of its own. The public methods and all callbacks belong to the host loop.
class IoThread {
 public:
  using Receiver = std::function<void(const PacketBatch&)>;

  // About what its buffers hold once it has carried bulk traffic.
  static constexpr size_t kMemoryBytes = 6 << 20;

  // `socket` must outlive this object. `host_mailbox` must too, and must run no task afterwards.
  IoThread(int socket, const LocalHost& local, Mailbox& host_mailbox, Receiver receiver);
  IoThread(const IoThread&) = delete;
  IoThread& operator=(const IoThread&) = delete;
  ~IoThread() { thread_.Stop(); }

  // The methods below need it to have succeeded.
  bool TryStart() { return thread_.TryStart(); }

  // The datagrams of any other session reach the receiver as PacketBatch::unmatched.
  void AddSession(std::shared_ptr<SessionCodec> session);
  void RemoveSession(const SessionCodec& session);

  // The thread reads its socket only between these calls. `done` runs once the receiver has got
  // everything that was in the socket, and the thread then has no session.
  void StartReceiving();
  void StopReceiving(std::function<void()> done);

  // Copies the packet, and moves its holes. Both wait only if the thread is a whole ring of batches
  // behind.
  void Queue(std::shared_ptr<SessionCodec> session, ByteSpan packet, std::span<PacketHole> holes,
             bool is_urgent);
  void Flush();
  // True once every packet has been sent, so that one that is sent another way overtakes none.
  bool HasSentAll() { return outbound_.GetSize() == 0 && outbound_.GetOpenBatch().IsEmpty(); }

  // The total for which the thread has sent and received.
  Duration GetBusyTime() const { return busy_time_; }
  // Zero until the thread has started to receive.
  Duration GetCpuTime() const {
    return has_cpu_clock_ ? cpu_clock_.Now().time_since_epoch() : Duration();
  }

 private:
  using SessionKey = std::pair<HostId, uint64_t>;

  void DeliverBatch();

  // These run on the thread.
  void Poll();
  bool SendBatches();
  void SendBatch(const PacketBatch& batch);
  bool ReceiveBatch();
  void HandleDatagrams(std::span<const ReceivedDatagram> datagrams);

  Mailbox& host_mailbox_;
  Receiver receiver_;
  // Of the open batch, holes included.
  size_t queued_bytes_ = 0;
  bool has_urgent_packet_ = false;

  BatchRing<16> outbound_;
  BatchRing<4> inbound_;
  // While it is set, the thread will look at `outbound_` without being woken.
  std::atomic<bool> is_polling_ = false;
  std::atomic<Duration> busy_time_{};
  // The thread assigns the clock once, and then sets the flag.
  ThreadCpuClock cpu_clock_;
  std::atomic<bool> has_cpu_clock_ = false;

  // The members below belong to the thread.
  LoopThread thread_{"channel-io", ThreadPriority::kPrompt};
  DatagramSocket socket_;
  Timer poll_timer_;
  TimePoint last_work_time_;
  bool is_receiving_ = false;
  std::function<void()> on_stopped_;
  size_t unmatched_bytes_ = 0;
  ByteQueue joined_record_;
  ByteQueue filled_packet_;
  absl::flat_hash_map<SessionKey, std::shared_ptr<SessionCodec>> sessions_;
};

}  // namespace cutover
