#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>

#include "base/mutation.h"
#include "base/timer.h"
#include "channel/retry_budget.h"

namespace cutover {

// Decides when the handshakes that a host opens start, repeat a request and fail. It does no I/O.
//
// A handshake begins with a request that costs neither side any cryptography, and shows that the
// peer is reachable. It then waits for a slot in a window, so that started handshakes finish before
// more begin, however many are requested (journal/retry-collapse.md).
class HandshakeScheduler {
 public:
  using Id = uint64_t;

  static constexpr size_t kWindowSize = 16;

  // Each runs from a timer, and may call the scheduler.
  struct Callbacks {
    std::function<void(Id)> repeat_request;
    // The handshake has a slot, and must send its next request or be removed.
    std::function<void(Id)> start;
    // The handshake has been removed.
    std::function<void(Id)> on_timeout;
  };

  HandshakeScheduler(TimerQueue& timers, uint64_t seed, Callbacks callbacks,
                     Mutation mutation = Mutation::kNone);

  // The first request has been sent. It replaces a handshake with the same `id`.
  void Add(Id id);
  // The first request has been answered.
  void OnReachable(Id id);
  // A later request has been answered, and the next one sent.
  void OnProgress(Id id);
  // A part of the reply has arrived. Unless the rest follows, the path counts as lossy.
  void OnPartialReply(Id id);
  // Ignores an unknown `id`.
  void Remove(Id id);

 private:
  enum class Stage : uint8_t {
    kProbing,
    kQueued,
    kInWindow,
    // Its peer was silent for so long that its slot went to another handshake.
    kOverdue,
  };

  struct Entry {
    Entry(TimerQueue& timers, std::function<void()> on_timer)
        : timer(timers, std::move(on_timer)) {}

    Stage stage = Stage::kProbing;
    bool has_partial_reply = false;
    // Silence is then more likely loss than a busy peer.
    bool is_path_lossy = false;
    // Of the current request.
    TimePoint first_send_time{};
    // How long the previous request took. It shows a queue at this peer.
    Duration last_reply_time{};
    Timer timer;
  };

  void BeginRequest(Entry& entry);
  void ScheduleRetry(Entry& entry);
  void HandleTimer(Id id);
  void ReleaseSlot(Entry& entry);
  void StartQueued();

  TimerQueue& timers_;
  Callbacks callbacks_;
  bool has_backoff_;
  RetryBudget budget_;
  std::map<Id, Entry> entries_;
  // It may name handshakes that have been removed.
  std::deque<Id> queue_;
  size_t used_slot_count_ = 0;
  // Includes the peer's cryptography, and the time that both sides wait for a core.
  Duration smoothed_reply_time_{};
  Timer start_timer_;
};

}  // namespace cutover
