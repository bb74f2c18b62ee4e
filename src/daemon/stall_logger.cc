#include "daemon/stall_logger.h"

#include <algorithm>

#include "daemon/logging.h"

namespace cutover {
namespace {

constexpr Duration kPromisedLatency = 200ms;
// Bounds the series and log lines of a host that is cut off from the whole fleet.
constexpr size_t kMaxStalledSends = 16;
constexpr Duration kCheckInterval = 1s;

bool IsStalled(const UnacknowledgedSend& send) { return send.age > kPromisedLatency; }

}  // namespace

std::span<const UnacknowledgedSend> SelectStalledSends(std::span<const UnacknowledgedSend> sends) {
  return sends.first(std::min<size_t>(std::ranges::count_if(sends, IsStalled), kMaxStalledSends));
}

StallLogger::StallLogger(TimerQueue& timers, const Host& host)
    : host_(host), timer_(timers, [this] { CheckSends(); }) {
  timer_.StartAfter(kCheckInterval);
}

void StallLogger::CheckSends() {
  timer_.StartAfter(kCheckInterval);
  const std::vector<UnacknowledgedSend> sends = host_.ListOldestSends();
  for (const UnacknowledgedSend& send : SelectStalledSends(sends)) {
    if (!stalled_hosts_.insert(send.receiver_host).second) continue;
    LogEvent(spdlog::level::warn, "send stalled",
             {{"peer_host", send.receiver_host},
              {"peer_vm", host_.GetVmName(send.receiver)},
              {"vm", host_.GetVmName(send.sender)},
              {"age_us", ToMicroseconds(send.age)}});
  }
  std::erase_if(stalled_hosts_, [&](const std::string& name) {
    const auto send = std::ranges::find(sends, name, &UnacknowledgedSend::receiver_host);
    if (send != sends.end() && IsStalled(*send)) return false;
    LogEvent(spdlog::level::info, "send stall ended", {{"peer_host", name}});
    return true;
  });
}

}  // namespace cutover
