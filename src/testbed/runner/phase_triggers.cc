#include "runner/phase_triggers.h"

#include <fmt/format.h>

#include <array>
#include <set>

namespace cutover {
namespace {

// Indexed by FaultPhase.
constexpr std::array kMigrationPhases = {MigrationPhase::kPrecopy,  MigrationPhase::kPrepared,
                                         MigrationPhase::kCut,      MigrationPhase::kReady,
                                         MigrationPhase::kReleased, MigrationPhase::kResumed};

MigrationPhase GetArmedPhase(const ScenarioFault& fault) {
  return kMigrationPhases.at(static_cast<size_t>(fault.phase.value_or(FaultPhase::kPrecopy)));
}

TimePoint GetDueTime(const runner::Trigger& trigger) {
  return TimePoint(Duration(trigger.not_before_ns()));
}

runner::PhaseHit DescribeAttempt(const MigrationEvent& event) {
  runner::PhaseHit hit;
  hit.set_vm_id(static_cast<uint64_t>(event.attempt.vm));
  hit.set_epoch(event.attempt.epoch);
  hit.set_vm_name(event.spec.name());
  hit.set_source(event.source.name);
  hit.set_destination(event.destination.name);
  return hit;
}

}  // namespace

PhaseTriggers::PhaseTriggers(const std::vector<ScenarioFault>& faults, TimerQueue& timers,
                             Duration clock_offset, PhaseListener& listener,
                             PeerLocator locate_peers)
    : faults_(faults),
      timers_(timers),
      clock_offset_(clock_offset),
      listener_(listener),
      locate_peers_(std::move(locate_peers)),
      due_timer_(timers, [this] { OfferAttemptInFlight(); }) {}

absl::Status PhaseTriggers::SetTriggers(const runner::Triggers& triggers) {
  for (const runner::Trigger& trigger : triggers.triggers()) {
    if (trigger.fault_index() >= faults_.size()) {
      return absl::InvalidArgumentError(
          fmt::format("the scenario has no fault with index {}", trigger.fault_index()));
    }
  }
  triggers_.assign(triggers.triggers().begin(), triggers.triggers().end());
  due_timer_.StartAfter(0s);
  return absl::OkStatus();
}

void PhaseTriggers::OnMigrationEvent(const MigrationEvent& event) {
  if (event.phase == MigrationPhase::kStarted) in_flight_.push_back(DescribeAttempt(event));
  // A copy, because the listener may replace the triggers.
  for (const runner::Trigger& trigger : std::vector(triggers_)) {
    if (GetArmedPhase(faults_[trigger.fault_index()]) == event.phase &&
        GetDueTime(trigger) + clock_offset_ <= timers_.Now()) {
      ReportHit(trigger, DescribeAttempt(event));
    }
  }
}

void PhaseTriggers::OnAttemptEnded(AttemptId attempt) {
  std::erase_if(in_flight_, [attempt](const runner::PhaseHit& hit) {
    return AttemptId{VmId{hit.vm_id()}, hit.epoch()} == attempt;
  });
}

void PhaseTriggers::OfferAttemptInFlight() {
  for (const runner::Trigger& trigger : std::vector(triggers_)) {
    if (faults_[trigger.fault_index()].phase.has_value()) continue;
    if (GetDueTime(trigger) + clock_offset_ > timers_.Now()) {
      due_timer_.StartNoLaterThan(GetDueTime(trigger) + clock_offset_);
    } else if (!in_flight_.empty()) {
      // The runner declines an attempt that an earlier occurrence has used.
      ReportHit(trigger, in_flight_[trigger.occurrence() % in_flight_.size()]);
    }
  }
}

void PhaseTriggers::ReportHit(const runner::Trigger& trigger, runner::PhaseHit hit) {
  *hit.mutable_trigger() = trigger;
  const std::vector<std::string> locations = locate_peers_(VmId{hit.vm_id()});
  for (const std::string& host : std::set(locations.begin(), locations.end())) {
    if (host != hit.source() && host != hit.destination()) hit.add_peer_hosts(host);
  }
  listener_.OnPhaseHit(hit);
}

}  // namespace cutover
