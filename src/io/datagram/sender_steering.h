#pragma once

#include <linux/filter.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"

namespace cutover {

// Assigns each peer to one I/O thread, for this process and for the kernel alike.
class SenderSteering {
 public:
  // A hash alone would often give two of a few busy peers the same thread. So the first of
  // `busiest_peers`, which is in descending order of load, take the threads in turn.
  SenderSteering(size_t thread_count, std::span<const HostId> busiest_peers);

  // Gives `peer` the next thread in turn. Returns false if it has one, or if the list is full.
  bool AddPeer(HostId peer);

  size_t GetThreadIndex(HostId peer) const;

  // For AttachSteeringProgram. It selects BoundEndpoint::io_sockets for the data socket's traffic.
  std::vector<sock_filter> CreateProgram() const;

 private:
  uint32_t thread_count_;
  std::vector<uint32_t> ranked_keys_;
};

}  // namespace cutover
