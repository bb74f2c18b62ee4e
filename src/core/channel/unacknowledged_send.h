#pragma once

#include <string>

#include "base/clock.h"
#include "base/ids.h"

namespace cutover {

// The oldest unacknowledged operation of one stream.
struct UnacknowledgedSend {
  VmId sender{};
  VmId receiver{};
  // Empty while the receiver's host is unknown.
  std::string receiver_host;
  Duration age{};
};

}  // namespace cutover
