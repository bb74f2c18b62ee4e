#include "migration/migrator.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "migration/arrival_memory.h"
#include "migration/witness_selection.h"

namespace cutover {
namespace {

using Message = wire::AttemptMessage;

constexpr Duration kCleanupInterval = 100ms;
// An unreachable peer finds a destroyed VM's record by itself.
constexpr Duration kDestructionAnnouncementTime = 10s;

template <typename Attempts>
auto GetAttemptsOf(Attempts& attempts, VmId vm) {
  return std::ranges::subrange(attempts.lower_bound({vm, 0}),
                               attempts.upper_bound({vm, UINT64_MAX}));
}

}  // namespace

Migrator::Migrator(MigrationContext& context, Reserver reserve)
    : context_(context),
      reserve_(std::move(reserve)),
      tombstones_(context),
      witness_holds_(context),
      prepare_responder_(context),
      begin_timer_(context.timers, [this] { BeginNextAttempt(); }),
      cleanup_timer_(context.timers, [this] { RemoveFinished(); }) {
  context_.router.GetRoutes().SetOrphanHandler(
      [this](const records::VmRecord& record) { InquireOfDestination(record); });
}

void Migrator::Start(Vm& vm, const HostRef& destination, const MigrationRequest& request,
                     Callback done) {
  // Attempts take even epochs, and each reserves the odd one above it.
  const AttemptId id{vm.GetId(), (vm.GetEpoch() | 1) + 1};
  if (request.waits_for_record && !IsMutated(context_.mutation, Mutation::kAnswerBeforeRecord)) {
    record_callbacks_[id] = std::make_shared<Callback>(std::move(done));
  } else {
    callbacks_[id] = std::move(done);
  }
  outgoing_[id] = std::make_unique<OutgoingMigration>(context_, static_cast<OutgoingOwner&>(*this),
                                                      vm, id, destination, request);
  if (waiting_attempts_.empty()) {
    next_begin_time_ = std::max(next_begin_time_, context_.timers.Now());
    begin_timer_.StartAt(next_begin_time_);
  }
  waiting_attempts_.push_back(id);
}

// An attempt that was cancelled while it waited uses no interval.
void Migrator::BeginNextAttempt() {
  const auto found = outgoing_.find(waiting_attempts_.front());
  waiting_attempts_.pop_front();
  if (found != outgoing_.end() && found->second->IsActive()) {
    next_begin_time_ += context_.options.attempt_interval;
    found->second->Begin();
  }
  if (!waiting_attempts_.empty()) begin_timer_.StartAt(next_begin_time_);
}

void Migrator::AnnounceRoute(const Vm& vm) {
  StartMarkers(vm, MakeRoute(vm.GetId(), vm.GetEpoch(), context_.self), Urgency::kBatched);
}

void Migrator::AnnounceDestruction(const Vm& vm) {
  wire::Route route = MakeRoute(vm.GetId(), vm.GetEpoch() + 1, context_.self);
  route.set_is_gone(true);
  StartMarkers(vm, route, Urgency::kUrgent);
}

void Migrator::StartMarkers(const Vm& vm, const wire::Route& route, Urgency urgency) {
  markers_.erase(vm.GetId());
  markers_.try_emplace(vm.GetId(), context_, PeerBroadcast::Kind::kMarker, vm.GetEndpoint(), route,
                       urgency);
  cleanup_timer_.StartNoLaterThan(context_.timers.Now() + kCleanupInterval);
}

bool Migrator::HaveReachablePeersFenced(VmId vm) const {
  const auto found = markers_.find(vm);
  const Duration timeout = context_.options.prepare_timeout;
  return found == markers_.end() || found->second.HaveReachablePeersReplied(timeout) ||
         found->second.GetAge() >= 2 * timeout;
}

std::optional<uint64_t> Migrator::GetPeerStallMicroseconds(AttemptId attempt) const {
  const auto found = markers_.find(attempt.vm);
  if (found == markers_.end() || found->second.GetEpoch() != attempt.epoch) return std::nullopt;
  return found->second.GetPeerStallMicroseconds();
}

void Migrator::OnAttemptEnded(const v1::AttemptSummary& summary) {
  // The VM's next owner announces its route from here on.
  if (summary.outcome() == v1::MIGRATION_OUTCOME_COMPLETED) markers_.erase(VmId{summary.vm_id()});
  context_.observer.OnAttemptEnded(summary);
  ended_.push_back(summary);
  cleanup_timer_.StartNoLaterThan(context_.timers.Now() + kPostHandoffDelay);
}

void Migrator::OnAttemptRecorded() { cleanup_timer_.StartNoLaterThan(context_.timers.Now()); }

void Migrator::InquireOfDestination(const records::VmRecord& record) {
  wire::Control control;
  Message& inquiry = *control.mutable_to_destination();
  inquiry.set_kind(Message::INQUIRE);
  inquiry.set_vm(record.spec().id());
  inquiry.set_epoch(record.attempt_epoch());
  inquiry.set_destination_incarnation(record.destination().incarnation());
  Link& link = context_.router.GetLinks().GetLink(HostRef::FromProto(record.destination()));
  link.SendControl(control, Urgency::kBatched);
}

void Migrator::OnControl(Link& from, const wire::Control& control) {
  const auto find_outgoing = [&](const auto& message) {
    const auto found = outgoing_.find({VmId{message.vm()}, message.epoch()});
    return found == outgoing_.end() ? nullptr : found->second.get();
  };
  if (control.has_to_destination()) {
    OnDestinationMessage(from, control.to_destination(), /*is_checked=*/false);
  } else if (control.has_to_source()) {
    if (OutgoingMigration* outgoing = find_outgoing(control.to_source())) {
      outgoing->OnMessage(from.GetHost(), control.to_source());
    } else if (control.to_source().kind() == Message::READY) {
      // The attempt has ended, so it was aborted unless the destination has run the guest. That one
      // ignores ABORT, as does one whose source was this host's predecessor.
      SendAbort(from, {VmId{control.to_source().vm()}, control.to_source().epoch()});
    }
    if (control.to_source().kind() == Message::OPENED) {
      cleanup_timer_.StartNoLaterThan(context_.timers.Now() + kPostHandoffDelay);
    }
  } else if (control.has_prepare()) {
    OnPrepare(from, control.prepare());
  } else if (control.has_prepare_reply()) {
    if (IsIntroductionReply(control.prepare_reply())) {
      context_.introducer.OnReply(from.GetHost().id, control.prepare_reply());
    } else if (OutgoingMigration* outgoing = find_outgoing(control.prepare_reply())) {
      outgoing->OnPrepareReply(from.GetHost(), control.prepare_reply());
    }
  } else if (control.has_marker_reply()) {
    const wire::PeerReply& reply = control.marker_reply();
    for (const auto& [id, outgoing] : GetAttemptsOf(outgoing_, VmId{reply.vm()})) {
      outgoing->OnMarkerReply(reply);
    }
    if (const auto found = markers_.find(VmId{reply.vm()}); found != markers_.end()) {
      found->second.OnReply(reply);
    }
  } else if (control.has_staging_request()) {
    write_stager_.OnRequest(control.staging_request());
  } else if (control.has_staged_write()) {
    const wire::StagedWrite& write = control.staged_write();
    const auto found = incoming_.find({VmId{write.vm()}, write.epoch()});
    if (found != incoming_.end()) found->second->StageWrite(AsBytes(write.data()));
  } else {
    OnWitnessControl(from, control);
  }
}

void Migrator::OnWitnessControl(Link& from, const wire::Control& control) {
  if (control.has_vote_request()) {
    OnVoteRequest(from, control.vote_request());
  } else if (control.has_vote_reply()) {
    OnVoteReply(from.GetHost(), control.vote_reply());
  } else if (control.has_witness_hold()) {
    witness_holds_.OnHold(from.GetHost(), control.witness_hold());
  } else if (control.has_witness_hold_query()) {
    OnHoldQuery(from, control.witness_hold_query());
  } else if (control.has_witness_release()) {
    witness_holds_.OnRelease(from.GetHost(), control.witness_release());
  } else if (control.has_witness_status_query()) {
    SendWitnessStatus(context_, from);
  } else if (control.has_witness_status()) {
    context_.peer_witness_statuses[from.GetHost().id].status = control.witness_status();
  }
}

// The witness ignores the answer of a side's successor.
void Migrator::OnHoldQuery(Link& from, const wire::WitnessRelease& query) {
  const AttemptId id{VmId{query.vm()}, query.epoch()};
  const auto outgoing = outgoing_.find(id);
  if (outgoing != outgoing_.end() && outgoing->second->MayNeedVotes()) return;
  const auto incoming = incoming_.find(id);
  if (incoming != incoming_.end() && incoming->second->MayNeedVotes()) return;
  wire::Control control;
  *control.mutable_witness_release() = query;
  control.mutable_witness_release()->set_has_run(
      incoming != incoming_.end() ? incoming->second->HasRun()
                                  : tombstones_.Find(id.vm).last_run_epoch >= id.epoch);
  from.SendControl(control, Urgency::kBatched);
}

void Migrator::OnVoteRequest(Link& from, const wire::Vote& request) {
  wire::Control control;
  *control.mutable_vote_reply() = request;
  control.mutable_vote_reply()->set_result(votes_.CastVote(request));
  from.SendControl(control, Urgency::kUrgent);
}

void Migrator::OnVoteReply(const HostRef& from, const wire::Vote& reply) {
  const AttemptId id{VmId{reply.vm()}, reply.epoch()};
  if (const auto found = outgoing_.find(id); found != outgoing_.end()) {
    found->second->OnVote(from, reply);
  }
  if (const auto found = incoming_.find(id); found != incoming_.end()) {
    found->second->OnVote(from, reply);
  }
}

void Migrator::OnPrepare(const Link& from, const wire::Announcement& prepare) {
  prepare_responder_.OnPrepare(from, prepare);
  if (!IsIntroduction(prepare)) return;
  const auto active =
      std::ranges::find_if(outgoing_, [](const auto& entry) { return entry.second->IsActive(); });
  if (active == outgoing_.end()) return;
  context_.introducer.RelayIntroduction(prepare, active->second->GetAttempt().GetDestination());
}

void Migrator::OnDestinationMessage(Link& from, const Message& message, bool is_checked) {
  const AttemptId id{VmId{message.vm()}, message.epoch()};
  const bool is_inquiry = message.kind() == Message::INQUIRE;
  if (message.destination_incarnation() != context_.self.incarnation) {
    // The source ignores this but for its sender, from which it learns of the restart.
    if (!is_inquiry) SendToSource(from, id, Message::REJECT, "the destination has restarted");
    return;
  }
  RetireIncoming(id.vm);
  if (const auto found = incoming_.find(id); found != incoming_.end()) {
    IncomingMigration& incoming = *found->second;
    if (is_inquiry || from.GetHost().IsSameIncarnation(incoming.GetAttempt().GetSource())) {
      incoming.OnMessage(message);
    }
    if (is_inquiry && incoming.IsFinished() && !incoming.HasRun()) RecordOrphanedAttempt(id);
    return;
  }
  OnInactiveAttemptMessage(from, id, message, is_checked);
}

void Migrator::OnInactiveAttemptMessage(Link& from, AttemptId id, const Message& message,
                                        bool is_checked) {
  const bool is_inquiry = message.kind() == Message::INQUIRE;
  Tombstone tombstone = tombstones_.Find(id.vm);
  if (id.epoch < tombstone.epoch) {
    // Either it is settled, or this host will never run it. Its record may still be open, because a
    // later attempt that was cancelled before its intent leaves a tombstone too.
    if (is_inquiry) return RecordOrphanedAttempt(id);
    // A copy that is still sealed for the attempt is older than the one that ran here. The
    // directory cannot say so once a restore has erased the result and the VM is destroyed.
    if (id.epoch <= tombstone.last_run_epoch) SendToSource(from, id, Message::SETTLED, "");
    return;
  }
  if (id.epoch > tombstone.epoch) {
    if (!is_checked && tombstones_.MayHaveForgotten(id)) {
      CheckUnknownAttempt(from.GetHost(), id, message);
      return;
    }
    const absl::Status status = message.kind() == Message::RESERVE
                                    ? Reserve(from, id, message)
                                    : absl::AbortedError("the destination has no reservation");
    // The source repeats RESERVE, by when admission may have decided.
    if (status.ok() || (message.kind() == Message::RESERVE && absl::IsAborted(status))) return;
    tombstone = {id.epoch, false, std::string(status.message())};
    tombstones_.Add(id.vm, tombstone);
  }
  if (is_inquiry) {
    if (!tombstone.has_run) RecordOrphanedAttempt(id);
  } else {
    SendToSource(from, id, tombstone.has_run ? Message::SETTLED : Message::REJECT,
                 tombstone.reason);
  }
}

// An attempt that has ended gets no answer: its source learns the result from the directory.
void Migrator::CheckUnknownAttempt(const HostRef& sender, AttemptId id, const Message& message) {
  tombstones_.CheckAttempt(id, [this, sender, message] {
    Link& link = context_.router.GetLinks().GetLink(sender);
    if (link.GetHost().IsSameIncarnation(sender)) {
      OnDestinationMessage(link, message, /*is_checked=*/true);
    }
  });
}

absl::Status Migrator::Reserve(const Link& from, AttemptId id, const Message& message) {
  if (const uint32_t version = GetStateVersion(message.spec());
      message.state_version() != version) {
    return absl::FailedPreconditionError(
        fmt::format("{} holds VM state of version {}, and the source has version {}",
                    context_.self.name, version, message.state_version()));
  }
  if (VmId{message.spec().id()} != id.vm || from.IsLocal()) {
    return absl::InvalidArgumentError("the reservation is malformed");
  }
  // A source records its intent before it reserves, so every earlier attempt has ended.
  if (OutgoingMigration* outgoing = FindOutgoing(id.vm);
      outgoing != nullptr && outgoing->GetAttempt().GetId() < id) {
    outgoing->OnLaterAttempt();
  }
  if (IncomingMigration* earlier = FindReceiving(id.vm);
      earlier != nullptr && earlier->GetAttempt().GetId() < id) {
    earlier->Reject("a later attempt has begun");
  }
  if (context_.vms.Find(id.vm) != nullptr || FindReceiving(id.vm) != nullptr) {
    return absl::AlreadyExistsError(fmt::format("{} already holds the VM", context_.self.name));
  }
  // A source of version 0.6.0 has missed an update if that overlapped the VM's move to it.
  records::VmRecord record;
  const bool is_record_newer = record.ParseFromString(message.record()) &&
                               record.spec().id() == message.spec().id() &&
                               record.spec().revision() > message.spec().revision();
  const v1::VmSpec& spec = is_record_newer ? record.spec() : message.spec();
  absl::StatusOr<std::shared_ptr<GuestMemory>> memory = reserve_(spec);
  if (!memory.ok()) return memory.status();
  const uint64_t state_bytes = std::min(message.state_memory_bytes(), kMaxVmMemoryBytes);
  uint64_t expected_bytes = state_bytes;
  for (const auto& [other_id, other] : incoming_) expected_bytes += other->GetExpectedStateBytes();
  CUTOVER_RETURN_IF_ERROR(ChargeArrival(context_.router.GetContext().memory, expected_bytes));
  context_.directory.OfferRecord(id.vm, message.record());
  incoming_[id] =
      std::make_unique<IncomingMigration>(context_, static_cast<IncomingOwner&>(*this), id, spec,
                                          from.GetHost(), *std::move(memory), state_bytes);
  cleanup_timer_.StartNoLaterThan(context_.timers.Now() + kCleanupInterval);
  return absl::OkStatus();
}

// Replaces the VM's finished attempts with a tombstone.
void Migrator::RetireIncoming(VmId vm) {
  const auto attempts = GetAttemptsOf(incoming_, vm);
  for (auto entry = attempts.begin(); entry != attempts.end();) {
    if (!entry->second->IsFinished()) {
      ++entry;
      continue;
    }
    tombstones_.Add(
        vm, {entry->first.epoch, entry->second->HasRun(), "the destination discarded its copy"});
    if (!entry->second->HasRun()) RecordRejectedAttempt(entry->first);
    entry = incoming_.erase(entry);
  }
}

// The source is fenced and this host has rejected the attempt, so the VM is lost.
void Migrator::RecordOrphanedAttempt(AttemptId id) {
  if (!orphan_requests_.contains(id)) context_.counters.Add(Counter::kOrphanedAttempts);
  RecordRejectedAttempt(id);
}

// The source may have died. No later incarnation of this host could then say that it holds no copy,
// so the VM would not show as lost.
void Migrator::RecordRejectedAttempt(AttemptId id) {
  if (orphan_requests_.contains(id)) return;
  orphan_requests_[id] =
      context_.directory.Apply({Transition::kAbandon, id}, [this, id](const VmView& view) {
        const auto finished = orphan_requests_.extract(id);
        if (view.is_owner_fenced) context_.router.GetRoutes().Update(view);
      });
}

std::vector<v1::AttemptSummary> Migrator::TakeMeasuredAttempts() {
  std::vector<v1::AttemptSummary> measured;
  for (v1::AttemptSummary& summary : std::exchange(ended_, {})) {
    const OutgoingMigration& outgoing = *outgoing_.at({VmId{summary.vm_id()}, summary.epoch()});
    summary.set_blackout_us(outgoing.GetBlackoutMicroseconds());
    (outgoing.IsAwaitingGate() ? ended_ : measured).push_back(std::move(summary));
  }
  return measured;
}

void Migrator::RecordHistory(const OutgoingMigration& outgoing) {
  v1::AttemptSummary summary = outgoing.GetSummary();
  summary.set_blackout_us(outgoing.GetBlackoutMicroseconds());
  const AttemptId id{VmId{summary.vm_id()}, summary.epoch()};
  std::function<void()> done;
  if (const auto found = record_callbacks_.find(id); found != record_callbacks_.end()) {
    done = [this, id, summary, weak_callback = std::weak_ptr(found->second)] {
      const std::shared_ptr<Callback> callback = weak_callback.lock();
      if (callback == nullptr) return;
      record_callbacks_.erase(id);
      (*callback)(summary);
    };
  }
  const bool is_followed = callbacks_.size() > callbacks_.count(id);
  context_.directory.RecordAttempt(summary, is_followed, std::move(done));
}

void Migrator::RemoveFinished() {
  std::vector<VmId> finished;
  for (const auto& [id, incoming] : incoming_) {
    incoming->CheckMemory();
    if (incoming->IsFinished()) finished.push_back(id.vm);
  }
  for (const VmId vm : finished) RetireIncoming(vm);
  const std::vector<v1::AttemptSummary> measured = TakeMeasuredAttempts();
  for (const auto& [id, outgoing] : outgoing_) {
    if (outgoing->IsFinished()) RecordHistory(*outgoing);
  }
  std::erase_if(outgoing_, [](const auto& entry) { return entry.second->IsFinished(); });
  std::erase_if(markers_, [&](const auto& entry) {
    // An attempt that has not finished has yet to report the peers' stall.
    if (incoming_.contains({entry.first, entry.second.GetEpoch()})) return false;
    return entry.second.IsComplete() || (context_.vms.Find(entry.first) == nullptr &&
                                         entry.second.GetAge() > kDestructionAnnouncementTime);
  });
  if (!incoming_.empty() || !outgoing_.empty() || !markers_.empty()) {
    cleanup_timer_.StartAfter(kCleanupInterval);
  }
  for (const v1::AttemptSummary& summary : measured) {
    context_.observer.OnAttemptMeasured(summary);
    const auto callback = callbacks_.extract({VmId{summary.vm_id()}, summary.epoch()});
    if (callback) callback.mapped()(summary);
  }
}

OutgoingMigration* Migrator::FindOutgoing(VmId vm) const {
  for (const auto& [id, outgoing] : GetAttemptsOf(outgoing_, vm)) {
    if (outgoing->IsActive()) return outgoing.get();
  }
  return nullptr;
}

IncomingMigration* Migrator::FindReceiving(VmId vm) const {
  for (const auto& [id, incoming] : GetAttemptsOf(incoming_, vm)) {
    if (incoming->IsReceiving()) return incoming.get();
  }
  return nullptr;
}

std::optional<TransitionRequest> Migrator::GetClaim(VmId vm) const {
  if (const OutgoingMigration* outgoing = FindOutgoing(vm)) {
    if (!outgoing->HasBegun()) return std::nullopt;
    return outgoing->GetAttempt().CreateRequest(
        outgoing->IsSealed() ? Transition::kClaimHandoff : Transition::kBegin, Urgency::kBatched);
  }
  for (const auto& [id, incoming] : GetAttemptsOf(incoming_, vm)) {
    if (!incoming->IsReady() && !incoming->IsGated()) continue;
    return incoming->GetAttempt().CreateRequest(
        incoming->MaySettle() ? Transition::kSettle : Transition::kClaimHandoff, Urgency::kBatched);
  }
  return std::nullopt;
}

bool Migrator::HasUnrecordedAttempt(AttemptId attempt) const {
  return std::ranges::any_of(GetAttemptsOf(outgoing_, attempt.vm),
                             [&](const auto& entry) {
                               // The VM has been back since one that moved it, so that one settled.
                               return entry.first < attempt && !entry.second->IsFinished() &&
                                      !entry.second->HasMovedVm();
                             }) ||
         std::ranges::any_of(GetAttemptsOf(incoming_, attempt.vm), [&](const auto& entry) {
           return entry.first < attempt && !entry.second->IsRecorded();
         });
}

bool Migrator::IsIdle() const {
  const auto is_finished = [](const auto& entry) { return entry.second->IsFinished(); };
  // A rejected attempt is recorded once it is retired.
  const auto is_settled = [](const auto& entry) {
    return entry.second->IsFinished() && entry.second->HasRun();
  };
  return std::ranges::all_of(outgoing_, is_finished) &&
         std::ranges::all_of(incoming_, is_settled) && orphan_requests_.empty();
}

}  // namespace cutover
