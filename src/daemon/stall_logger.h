#pragma once

#include <set>
#include <span>
#include <string>

#include "host/host.h"

namespace cutover {

// The start of `sends`, which are in descending order of age: the oldest 16 that have waited for
// longer than the promised 200 ms.
std::span<const UnacknowledgedSend> SelectStalledSends(std::span<const UnacknowledgedSend> sends);

// Logs when operations toward a host stall, and when that ends. It belongs to the host loop.
class StallLogger {
 public:
  StallLogger(TimerQueue& timers, const Host& host);

 private:
  void CheckSends();

  const Host& host_;
  std::set<std::string> stalled_hosts_;
  Timer timer_;
};

}  // namespace cutover
