#include "migration/aligned_cut.h"

#include <fmt/core.h>

#include <algorithm>

namespace cutover {

AlignedCut::AlignedCut(const Attempt& attempt, Vm& vm)
    : attempt_(attempt),
      context_(attempt.GetContext()),
      vm_(vm),
      markers_(std::in_place, attempt.GetContext(), PeerBroadcast::Kind::kMarker, vm.GetEndpoint(),
               attempt.GetDestinationRoute(), Urgency::kUrgent) {}

void AlignedCut::OnMarkerReply(const wire::PeerReply& reply) {
  if (reply.last_sequences_size() != reply.peers_size() || !markers_->OnReply(reply)) return;
  for (int index = 0; index < reply.peers_size(); ++index) {
    last_sequences_.emplace_back(VmId{reply.peers(index)}, reply.last_sequences(index));
  }
  last_reply_ = context_.timers.Now();
}

absl::StatusOr<bool> AlignedCut::CheckReadiness() const {
  if (!markers_->IsComplete()) {
    if (markers_->GetAge() < context_.options.peer_timeout) return false;
    return absl::UnavailableError(
        fmt::format("peers on {} did not answer the marker of an aligned cut",
                    markers_->DescribePendingHosts()));
  }
  // A frame that was lost is not sent here again, because its sender has fenced. The destination
  // gets it from the send log.
  return context_.timers.Now() - last_reply_ >= context_.options.repeat_interval ||
         std::ranges::all_of(last_sequences_, [&](const auto& entry) {
           const Stream* stream = vm_.GetEndpoint().FindStream(entry.first);
           return stream == nullptr || stream->GetApplied() >= entry.second;
         });
}

void AlignedCut::OnFinalSent() {
  markers_.reset();
  context_.router.GetRoutes().Update(attempt_.GetDestinationRoute());
}

}  // namespace cutover
