#include "migration/witness_table.h"

#include <algorithm>

namespace cutover {

wire::Vote::Result WitnessTable::CastVote(const wire::Vote& request) {
  const VmId vm{request.vm()};
  const auto found = votes_.find(vm);
  if (found != votes_.end() && found->second.epoch >= request.epoch()) {
    const bool is_same_side = found->second.epoch == request.epoch() &&
                              found->second.is_for_source == request.is_for_source();
    return is_same_side ? wire::Vote::GRANTED : wire::Vote::REFUSED;
  }
  // A side that has won in the directory needs no such check: a takeover follows only its death.
  if (request.is_takeover() && request.epoch() <= highest_forgotten_epoch_) {
    return wire::Vote::RESULT_UNSPECIFIED;
  }
  if (found == votes_.end()) order_.push_back(vm);
  votes_[vm] = {request.epoch(), request.is_for_source()};
  if (order_.size() > capacity_) {
    const auto oldest = votes_.extract(order_.front());
    order_.pop_front();
    highest_forgotten_epoch_ = std::max(highest_forgotten_epoch_, oldest.mapped().epoch);
  }
  return wire::Vote::GRANTED;
}

}  // namespace cutover
