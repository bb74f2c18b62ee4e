#pragma once

#include <absl/status/status.h>

#include <algorithm>
#include <cstddef>

#include "base/clock.h"
#include "client/random_id.h"
#include "rpc/rpc_client.h"

namespace cutover {

// A host that is short of memory refuses large calls only after it has received them, or resets
// their connections. If all of its clients resent theirs at once, hardly any would complete.
class ResendBackoff {
 public:
  static constexpr Duration kMaxDelay = 4s;

  // True if calls with `data_bytes` may have ended with `status` because of their size.
  static bool MayBeTooLarge(const absl::Status& status, size_t data_bytes) {
    return data_bytes >= kMinDataBytes &&
           (absl::IsResourceExhausted(status) || IsConnectionError(status));
  }

  // Returns how long to wait before resending such calls.
  Duration DrawDelay(const absl::Status& status, size_t data_bytes) {
    if (!MayBeTooLarge(status, data_bytes)) return Duration::zero();
    max_delay_ = std::clamp(2 * max_delay_, kFirstDelay, kMaxDelay);
    return Duration(DrawRandomId() % max_delay_.count());
  }

  void OnSuccess() { max_delay_ /= 2; }

 private:
  static constexpr size_t kMinDataBytes = size_t{64} << 10;
  static constexpr Duration kFirstDelay = 100ms;

  Duration max_delay_{};
};

}  // namespace cutover
