#include "migration/incoming_migration.h"

#include <algorithm>
#include <utility>

#include "base/unsupported_version.h"
#include "migration/arrival_memory.h"

namespace cutover {
namespace {

using Message = wire::AttemptMessage;
using Verdict = Attempt::Verdict;

constexpr Duration kMaxRepeatInterval = 100ms;

}  // namespace

IncomingMigration::IncomingMigration(MigrationContext& context, IncomingOwner& owner, AttemptId id,
                                     const v1::VmSpec& spec, const HostRef& source,
                                     std::shared_ptr<GuestMemory> memory,
                                     uint64_t state_memory_bytes)
    : context_(context),
      owner_(owner),
      attempt_(context, id, spec, source, context.self),
      state_memory_bytes_(state_memory_bytes),
      state_start_(context.timers.Now()),
      reservation_id_(state_start_.time_since_epoch().count() | 1),
      start_deadline_(state_start_ + context.options.peer_timeout),
      copy_(std::make_unique<Vm>(context.vms, spec, memory)),
      ballot_(attempt_, [this] { OnBallotEnded(); }),
      timer_(context.timers, [this] { OnTimer(); }) {
  attempt_.AdoptLinkFeatures();
  context_.pages.StartReceiving(id, source.id, std::move(memory));
  SendAccept();
  timer_.StartAfter(context_.options.silence_timeout);
}

IncomingMigration::~IncomingMigration() {
  if (state_ == State::kReceiving) context_.pages.StopReceiving(attempt_.GetId());
}

void IncomingMigration::OnMessage(const Message& message) {
  switch (message.kind()) {
    case Message::RESERVE:
      if (state_ != State::kReceiving || RejectIfGuestCannotRun()) break;
      state_start_ = context_.timers.Now();
      is_source_paused_ = message.is_paused();
      SendAccept();
      break;
    case Message::STATE_CHUNK:
      if (state_ == State::kReceiving) OnStateChunk(message);
      break;
    case Message::FORWARD:
      OnForward(message);
      break;
    case Message::RELEASE:
      if (state_ == State::kReady && CheckGuestCanStart()) {
        attempt_.Report(MigrationPhase::kReleased);
        RunGuest();
      } else if (has_run_) {
        attempt_.Send(Message::RESUMED);
      }
      break;
    case Message::CONFIRM:
      if (state_ == State::kOpen) SendGateDelay(Message::OPENED);
      if (state_ == State::kGated) OpenGate();
      break;
    case Message::ABORT:
      Reject("the source asked to abort");
      if (has_run_) attempt_.Send(Message::RESUMED);
      break;
    case Message::INQUIRE:
      // A whole copy is now the only one. Its own timeout will commit it.
      if (state_ == State::kReceiving) Reject("the source is fenced");
      break;
    default:
      break;
  }
}

void IncomingMigration::SendAccept() {
  context_.observer.OnReceivingVm();
  Message message;
  message.set_kind(Message::ACCEPT);
  message.set_reservation_id(reservation_id_);
  // A source of version 0.6.0 reads these.
  message.set_reports_gate(true);
  message.set_writes_claims(true);
  message.set_accepts_replies(true);
  message.set_accepts_event_backlog(true);
  message.set_accepts_unchanged_results(true);
  message.set_is_connecting(ConnectToPeerHosts());
  attempt_.Send(std::move(message), Urgency::kBatched);
}

// Peers connect to this host on PREPARE, but a sibling that moves too will be on a host that has
// not. A handshake after the cut would be part of the stall.
bool IncomingMigration::ConnectToPeerHosts() {
  const TimePoint now = context_.timers.Now();
  std::erase_if(unconnected_hosts_, [&](const HostRef& host) {
    Link& link = context_.router.GetLinks().GetLink(host);
    if (link.GetLastHeard() != TimePoint{}) return true;
    link.Probe(now);
    return link.GetSilence(now) >= context_.options.prepare_timeout;
  });
  // The cut waits for the runner of a native guest in the same way.
  return !unconnected_hosts_.empty() || copy_->GetHypervisor().IsStarting();
}

// The source's keepalives renew the reservation, so nothing else would end the wait for a runner.
bool IncomingMigration::RejectIfGuestCannotRun() {
  const Hypervisor& hypervisor = copy_->GetHypervisor();
  if (const std::optional<v1::GuestExit> exit = hypervisor.GetExit()) {
    Reject("the destination cannot run the guest: " + exit->crash_reason());
  } else if (hypervisor.IsStarting() && context_.timers.Now() >= start_deadline_) {
    Reject("the destination timed out while it started the guest's runner");
  }
  return state_ == State::kRejected;
}

// Rule 2. The source's copy is the only one that can run if no replacement of a dead runner starts.
bool IncomingMigration::CheckGuestCanStart() {
  if (has_guest_ended_on_source_) return true;
  return !copy_->GetHypervisor().IsStarting() && !RejectIfGuestCannotRun();
}

bool IncomingMigration::RejectOnError(const absl::Status& status) {
  if (!status.ok()) Reject(std::string(status.message()));
  return !status.ok();
}

void IncomingMigration::CheckMemory() {
  if (state_ == State::kReceiving) RejectOnError(ChargeArrival(GetAccount(), 0));
}

uint64_t IncomingMigration::GetExpectedStateBytes() const {
  if (state_ != State::kReceiving) return 0;
  return state_memory_bytes_ - std::min(state_memory_bytes_, copy_->GetStateMemoryBytes());
}

void IncomingMigration::OnStateChunk(const Message& message) {
  if (RejectIfGuestCannotRun()) return;
  state_start_ = context_.timers.Now();
  if (const uint64_t growth_bytes = state_receiver_.TakeGrowthBytes(message);
      growth_bytes > 0 && RejectOnError(ChargeArrival(GetAccount(), growth_bytes))) {
    return;
  }
  state_receiver_.AddChunk(message);
  while (const std::optional<std::string> encoded = state_receiver_.TakeState()) {
    ImportState(*encoded);
    if (state_ != State::kReceiving) return;
  }
  if (std::optional<Message> acknowledgment = state_receiver_.TakeAcknowledgment()) {
    acknowledgment->set_is_connecting(ConnectToPeerHosts());
    staged_writes_.value().WriteAnswers(*acknowledgment);
    attempt_.Send(*std::move(acknowledgment), Urgency::kUrgent);
  }
}

void IncomingMigration::ImportState(const std::string& encoded) {
  if (RejectOnError(ChargeParsing(GetAccount(), encoded.size()))) return;
  wire::VmState state;
  const bool is_parsed = state.ParseFromString(encoded);
  if (is_parsed && state.is_final() && state.reservation_id() == 0) {
    return Reject(DescribeUnsupportedHost(attempt_.GetSource().name));
  }
  // Otherwise a VM could pass from a host that has not reported to one that has.
  if (state.generation() != 0 && state.generation() != context_.directory.GetGenerationId() &&
      !IsMutated(context_.mutation, Mutation::kAcceptOldFinal)) {
    return Reject("the directory's generation changed during the handoff");
  }
  // After a restore, a RESERVE can reopen an attempt whose tombstone this host has forgotten.
  if (state.reservation_id() != 0 && state.reservation_id() != reservation_id_) {
    return Reject("the destination discarded the pages of an earlier reservation");
  }
  if (RejectOnError(ChargeImport(GetAccount(), *copy_, state))) return;
  const bool is_valid =
      is_parsed && staged_writes_.value().ApplyReferences(state, copy_->GetDomain().GetMemory());
  // The source seals only when every batch is acknowledged, so no page is still to come.
  if (state.is_final()) Enter(State::kReady);
  if (!is_valid || !ImportWitnesses(state) || !copy_->Import(state)) {
    Reject("the VM's state is malformed");
  } else if (state.is_final()) {
    final_time_ = state_start_;
    has_guest_ended_on_source_ = state.native().has_exit();
    source_epoch_ = std::min(state.source_epoch(), attempt_.GetId().epoch - 1);
    attempt_.SetSourceEpoch(source_epoch_);
    attempt_.Send(Message::READY);
  } else {
    for (const v1::HostRef& host : state.hosts())
      unconnected_hosts_.push_back(HostRef::FromProto(host));
    // The handoff's timeout needs samples of the round trip.
    attempt_.GetLink().Probe(state_start_);
  }
}

bool IncomingMigration::ImportWitnesses(const wire::VmState& state) {
  if (static_cast<size_t>(state.witnesses_size()) > kMaxWitnessCount) return false;
  std::vector<HostRef> witnesses;
  for (const v1::HostRef& host : state.witnesses()) witnesses.push_back(HostRef::FromProto(host));
  attempt_.SetWitnesses(std::move(witnesses));
  return true;
}

// Until the guest runs, this copy can follow the source's frame by frame. What both have applied
// survives whichever side resumes, so it needs no gate.
void IncomingMigration::OnForward(const Message& message) {
  const HostRef from = HostRef::FromProto(message.forwarded_from());
  const ByteSpan body = AsBytes(message.data());
  if (has_run_) {
    context_.router.ReplayFrame(from, body);
  } else if (state_ == State::kReady && message.forward_sequence() == next_forward_sequence_ &&
             context_.options.late_frame_policy == LateFramePolicy::kBothApply) {
    context_.counters.Add(Counter::kFramesAppliedByBoth);
    if (context_.router.ApplyForwardedFrame(copy_->GetEndpoint(), from, body, source_epoch_)) {
      ++next_forward_sequence_;
    }
  } else if (IsReceiving()) {
    LogFrame(from, body);
  }
}

void IncomingMigration::LogFrame(const HostRef& from, ByteSpan body) {
  if (IsMutated(context_.mutation, Mutation::kAcknowledgeUnforwardedFrames) &&
      state_ == State::kReady) {
    context_.router.ApplyForwardedFrame(copy_->GetEndpoint(), from, body, attempt_.GetId().epoch);
  }
  const uint64_t size_bytes = sizeof(LoggedFrame) + body.size();
  if (frame_log_bytes_ + size_bytes > context_.options.frame_log_bytes ||
      !GetAccount().Charge(size_bytes, MemoryUse::kBuffer).ok()) {
    context_.counters.Add(Counter::kFrameLogFull);
    return;
  }
  context_.counters.Add(Counter::kFramesLogged);
  frame_log_bytes_ += size_bytes;
  frame_log_.push_back({from, std::string(AsText(body))});
}

void IncomingMigration::Reject(const std::string& reason) {
  if (!IsReceiving()) return;
  Enter(State::kRejected);
  context_.vms.Discard(std::move(copy_));
  frame_log_ = {};
  SendToSource(attempt_.GetLink(), attempt_.GetId(), Message::REJECT, reason);
}

void IncomingMigration::Enter(State state) {
  if (state_ == State::kReceiving) context_.pages.StopReceiving(attempt_.GetId());
  // Freeing the copies takes milliseconds, so it waits until the handoff is over.
  if (state >= State::kRejected) staged_writes_.reset();
  state_ = state;
  state_start_ = context_.timers.Now();
  if (state == State::kReady) ballot_.StartHolds();
  if (state >= State::kOpen) ballot_.Stop();
  if (IsFinished()) {
    request_ = nullptr;
    timer_.Stop();
  } else {
    timer_.StartAfter(attempt_.GetHandoffRepeatInterval());
  }
}

void IncomingMigration::OnTimer() {
  const Duration age = context_.timers.Now() - state_start_;
  if (state_ == State::kReceiving) {
    timer_.StartAt(state_start_ + context_.options.silence_timeout);
    if (age < context_.options.silence_timeout) return;
    context_.counters.Add(Counter::kReservationsExpired);
    Reject("the reservation expired, because the source was silent");
    return;
  }
  timer_.StartAfter(
      std::max(attempt_.GetHandoffRepeatInterval(), std::min(age / 2, kMaxRepeatInterval)));
  if (state_ == State::kGated) {
    attempt_.Send(Message::RESUMED);
    if (request_ == nullptr && age >= context_.options.repeat_interval)
      Request(may_settle_ ? Transition::kSettle : Transition::kCommit);
  } else if (state_ == State::kOpen) {
    if (!is_settled_ && request_ == nullptr) Request(Transition::kSettle);
    FinishIfSettled();
  } else if (const TimePoint deadline = attempt_.GetHandoffDeadline(state_start_);
             context_.timers.Now() < deadline) {
    attempt_.Send(Message::READY);
    timer_.StartNoLaterThan(deadline);
  } else if (IsMutated(context_.mutation, Mutation::kCommitWithoutDirectory)) {
    RunGuest();
  } else if (IsMutated(context_.mutation, Mutation::kRejectAfterReady)) {
    Reject("RELEASE did not arrive");
  } else {
    // Rule 4.
    attempt_.Send(Message::READY);
    if (request_ != nullptr) return;
    if (!std::exchange(has_timed_out_, true)) context_.counters.Add(Counter::kHandoffTimeouts);
    Request(Transition::kCommit);
  }
}

void IncomingMigration::Request(Transition transition) {
  if (transition == Transition::kCommit) ballot_.Connect();
  request_ =
      attempt_.Request(transition, state_ == State::kOpen ? Urgency::kBatched : Urgency::kUrgent,
                       [this](const VmView& view) {
                         const RequestHandle finished = std::exchange(request_, nullptr);
                         OnView(view);
                       });
}

void IncomingMigration::OnReadyView(const VmView& view) {
  const Verdict verdict = attempt_.GetVerdict(view);
  if (verdict == Verdict::kCommitted) {
    if (!CheckGuestCanStart()) return;
    context_.counters.Add(Counter::kCommitsByDirectory);
    attempt_.Report(MigrationPhase::kCommitted);
    RunGuest();
    OnCommitted(view);
  } else if (verdict != Verdict::kUndecided) {
    Reject("the directory says that the attempt was aborted");
  } else if (attempt_.IsOnlySide(view)) {
    // Rule 12.
    ballot_.Start(WitnessBallot::Purpose::kTakeover);
  }
}

// Rule 11. Until the votes arrive, OnTimer's requests find the source's fence or its settlement.
void IncomingMigration::OnCommitted(const VmView& view) {
  if (may_settle_ || view.is_owner_fenced || ballot_.HasQuorum()) return StartSettling();
  ballot_.Start(WitnessBallot::Purpose::kDecision);
}

void IncomingMigration::OnBallotEnded() {
  if (state_ != State::kReady) {
    if (ballot_.HasQuorum()) StartSettling();
  } else if (ballot_.HasOtherSideWon()) {
    Reject("a witness says that the attempt was aborted");
  } else {
    Request(Transition::kCommit);
  }
}

void IncomingMigration::StartSettling() {
  may_settle_ = true;
  Request(Transition::kSettle);
}

void IncomingMigration::OnView(const VmView& view) {
  if (state_ == State::kReady) return OnReadyView(view);
  const Verdict verdict = attempt_.GetVerdict(view);
  if (verdict == Verdict::kCommitted && state_ == State::kGated) return OnCommitted(view);
  // Rule 5. An abort reaches a destination that has run the guest only after a rollback that no
  // host could detect. The source runs the VM then, and ClaimAudit stops a copy that is past the
  // gate.
  if (verdict == Verdict::kAborted) {
    if (state_ == State::kGated) context_.vms.Remove(attempt_.GetId().vm);
    is_settled_ = true;
    return Enter(State::kFinished);
  }
  if (verdict != Verdict::kSettled && verdict != Verdict::kLater) return;
  is_settled_ = true;
  if (state_ == State::kGated) {
    context_.counters.Add(Counter::kGatesOpenedByDirectory);
    OpenGate();
  }
  FinishIfSettled();
}

// Rule 5.
void IncomingMigration::RunGuest() {
  Enter(State::kGated);
  has_run_ = true;
  attempt_.SetUncontested();
  may_settle_ =
      attempt_.GetWitnesses().empty() || IsMutated(context_.mutation, Mutation::kActWithoutVotes);
  Vm& vm = context_.vms.Add(std::move(copy_));
  vm.RunGated(attempt_.GetId().epoch);
  for (const LoggedFrame& frame : std::exchange(frame_log_, {})) {
    context_.router.ReplayFrame(frame.from, AsBytes(frame.body));
  }
  attempt_.Report(MigrationPhase::kResumed);
  attempt_.Send(Message::RESUMED);
  // After RELEASE, CONFIRM is a round trip away, and the directory's call would only delay it.
  request_ = nullptr;
  if (IsMutated(context_.mutation, Mutation::kNoOutputGate)) OpenGate();
}

void IncomingMigration::OpenGate() {
  Enter(State::kOpen);
  if (!std::exchange(may_settle_, true)) request_ = nullptr;
  attempt_.Report(MigrationPhase::kGateOpened);
  Vm& vm = *context_.vms.Find(attempt_.GetId().vm);
  vm.Run(attempt_.GetId().epoch);
  if (!IsMutated(context_.mutation, Mutation::kNoDestinationMarker)) owner_.AnnounceRoute(vm);
  gate_delay_ = state_start_ - final_time_;
  SendGateDelay(Message::OPENED);
  // The directory's call wakes threads, which would delay the acknowledgments that the gate held.
  timer_.StartAfter(kPostHandoffDelay);
}

void IncomingMigration::SendGateDelay(Attempt::Kind kind) const {
  Message message;
  message.set_kind(kind);
  message.set_gate_delay_us(ToMicroseconds(gate_delay_));
  if (const std::optional<uint64_t> stall_us = owner_.GetPeerStallMicroseconds(attempt_.GetId())) {
    message.set_peer_stall_us(*stall_us);
  }
  attempt_.Send(std::move(message), Urgency::kBatched);
}

void IncomingMigration::FinishIfSettled() {
  if (!is_settled_ || !owner_.HaveReachablePeersFenced(attempt_.GetId().vm)) return;
  SendGateDelay(Message::SETTLED);
  Enter(State::kFinished);
}

}  // namespace cutover
