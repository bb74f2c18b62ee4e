#pragma once

#include <optional>

#include "base/clock.h"
#include "base/ids.h"
#include "channel/link.h"

namespace cutover {

// Tells whether the queue of a host's only path is on its own link or uplink. It now and then
// probes another host, whose probes then wait in the same queue. Only reports use the result.
class QueueLocator {
 public:
  explicit QueueLocator(LinkTable& links) : links_(links) {}

  // Call it with each probe of the path to `destination`.
  void OnProbeSent(const HostRef& destination, TimePoint now);

  // False until the path has had a queue during a measurement, and if the host has no other link.
  bool IsQueueShared() const { return 2 * shared_delay_ > path_delay_; }

 private:
  std::optional<HostId> SelectReference(const HostRef& destination) const;

  LinkTable& links_;
  std::optional<HostId> destination_;
  std::optional<HostId> reference_;
  // Of the latest measurement.
  TimePoint start_time_ = TimePoint::min();
  // Decaying sums over the probes: the path's queue, and the part of it that the reference had too.
  Duration path_delay_{};
  Duration shared_delay_{};
};

}  // namespace cutover
