#include "migration/attempt.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// A host that is heard from is probably only slow, but it may be behind a one-way partition.
constexpr int kMaxExtensions = 3;

void SendAttemptMessage(Link& link, AttemptId id, wire::AttemptMessage message,
                        bool is_to_destination, Urgency urgency) {
  message.set_vm(static_cast<uint64_t>(id.vm));
  message.set_epoch(id.epoch);
  wire::Control control;
  *(is_to_destination ? control.mutable_to_destination() : control.mutable_to_source()) =
      std::move(message);
  link.SendControl(control, urgency);
}

}  // namespace

Attempt::Attempt(MigrationContext& context, AttemptId id, v1::VmSpec spec, HostRef source,
                 HostRef destination)
    : context_(context),
      id_(id),
      spec_(std::move(spec)),
      source_(std::move(source)),
      destination_(std::move(destination)),
      is_source_(source_.id == context.self.id) {}

wire::Route Attempt::GetDestinationRoute() const {
  return MakeRoute(id_.vm, id_.epoch, destination_);
}

void Attempt::Send(wire::AttemptMessage message, Urgency urgency) const {
  if (is_source_) message.set_destination_incarnation(destination_.incarnation);
  if (urgency == Urgency::kUrgent) {
    context_.reply_poll_end = context_.timers.Now() + context_.options.reply_poll_time;
  }
  SendAttemptMessage(GetLink(), id_, std::move(message), is_source_, urgency);
}

void Attempt::Send(Kind kind, Urgency urgency) const {
  wire::AttemptMessage message;
  message.set_kind(kind);
  Send(std::move(message), urgency);
}

Duration Attempt::GetRepeatInterval() const {
  const Duration round_trip = GetLink().GetRoundTrip();
  const Duration configured = context_.options.repeat_interval;
  if (round_trip == Duration::zero()) return configured;
  return configured / 5 + round_trip * 3 / 2;
}

// These messages are small, so an early copy costs little and a late one costs a stall.
Duration Attempt::GetHandoffRepeatInterval() const {
  return std::min(GetRepeatInterval(), context_.options.repeat_interval);
}

TimePoint Attempt::GetHandoffDeadline(TimePoint start, Duration allowance) const {
  const Link& link = GetLink();
  const TimePoint limit =
      start + std::max(context_.options.handoff_timeout, 2 * link.GetRoundTrip());
  if (link.GetRoundTrip() == Duration::zero()) return limit;
  const Duration timeout = link.GetFailureTimeout() + allowance;
  return std::min(
      limit, std::clamp(link.GetLastHeard(), start, start + kMaxExtensions * timeout) + timeout);
}

TransitionRequest Attempt::CreateRequest(Transition transition, Urgency urgency) const {
  return {.transition = transition,
          .attempt = id_,
          .destination = destination_,
          .is_urgent = urgency == Urgency::kUrgent,
          .spec = spec_,
          .source = source_,
          .source_epoch = source_epoch_,
          .awaits_witnesses = !witnesses_.empty() && !has_takeover_failed_,
          .is_uncontested = is_uncontested_};
}

RequestHandle Attempt::Request(Transition transition, Urgency urgency,
                               VmDirectory::ViewCallback done) const {
  return context_.directory.Apply(CreateRequest(transition, urgency), std::move(done));
}

void Attempt::Report(MigrationPhase phase) const {
  context_.observer.OnMigrationEvent({phase, id_, spec_, source_, destination_, witnesses_});
}

Attempt::Verdict Attempt::GetVerdict(const VmView& view) const {
  const records::VmRecord& record = view.record;
  if (record.attempt_epoch() > id_.epoch || record.state() == records::VmRecord::DESTROYED) {
    return Verdict::kLater;
  }
  if (record.attempt_epoch() < id_.epoch) return Verdict::kUndecided;
  // A decision without its winner's claim may have crossed a restore, which erased the opposite
  // one.
  switch (record.state()) {
    case records::VmRecord::COMMITTED:
      return view.HasDestinationClaim() ? Verdict::kCommitted : Verdict::kUndecided;
    case records::VmRecord::SETTLED:
      return Verdict::kSettled;
    case records::VmRecord::ABORTED:
      if (IsMutated(context_.mutation, Mutation::kTrustOldAbort)) return Verdict::kAborted;
      return view.HasOwnerClaim() ? Verdict::kAborted : Verdict::kUndecided;
    default:
      return record.is_abort_decided() && view.HasOwnerClaim() ? Verdict::kAborted
                                                               : Verdict::kUndecided;
  }
}

bool Attempt::IsOnlySide(const VmView& view) const {
  return view.record.attempt_epoch() == id_.epoch && view.HasOnlyOneSide() &&
         view.HasOwnerClaim() == is_source_;
}

wire::Route MakeRoute(VmId vm, Epoch epoch, const HostRef& host) {
  wire::Route route;
  route.set_vm(static_cast<uint64_t>(vm));
  route.set_epoch(epoch);
  *route.mutable_host() = host.ToProto();
  return route;
}

void SendToSource(Link& link, AttemptId id, Attempt::Kind kind, const std::string& reason) {
  wire::AttemptMessage message;
  message.set_kind(kind);
  message.set_reason(reason);
  SendAttemptMessage(link, id, std::move(message), /*is_to_destination=*/false, Urgency::kUrgent);
}

void SendAbort(Link& destination, AttemptId id) {
  wire::AttemptMessage message;
  message.set_kind(wire::AttemptMessage::ABORT);
  message.set_destination_incarnation(destination.GetHost().incarnation);
  SendAttemptMessage(destination, id, std::move(message), /*is_to_destination=*/true,
                     Urgency::kBatched);
}

}  // namespace cutover
