#include "rpc/large_request_queue.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// The headers and the HTTP/2 and TLS framing of a small request.
constexpr uint64_t kFramingBytes = 1024;

}  // namespace

void LargeRequestQueue::OnReceived(int socket, uint64_t size_bytes, TimePoint now) {
  Request& request = requests_by_socket_[socket];
  request.received_bytes += size_bytes;
  if (const auto slot = slots_by_socket_.find(socket); slot != slots_by_socket_.end()) {
    slot->second.last_input_time = now;
  } else if (request.received_bytes > kMaxSmallRequestBytes &&
             !std::exchange(request.is_waiting, true)) {
    waiting_sockets_.push_back(socket);
  }
}

bool LargeRequestQueue::EndRequest(int socket, uint64_t size_bytes) {
  Request& request = requests_by_socket_[socket];
  if (size_bytes <= kMaxSmallRequestBytes) {
    request.received_bytes -= std::min(request.received_bytes, size_bytes + kFramingBytes);
    // The half keeps a probe from sending a socket that has just queued to the end of the queue.
    if (request.received_bytes > kMaxSmallRequestBytes / 2) return false;
  } else {
    request.received_bytes = 0;
  }
  slots_by_socket_.erase(socket);
  const bool was_waiting = std::exchange(request.is_waiting, false);
  if (was_waiting) std::erase(waiting_sockets_, socket);
  return was_waiting;
}

bool LargeRequestQueue::IsWaiting(int socket) const {
  const auto found = requests_by_socket_.find(socket);
  return found != requests_by_socket_.end() && found->second.is_waiting;
}

std::vector<int> LargeRequestQueue::AdmitSockets(uint64_t slot_count, TimePoint now) {
  absl::erase_if(slots_by_socket_, [now](const auto& entry) {
    const Slot& slot = entry.second;
    return now >= std::min(slot.last_input_time + kIdleTimeout, slot.start_time + kSlotTimeout);
  });
  std::vector<int> sockets;
  while (HasWaitingSockets() && slots_by_socket_.size() < slot_count) {
    const int socket = sockets.emplace_back(waiting_sockets_.front());
    waiting_sockets_.pop_front();
    requests_by_socket_[socket].is_waiting = false;
    slots_by_socket_[socket] = {now, now};
  }
  return sockets;
}

}  // namespace cutover
