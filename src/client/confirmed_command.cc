#include "client/confirmed_command.h"

#include <algorithm>

namespace cutover {
namespace {

// A host of version 0.4.0 never sets is_confirmed. It answers a repeated request as soon as the
// hosts have confirmed, and otherwise after this time.
constexpr Duration kUnconfirmedReplyDelay = 1s;

}  // namespace

absl::Status RepeatUntilConfirmed(const std::function<absl::StatusOr<bool>(Duration)>& send) {
  const TimePoint deadline = GetSteadyTime() + kHostConfirmationTimeout;
  for (bool is_repeat = false;; is_repeat = true) {
    const TimePoint send_time = GetSteadyTime();
    const absl::StatusOr<bool> is_confirmed =
        send(std::max(deadline - send_time, kDefaultCallTimeout));
    if (!is_confirmed.ok() || *is_confirmed) return is_confirmed.status();
    if (is_repeat && GetSteadyTime() < send_time + kUnconfirmedReplyDelay) return absl::OkStatus();
    if (GetSteadyTime() >= deadline) {
      return absl::UnavailableError("the command is recorded, but not yet confirmed by every host");
    }
  }
}

}  // namespace cutover
