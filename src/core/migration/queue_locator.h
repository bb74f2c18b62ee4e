#pragma once

#include <optional>

#include "base/clock.h"
#include "base/ids.h"
#include "channel/link.h"

namespace cutover {

// Tells whether the queue of a host's only path is on its own link or uplink. It now and then
// probes another host, whose probes then wait in the same queue.
class QueueLocator {
 public:
  explicit QueueLocator(LinkTable& links) : links_(links) {}

  // Call it with each probe of the path to `destination`.
  void OnProbeSent(const HostRef& destination, TimePoint now);

  // False until the path has had a queue during a measurement, and if the host has no other link.
  bool IsQueueShared() const { return 2 * shared_count_ > queue_count_; }

 private:
  std::optional<HostId> SelectReference(const HostRef& destination) const;

  LinkTable& links_;
  std::optional<HostId> destination_;
  std::optional<HostId> reference_;
  // Of the latest measurement.
  TimePoint start_time_ = TimePoint::min();
  // Decaying counts of the probes that had a queue, and of those whose reference had it too.
  double queue_count_ = 0;
  double shared_count_ = 0;
};

}  // namespace cutover
