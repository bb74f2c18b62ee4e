#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <vector>

#include "base/clock.h"

namespace cutover {

// Decides which API connections may receive a large request. gRPC cancels incomplete requests when
// they exceed its quota, so none would complete if all arrived interleaved
// (journal/bugs/bug-large-requests-livelock.md).
class LargeRequestQueue {
 public:
  // What a socket may receive beyond its complete requests before it needs a slot.
  static constexpr uint64_t kMaxSmallRequestBytes = uint64_t{32} << 10;
  // While others wait, a socket loses its slot after this time without input, or after
  // kSlotTimeout. It then queues again.
  static constexpr Duration kIdleTimeout = 200ms;
  static constexpr Duration kSlotTimeout = 1s;

  // Queues `socket` if `size_bytes` makes its request large.
  void OnReceived(int socket, uint64_t size_bytes, TimePoint now);
  // A request of `size_bytes` is complete. A small one, such as a client's probe, does not end a
  // large one beside it. Returns true if `socket` has stopped waiting.
  bool EndRequest(int socket, uint64_t size_bytes);

  bool IsWaiting(int socket) const;
  bool HasWaitingSockets() const { return !waiting_sockets_.empty(); }
  // Gives each free one of `slot_count` slots to the socket that has waited longest, and returns
  // those sockets.
  std::vector<int> AdmitSockets(uint64_t slot_count, TimePoint now);

 private:
  struct Request {
    uint64_t received_bytes = 0;
    bool is_waiting = false;
  };
  struct Slot {
    TimePoint start_time;
    TimePoint last_input_time;
  };

  absl::flat_hash_map<int, Request> requests_by_socket_;
  std::deque<int> waiting_sockets_;
  absl::flat_hash_map<int, Slot> slots_by_socket_;
};

}  // namespace cutover
