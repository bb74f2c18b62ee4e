#include "directory/transitions.h"

#include <utility>

#include "directory/schema.h"

namespace cutover {
namespace {

using records::VmRecord;
using Action = TransitionPlan::Action;

bool IsSameIncarnation(const v1::HostRef& recorded, const HostRef& host) {
  return recorded.incarnation() == host.incarnation && recorded.name() == host.name;
}

TransitionPlan PlanState(VmRecord record, VmRecord::State state) {
  record.set_state(state);
  if (state == VmRecord::ABORTED) record.set_epoch(record.attempt_epoch() + 1);
  if (state == VmRecord::SETTLED) {
    record.set_epoch(record.attempt_epoch());
    *record.mutable_owner() = record.destination();
  }
  return {Action::kWrite, std::move(record)};
}

// kWrite if the VM is at the requester with no attempt in progress.
Action CheckOwnership(const VmRecord& record, const HostRef& requester) {
  const bool is_owner = IsSameIncarnation(record.owner(), requester);
  if (IsInHandoff(record)) {
    return is_owner || IsSameIncarnation(record.destination(), requester) ? Action::kWait
                                                                          : Action::kKeep;
  }
  const bool is_idle = record.state() == VmRecord::SETTLED || record.state() == VmRecord::ABORTED;
  return is_owner && is_idle ? Action::kWrite : Action::kKeep;
}

// An abort is recorded even though its kBegin is not, because a copy of that may still be on its
// way to the store and must then fail.
TransitionPlan PlanUnrecordedAttempt(VmRecord record, const TransitionRequest& request,
                                     const HostRef& requester) {
  // Only a restore erases an attempt whose destination has become the owner.
  if (request.transition == Transition::kSettle && IsRecordBehind(record, request.attempt.epoch)) {
    return {Action::kWrite,
            CreateIdleRecord(record.spec(), request.destination, request.attempt.epoch)};
  }
  const bool is_begin = request.transition == Transition::kBegin;
  if (!is_begin && request.transition != Transition::kAbort &&
      request.transition != Transition::kReclaim) {
    return {};
  }
  const Action action = CheckOwnership(record, requester);
  if (action != Action::kWrite) return {action};
  record.set_attempt_epoch(request.attempt.epoch);
  record.clear_destination();
  if (is_begin) *record.mutable_destination() = request.destination.ToProto();
  return PlanState(std::move(record), is_begin ? VmRecord::MIGRATING : VmRecord::ABORTED);
}

TransitionPlan PlanRecordedAttempt(const VmRecord& record, Transition transition) {
  if (!IsInHandoff(record)) return {};
  if (transition == Transition::kSettle) return PlanState(record, VmRecord::SETTLED);
  if (transition == Transition::kReclaim || transition == Transition::kAbandon) {
    return PlanState(record, VmRecord::ABORTED);
  }
  if (record.state() == VmRecord::COMMITTED) return {};
  if (transition == Transition::kAbort) return PlanState(record, VmRecord::ABORTED);
  if (transition == Transition::kCommit) return PlanState(record, VmRecord::COMMITTED);
  return {};
}

}  // namespace

VmRecord CreateIdleRecord(const v1::VmSpec& spec, const HostRef& owner, Epoch epoch) {
  VmRecord record;
  record.set_format_version(kRecordFormatVersion);
  *record.mutable_spec() = spec;
  *record.mutable_owner() = owner.ToProto();
  record.set_epoch(epoch);
  // Attempts have even epochs, and the odd one after each means "back at the source".
  record.set_attempt_epoch(epoch - epoch % 2);
  record.set_state(epoch > 1 && epoch % 2 == 1 ? VmRecord::ABORTED : VmRecord::SETTLED);
  return record;
}

bool IsRecordBehind(const VmRecord& record, Epoch epoch) {
  return record.state() != VmRecord::DESTROYED && record.epoch() < epoch &&
         record.attempt_epoch() <= epoch;
}

TransitionPlan PlanTransition(const VmRecord& record, const TransitionRequest& request,
                              const HostRef& requester) {
  if (request.transition == Transition::kNone) return {};
  if (request.transition == Transition::kDestroy) {
    const Action action = CheckOwnership(record, requester);
    return action == Action::kWrite ? PlanState(record, VmRecord::DESTROYED)
                                    : TransitionPlan{action};
  }
  if (record.attempt_epoch() < request.attempt.epoch) {
    return PlanUnrecordedAttempt(record, request, requester);
  }
  if (record.attempt_epoch() > request.attempt.epoch) return {};
  return PlanRecordedAttempt(record, request.transition);
}

}  // namespace cutover
