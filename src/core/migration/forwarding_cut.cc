#include "migration/forwarding_cut.h"

#include <algorithm>
#include <string>
#include <utility>

#include "migration/egress_scheduler.h"
#include "migration/peer_broadcast.h"

namespace cutover {
namespace {

// Late frames may take this long at the path's rate, and have at most this size.
constexpr Duration kMaxLateFrameTime = 20ms;
constexpr double kMaxLateFrameBytes = 256 << 10;

}  // namespace

void SendMarkers(const Attempt& attempt, Vm& vm) {
  const wire::Route route = attempt.GetDestinationRoute();
  PeerBroadcast::SendMarkersOnce(vm.GetEndpoint(), route);
  attempt.GetContext().router.GetRoutes().Update(route);
}

void ForwardingCut::Seal() {
  const double rate = attempt_.GetContext().scheduler.GetUncappedRate(attempt_.GetDestination());
  const auto max_bytes =
      static_cast<uint64_t>(std::min(kMaxLateFrameBytes, rate * ToSeconds(kMaxLateFrameTime)));
  vm_.GetEndpoint().StartTap([this, max_bytes](const Link& from, ByteSpan body) {
    // Forwarded frames queue ahead of the handoff's own messages. Any later frame is left out too,
    // since the destination may apply none that follows one which only this copy has applied.
    forwarded_bytes_ += body.size();
    if (forwarded_bytes_ > max_bytes) return;
    wire::AttemptMessage message;
    message.set_kind(wire::AttemptMessage::FORWARD);
    message.set_forward_sequence(TakeForwardSequence());
    *message.mutable_forwarded_from() = from.GetHost().ToProto();
    message.set_data(std::string(AsText(body)));
    // A frame that is left out is like one that is lost: its sender repeats it after the marker.
    if (message.ByteSizeLong() <= kMaxAttemptMessageBytes) {
      attempt_.Send(std::move(message), Urgency::kUrgent);
    }
  });
}

}  // namespace cutover
