#include "migration/aligned_cut.h"

#include <algorithm>

namespace cutover {

AlignedCut::AlignedCut(const Attempt& attempt, const Endpoint& endpoint)
    : context_(attempt.GetContext()),
      endpoint_(endpoint),
      markers_(attempt.GetContext(), PeerBroadcast::Kind::kMarker, endpoint,
               attempt.GetDestinationRoute(), Urgency::kUrgent) {}

void AlignedCut::OnMarkerReply(const wire::PeerReply& reply) {
  if (reply.last_sequences_size() != reply.peers_size() || !markers_.OnReply(reply)) return;
  for (int index = 0; index < reply.peers_size(); ++index) {
    last_sequences_.emplace_back(VmId{reply.peers(index)}, reply.last_sequences(index));
  }
  last_reply_ = context_.timers.Now();
}

bool AlignedCut::IsAligned() const {
  if (!markers_.IsComplete()) return false;
  // A frame that was lost is not sent here again, because its sender has fenced. The destination
  // gets it from the send log.
  return context_.timers.Now() - last_reply_ >= context_.options.repeat_interval ||
         std::ranges::all_of(last_sequences_, [&](const auto& entry) {
           const Stream* stream = endpoint_.FindStream(entry.first);
           return stream == nullptr || stream->GetApplied() >= entry.second;
         });
}

}  // namespace cutover
