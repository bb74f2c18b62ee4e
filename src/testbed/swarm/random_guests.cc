#include "swarm/random_guests.h"

#include <algorithm>

#include "simulator/compact_memory.h"
#include "swarm/draw.h"
#include "swarm/memory_oracle.h"
#include "swarm/port_oracle.h"

namespace cutover::swarm {
namespace {

constexpr Duration kMaxTimerDelay = 50ms;
constexpr std::array kCallNames = {"bind", "rebind", "close", "notify",
                                   "map",  "unmap",  "write", "read"};

std::string DescribeCall(const OutstandingCall& call) {
  return fmt::format("{} {}: local {}, vm {} index {}",
                     kCallNames.at(static_cast<size_t>(call.kind)), call.stamp, call.local_index,
                     GetGuestId(call.peer), call.remote_index);
}

void CheckRouteEpoch(const GuestContext& guest, const OutstandingCall& call, Epoch epoch) {
  // A rebind reports the route of whichever half ended last.
  if (call.kind == CallKind::kRebind) return;
  const Epoch previous = std::exchange(guest.model.peers[call.peer].route_epoch, epoch);
  if (epoch < previous && !guest.IsEitherGone(call.peer)) {
    guest.Report("its route to vm {} went back from epoch {} to {}", GetGuestId(call.peer),
                 previous, epoch);
  }
}

void RecordResult(const GuestContext& guest, const OutstandingCall& call,
                  const Completion& completion) {
  const ResultCode code = completion.result.code;
  switch (call.kind) {
    case CallKind::kBind:
    case CallKind::kRebind:
      RecordBindResult(guest, call, code);
      break;
    case CallKind::kNotify:
      RecordNotifyResult(guest, call, code);
      break;
    case CallKind::kMap:
      RecordMapResult(guest, call, code);
      break;
    case CallKind::kWrite:
      RecordWriteResult(guest, call, code);
      break;
    case CallKind::kRead:
      CheckReadResult(guest, call, completion);
      break;
    case CallKind::kClose:
    case CallKind::kUnmap:
      if (code != ResultCode::kOk && !guest.IsEitherGone(call.peer)) {
        guest.Report("{} ended with {}", DescribeCall(call), GetResultName(code));
      }
  }
}

}  // namespace

RandomGuests::RandomGuests(std::vector<GuestBehavior> behaviors, uint64_t seed)
    : random_(seed), guests_(behaviors.size()) {
  for (size_t index = 0; index < guests_.size(); ++index) {
    Guest& guest = guests_[index];
    guest.behavior = behaviors[index];
    for (PageIndex page = 0; page < guest.behavior.private_page_count; ++page) {
      guest.model.page_seeds.push_back(random_.DrawBool(0.7) ? random_.DrawBits() : 0);
    }
    committed_models_.push_back(&guest.model);
  }
}

void RandomGuests::Attach(simulator::Violations& violations, std::function<bool(VmId)> is_gone,
                          simulator::Fabric::TraceSink trace_sink) {
  violations_ = &violations;
  is_gone_ = std::move(is_gone);
  trace_sink_ = std::move(trace_sink);
}

std::shared_ptr<GuestMemory> RandomGuests::CreateImage(size_t index) const {
  const std::vector<uint64_t>& seeds = guests_[index].model.page_seeds;
  auto image =
      std::make_shared<simulator::CompactMemory>((kSharedPageCount + seeds.size()) * kPageSize);
  for (size_t page = 0; page < seeds.size(); ++page) {
    if (seeds[page] != 0)
      image->Fill((kSharedPageCount + page) * kPageSize, kPageSize, seeds[page]);
  }
  return image;
}

void RandomGuests::OnGateOpened(AttemptId attempt) {
  const size_t index = GetGuestIndex(attempt.vm);
  if (index < guests_.size() && guests_[index].model.epoch == attempt.epoch) Commit(index);
}

void RandomGuests::Commit(size_t index) {
  guests_[index].model_at_cut.reset();
  committed_models_[index] = &guests_[index].model;
}

GuestContext RandomGuests::EnterGuest(Vcpu& vcpu) {
  const size_t index = GetGuestIndex(vcpu.GetVmId());
  Guest& guest = guests_.at(index);
  if (guest.model_at_cut && vcpu.GetEpoch() != guest.model.epoch) {
    guest.model = *guest.model_at_cut;
    Commit(index);
  }
  if (vcpu.IsGated() && !guest.model_at_cut) {
    committed_models_[index] = &guest.model_at_cut.emplace(guest.model);
  }
  const GuestContext context{vcpu, index, guest.model, committed_models_, is_gone_, *violations_};
  Stamp& last_callback = vcpu.GetRegisters()[0];
  if (last_callback != guest.model.last_callback) {
    context.Report("P4: it resumed from the state after callback {}, expected {}", last_callback,
                   guest.model.last_callback);
  }
  last_callback = guest.model.last_callback = ++stamp_;
  if (std::exchange(guest.model.epoch, vcpu.GetEpoch()) != vcpu.GetEpoch()) CheckOwnStores(context);
  if (const TimePoint last = std::exchange(guest.model.time, vcpu.GetTime());
      last > vcpu.GetTime()) {
    context.Report("its clock went back by {} s", ToSeconds(last - vcpu.GetTime()));
  }
  return context;
}

void RandomGuests::CheckState(const GuestContext& guest) {
  CheckSharedPages(guest);
  CheckPorts(guest);
}

void RandomGuests::Act(const GuestContext& guest, GuestAction action) {
  if (!violations_->IsEmpty()) return;
  const size_t call_count = guest.model.calls.size();
  PerformAction(guest, action, ++stamp_, random_);
  if (trace_sink_ && guest.model.calls.size() > call_count) {
    trace_sink_(fmt::format("vm {} calls {}", GetGuestId(guest.index),
                            DescribeCall(guest.model.calls.back())));
  }
  if (action <= GuestAction::kTakePending) CheckPorts(guest);
}

void RandomGuests::ActInBurst(const GuestContext& guest) {
  const GuestBehavior& behavior = guests_[guest.index].behavior;
  for (uint64_t count = 1 + random_.DrawBelow(behavior.max_burst_length); count > 0; --count) {
    Act(guest, static_cast<GuestAction>(DrawWeightedIndex(random_, behavior.action_weights)));
  }
}

void RandomGuests::SetTimer(const GuestContext& guest) {
  const double mean_seconds = ToSeconds(guests_[guest.index].behavior.mean_interval);
  const Duration delay =
      std::min(FromSeconds(random_.DrawExponential(mean_seconds)), kMaxTimerDelay);
  guest.model.timer_deadline = guest.vcpu.GetTime() + delay;
  guest.vcpu.SetTimer(guest.model.timer_deadline);
}

void RandomGuests::OnTimer(Vcpu& vcpu) {
  const GuestContext guest = EnterGuest(vcpu);
  CheckState(guest);
  if (vcpu.GetTime() < guest.model.timer_deadline) guest.Report("its timer fired early");
  guest.model.timer_deadline = kNever;
  if (is_stopped_) return;
  ActInBurst(guest);
  SetTimer(guest);
}

void RandomGuests::OnInterrupt(Vcpu& vcpu) {
  const GuestContext guest = EnterGuest(vcpu);
  CheckState(guest);
  guest.model.is_interrupted = true;
  if (random_.DrawBool(guests_[guest.index].behavior.interrupt_response_probability)) {
    Act(guest, GuestAction::kTakePending);
  }
}

void RandomGuests::OnCompletions(Vcpu& vcpu, std::span<const Completion> completions) {
  for (const Completion& completion : completions) HandleCompletion(vcpu, completion);
}

void RandomGuests::HandleCompletion(Vcpu& vcpu, const Completion& completion) {
  const GuestContext guest = EnterGuest(vcpu);
  ++completion_count_;
  const auto entry =
      std::ranges::find(guest.model.calls, completion.cookie[0], &OutstandingCall::stamp);
  if (entry == guest.model.calls.end() || vcpu.IsGated()) {
    guest.Report("call {} completed twice, or behind the gate", completion.cookie[0]);
    return;
  }
  const OutstandingCall call = *entry;
  guest.model.calls.erase(entry);
  if (trace_sink_) {
    trace_sink_(fmt::format("vm {} got {} for {}", vcpu.GetVmId(),
                            GetResultName(completion.result.code), DescribeCall(call)));
  }
  CheckRouteEpoch(guest, call, completion.remote_epoch);
  RecordResult(guest, call, completion);
  CheckState(guest);
  const GuestBehavior& behavior = guests_[guest.index].behavior;
  if (!is_stopped_ && random_.DrawBool(behavior.completion_response_probability)) {
    Act(guest, static_cast<GuestAction>(DrawWeightedIndex(random_, behavior.action_weights)));
  }
}

void RandomGuests::OnWritable(Vcpu& vcpu) {
  const GuestContext guest = EnterGuest(vcpu);
  CheckState(guest);
  guest.model.is_awaiting_writable = false;
}

void RandomGuests::OnSignal(Vcpu& vcpu, Cookie value) {
  using enum GuestAction;
  const GuestContext guest = EnterGuest(vcpu);
  CheckState(guest);
  switch (static_cast<GuestSignal>(value[0])) {
    case GuestSignal::kAct:
      if (is_stopped_) break;
      ActInBurst(guest);
      if (guest.model.timer_deadline == kNever) SetTimer(guest);
      break;
    case GuestSignal::kSetUp:
      for (const GuestAction action : {kBind, kMap, kMap, kAllocatePort, kGrant, kGrant}) {
        Act(guest, action);
      }
      break;
    case GuestSignal::kCheck:
      CheckOwnStores(guest);
      break;
    case GuestSignal::kRelease:
      for (GrantRef count = 0; count < kGrantCount; ++count) {
        Act(guest, kUnmap);
        Act(guest, kRevoke);
      }
  }
}

}  // namespace cutover::swarm
