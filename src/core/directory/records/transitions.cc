#include "directory/records/transitions.h"

#include <optional>
#include <utility>

#include "directory/records/schema.h"

namespace cutover {
namespace {

using records::VmRecord;
using Action = TransitionPlan::Action;

bool IsSameIncarnation(const v1::HostRef& recorded, const HostRef& host) {
  return recorded.incarnation() == host.incarnation && recorded.name() == host.name;
}

// Ends the record's attempt as SETTLED or ABORTED.
TransitionPlan PlanEnd(VmRecord record, VmRecord::State state, GenerationId owner_generation) {
  record.set_state(state);
  record.set_epoch(record.attempt_epoch() + (state == VmRecord::ABORTED ? 1 : 0));
  if (state == VmRecord::SETTLED) *record.mutable_owner() = record.destination();
  record.set_owner_generation(owner_generation);
  record.clear_destination_generation();
  record.clear_is_abort_decided();
  record.clear_awaits_witnesses();
  return {Action::kWrite, std::move(record)};
}

class Planner {
 public:
  Planner(const VmRecord& record, const TransitionRequest& request, const HostRef& requester,
          GenerationId generation, Mutation mutation)
      : record_(record),
        request_(request),
        requester_(requester),
        generation_(generation),
        mutation_(mutation),
        epoch_(request.attempt.epoch),
        has_owner_claim_(HasOwnerClaim(record, generation)),
        has_destination_claim_(HasDestinationClaim(record, generation)) {}

  TransitionPlan CreatePlan() const {
    if (record_.state() == VmRecord::DESTROYED) return {};
    switch (request_.transition) {
      case Transition::kBegin:
        return PlanIntent();
      case Transition::kClaimHandoff:
      case Transition::kAbort:
      case Transition::kCommit:
      case Transition::kReclaim:
        return PlanHandoff();
      case Transition::kSettle:
        return PlanSettlement();
      case Transition::kRecordAbort:
        return HasLaterAttempt() ? TransitionPlan() : PlanOwnership(epoch_ + 1);
      case Transition::kClaimOwnership:
        return PlanOwnership(epoch_);
      case Transition::kAbandon:
        return PlanAbandonment();
      case Transition::kDestroy:
        return PlanDestruction();
      case Transition::kUpdateSpec:
      case Transition::kNone:
        break;
    }
    return {};
  }

 private:
  bool HasAttempt() const { return record_.attempt_epoch() == epoch_; }
  bool HasLaterAttempt() const { return record_.attempt_epoch() > epoch_; }
  bool HasOpenAttempt() const { return HasAttempt() && IsInHandoff(record_); }
  bool HasClaim() const { return has_owner_claim_ || has_destination_claim_; }

  bool HasBothClaims(const VmRecord& record) const {
    return HasOwnerClaim(record, generation_) && HasDestinationClaim(record, generation_);
  }

  bool IsIdleAtRequester() const {
    return !IsInHandoff(record_) && IsSameIncarnation(record_.owner(), requester_);
  }

  // The requester takes part in the record's attempt, so it is about to record that attempt's end.
  bool IsInRequestersAttempt() const {
    return has_owner_claim_ && has_destination_claim_ &&
           (IsSameIncarnation(record_.owner(), requester_) ||
            IsSameIncarnation(record_.destination(), requester_));
  }

  // Whether the requester, which runs the VM at `epoch`, knows better than the record.
  bool CanReplace(Epoch epoch) const { return !HasClaim() || IsRecordBehind(record_, epoch); }

  const v1::VmSpec& GetSpec() const { return record_.has_spec() ? record_.spec() : request_.spec; }

  VmRecord CreateAttemptRecord(const HostRef& source) const {
    const bool is_at_source = !IsInHandoff(record_) && record_.attempt_epoch() < epoch_ &&
                              IsSameIncarnation(record_.owner(), source);
    const Epoch source_epoch = request_.source_epoch > 0 ? request_.source_epoch : epoch_ - 1;
    VmRecord record = CreateIdleRecord(
        GetSpec(), source,
        is_at_source && request_.source_epoch == 0 ? record_.epoch() : source_epoch, 0);
    record.set_state(VmRecord::MIGRATING);
    record.set_attempt_epoch(epoch_);
    *record.mutable_destination() = request_.destination.ToProto();
    record.set_destination_generation(0);
    return record;
  }

  // An attempt whose source is not sealed cannot have been decided, so the source writes both
  // claims.
  TransitionPlan PlanIntent() const {
    if (record_.attempt_epoch() < epoch_) {
      if (IsInRequestersAttempt()) return {Action::kWait};
      if (!IsIdleAtRequester() && !CanReplace(request_.source_epoch)) return {};
    } else if (HasClaim()) {
      return {};
    }
    VmRecord record = CreateAttemptRecord(requester_);
    record.set_owner_generation(generation_);
    record.set_destination_generation(generation_);
    return {Action::kWrite, std::move(record)};
  }

  TransitionPlan PlanOwnership(Epoch epoch) const {
    if (record_.attempt_epoch() + 1 < epoch && IsInRequestersAttempt()) return {Action::kWait};
    if (!CanReplace(epoch)) return {};
    VmRecord record = CreateIdleRecord(GetSpec(), requester_, epoch, generation_);
    if (record.attempt_epoch() == record_.attempt_epoch() && record_.has_destination()) {
      *record.mutable_destination() = record_.destination();
    }
    return {Action::kWrite, std::move(record)};
  }

  TransitionPlan PlanSettlement() const {
    if (HasLaterAttempt()) return {};
    if (HasOpenAttempt()) {
      const bool is_claimed = IsSameIncarnation(record_.destination(), requester_);
      return PlanEnd(record_, VmRecord::SETTLED,
                     is_claimed ? generation_ : record_.destination_generation());
    }
    const bool is_destination = requester_.IsSameIncarnation(request_.destination);
    if (HasAttempt() &&
        (has_owner_claim_ || (record_.state() == VmRecord::SETTLED && !is_destination))) {
      return {};
    }
    VmRecord record =
        CreateIdleRecord(GetSpec(), request_.destination, epoch_, is_destination ? generation_ : 0);
    *record.mutable_destination() = request_.destination.ToProto();
    return {Action::kWrite, std::move(record)};
  }

  // The record with the requester's claim, or nullopt if the attempt has ended or the record cannot
  // be rewritten. A decision of an earlier generation proves nothing, so the claim undoes it.
  std::optional<VmRecord> AddHandoffClaim() const {
    const bool is_open = HasOpenAttempt();
    const bool is_end_believed = record_.state() == VmRecord::SETTLED || has_owner_claim_ ||
                                 IsMutated(mutation_, Mutation::kTrustOldAbort);
    if (HasAttempt() && !is_open && is_end_believed) return std::nullopt;
    if (IsMutated(mutation_, Mutation::kDiscardWithoutClaim) && !HasAttempt() &&
        requester_.IsSameIncarnation(request_.destination)) {
      return std::nullopt;
    }
    VmRecord record = is_open ? record_ : CreateAttemptRecord(request_.source);
    if (!has_destination_claim_ && !IsMutated(mutation_, Mutation::kKeepOldCommit)) {
      record.set_state(VmRecord::MIGRATING);
    }
    if (!has_owner_claim_) record.clear_is_abort_decided();
    if (IsSameIncarnation(record.destination(), requester_)) {
      record.set_destination_generation(generation_);
    } else {
      record.set_owner_generation(generation_);
    }
    if (!HasBothClaims(record)) record.set_awaits_witnesses(request_.awaits_witnesses);
    return record;
  }

  bool IsDecidedWithOneClaim() const {
    const auto is_mutated = [this](Transition transition, Mutation mutation) {
      return IsMutated(mutation_, mutation) && request_.transition == transition;
    };
    return IsMutated(mutation_, Mutation::kDecideWithOneClaim) ||
           is_mutated(Transition::kAbort, Mutation::kAbortWithOneClaim) ||
           is_mutated(Transition::kCommit, Mutation::kCommitWithOneClaim) ||
           is_mutated(Transition::kReclaim, Mutation::kReclaimWithOneClaim) ||
           (is_mutated(Transition::kCommit, Mutation::kKeepOldCommit) &&
            record_.state() == VmRecord::COMMITTED);
  }

  Transition GetHandoffTransition() const {
    if (request_.transition != Transition::kClaimHandoff || !request_.is_uncontested) {
      return request_.transition;
    }
    return requester_.IsSameIncarnation(request_.destination) ? Transition::kCommit
                                                              : Transition::kAbort;
  }

  // The other side has recorded that the requester keeps the VM, which holds in any generation.
  bool IsConcededToRequester() const {
    return HasAttempt() && IsIdleAtRequester() &&
           (record_.is_abandoned() || record_.state() == VmRecord::SETTLED);
  }

  TransitionPlan PlanHandoff() const {
    if (HasLaterAttempt()) return {};
    if (IsConcededToRequester() && !has_owner_claim_) {
      VmRecord record = record_;
      record.set_owner_generation(generation_);
      return {Action::kWrite, std::move(record)};
    }
    const Transition transition = GetHandoffTransition();
    const bool is_decision = transition != Transition::kClaimHandoff;
    std::optional<VmRecord> record = AddHandoffClaim();
    if (!record) return {};
    const bool is_decidable =
        HasBothClaims(*record) || request_.is_uncontested || IsDecidedWithOneClaim();
    const bool is_abort =
        transition == Transition::kAbort && record->state() != VmRecord::COMMITTED;
    if (is_decidable && transition == Transition::kReclaim) {
      return PlanEnd(*std::move(record), VmRecord::ABORTED, generation_);
    }
    // A later generation can undo this, so readers must not yet see the abort's epoch, nor a loss
    // if the source dies.
    if (is_decidable && is_abort) record->set_is_abort_decided(true);
    if (is_decidable && transition == Transition::kCommit && !record->is_abort_decided()) {
      record->set_state(VmRecord::COMMITTED);
    }
    if (record->SerializeAsString() != record_.SerializeAsString()) {
      return {Action::kWrite, *std::move(record)};
    }
    return {is_decision && !is_decidable ? Action::kWait : Action::kKeep};
  }

  TransitionPlan PlanAbandonment() const {
    if (!HasOpenAttempt()) return {};
    TransitionPlan plan = PlanEnd(record_, VmRecord::ABORTED, record_.owner_generation());
    plan.record.set_is_abandoned(true);
    if (!record_.has_owner_generation()) plan.record.clear_owner_generation();
    return plan;
  }

  TransitionPlan PlanDestruction() const {
    if (IsInRequestersAttempt()) return {Action::kWait};
    if (!IsIdleAtRequester() && !CanReplace(epoch_)) return {};
    VmRecord record = IsIdleAtRequester()
                          ? record_
                          : CreateIdleRecord(GetSpec(), requester_, epoch_, generation_);
    record.set_state(VmRecord::DESTROYED);
    return {Action::kWrite, std::move(record)};
  }

  const VmRecord& record_;
  const TransitionRequest& request_;
  const HostRef& requester_;
  GenerationId generation_;
  Mutation mutation_;
  Epoch epoch_;
  bool has_owner_claim_;
  bool has_destination_claim_;
};

}  // namespace

VmRecord CreateIdleRecord(const v1::VmSpec& spec, const HostRef& owner, Epoch epoch,
                          GenerationId generation) {
  VmRecord record;
  record.set_format_version(kRecordFormatVersion);
  *record.mutable_spec() = spec;
  *record.mutable_owner() = owner.ToProto();
  record.set_epoch(epoch);
  // Attempts have even epochs, and the odd one after each means "back at the source".
  record.set_attempt_epoch(epoch - epoch % 2);
  record.set_state(epoch > 1 && epoch % 2 == 1 ? VmRecord::ABORTED : VmRecord::SETTLED);
  record.set_owner_generation(generation);
  return record;
}

bool IsRecordBehind(const VmRecord& record, Epoch epoch) {
  return record.state() != VmRecord::DESTROYED && record.epoch() < epoch &&
         record.attempt_epoch() <= epoch;
}

TransitionPlan PlanTransition(const VmRecord& record, const TransitionRequest& request,
                              const HostRef& requester, GenerationId generation,
                              Mutation mutation) {
  TransitionPlan plan = Planner(record, request, requester, generation, mutation).CreatePlan();
  if (request.spec.revision() <= record.spec().revision() || !record.has_spec() ||
      record.state() == VmRecord::DESTROYED || plan.action == Action::kWait) {
    return plan;
  }
  if (plan.action != Action::kWrite) plan = {Action::kWrite, record};
  *plan.record.mutable_spec() = request.spec;
  return plan;
}

}  // namespace cutover
