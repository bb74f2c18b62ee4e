#include "migration/witness_ballot.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "directory/records/names.h"

namespace cutover {
namespace {

// From this age of a ballot on, each repeat also reads the fences of the silent witnesses.
constexpr Duration kMaxRepeatInterval = 100ms;

}  // namespace

WitnessBallot::WitnessBallot(Attempt& attempt, std::function<void()> on_change)
    : attempt_(attempt),
      context_(attempt.GetContext()),
      on_change_(std::move(on_change)),
      timer_(context_.timers, [this] { SendRequests(); }),
      hold_timer_(context_.timers, [this] { SendHolds(); }) {}

void WitnessBallot::Connect() const {
  for (const HostRef& host : attempt_.GetWitnesses()) {
    context_.router.GetLinks().GetLink(host).Probe(context_.timers.Now());
  }
}

void WitnessBallot::Start(Purpose purpose) {
  if (has_quorum_ || purpose_ == purpose || purpose_ == Purpose::kDecision) return;
  purpose_ = purpose;
  start_time_ = context_.timers.Now();
  witnesses_.clear();
  for (const HostRef& host : attempt_.GetWitnesses()) witnesses_.push_back({.host = host});
  if (!witnesses_.empty()) SendRequests();
}

void WitnessBallot::Stop() {
  timer_.Stop();
  hold_timer_.Stop();
  witnesses_.clear();
}

void WitnessBallot::SendHolds() {
  wire::Control control;
  wire::WitnessHold& hold = *control.mutable_witness_hold();
  hold.set_vm(static_cast<uint64_t>(attempt_.GetId().vm));
  hold.set_epoch(attempt_.GetId().epoch);
  hold.set_vm_name(attempt_.GetSpec().name());
  *hold.mutable_source() = attempt_.GetSource().ToProto();
  *hold.mutable_destination() = attempt_.GetDestination().ToProto();
  for (const HostRef& host : attempt_.GetWitnesses()) {
    Link& link = context_.router.GetLinks().GetLink(host);
    if (link.GetHost().IsSameIncarnation(host)) link.SendControl(control, Urgency::kBatched);
  }
  if (!attempt_.GetWitnesses().empty()) StartHolds();
}

void WitnessBallot::SendRequests() {
  const Duration age = context_.timers.Now() - start_time_;
  timer_.StartAfter(std::max(attempt_.GetRepeatInterval(), std::min(age / 2, kMaxRepeatInterval)));
  wire::Control control;
  wire::Vote& request = *control.mutable_vote_request();
  request.set_vm(static_cast<uint64_t>(attempt_.GetId().vm));
  request.set_epoch(attempt_.GetId().epoch);
  request.set_is_for_source(attempt_.IsSource());
  request.set_is_takeover(purpose_ == Purpose::kTakeover);
  for (Witness& witness : witnesses_) {
    if (witness.answer != Answer::kPending) continue;
    context_.router.GetLinks().GetLink(witness.host).SendControl(control, Urgency::kUrgent);
    if (age >= kMaxRepeatInterval && witness.fence_read == nullptr) ReadFence(witness);
  }
}

void WitnessBallot::ReadFence(Witness& witness) {
  witness.fence_read = context_.directory.ReadFence(witness.host, [this, &witness](bool is_fenced) {
    const RequestHandle finished = std::exchange(witness.fence_read, nullptr);
    if (is_fenced) SetAnswer(witness, Answer::kFenced);
  });
}

// A witness's successor knows nothing of its votes.
void WitnessBallot::OnReply(const HostRef& from, const wire::Vote& reply) {
  const auto witness = std::ranges::find_if(
      witnesses_, [&](const Witness& entry) { return entry.host.IsSameIncarnation(from); });
  if (witness == witnesses_.end() || reply.is_takeover() != (purpose_ == Purpose::kTakeover)) {
    return;
  }
  if (reply.result() == wire::Vote::GRANTED) return SetAnswer(*witness, Answer::kGranted);
  SetAnswer(*witness, reply.result() == wire::Vote::REFUSED ? Answer::kRefused : Answer::kUnknown);
}

void WitnessBallot::SetAnswer(Witness& witness, Answer answer) {
  if (witness.answer != Answer::kPending) return;
  witness.answer = answer;
  const auto count_answers = [this](Answer counted) {
    return static_cast<size_t>(std::ranges::count(witnesses_, counted, &Witness::answer));
  };
  const size_t granted_count = count_answers(Answer::kGranted);
  const size_t half_count = witnesses_.size() / 2;
  if (purpose_ == Purpose::kDecision) {
    has_quorum_ = granted_count + count_answers(Answer::kFenced) >= witnesses_.size() - half_count;
    if (!has_quorum_) return;
  } else if (granted_count > half_count ||
             IsMutated(context_.mutation, Mutation::kTakeOverWithoutVotes)) {
    has_quorum_ = true;
    context_.counters.Add(Counter::kTakeovers);
    attempt_.SetUncontested();
  } else if (granted_count + count_answers(Answer::kPending) <= half_count) {
    has_other_side_won_ = count_answers(Answer::kRefused) > 0;
    attempt_.SetTakeoverFailed();
  } else {
    return;
  }
  Stop();
  on_change_();
}

std::string WitnessBallot::GetWaitReason() const {
  std::set<std::string> names;
  for (const Witness& witness : witnesses_) {
    if (witness.answer == Answer::kPending) names.insert(witness.host.name);
  }
  if (names.empty()) return "";
  return fmt::format("waiting for the handoff's witnesses ({}) to vote or to be fenced",
                     JoinNames(names));
}

}  // namespace cutover
