#include "swarm/answer_checker.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "drain/drain_snapshot.h"
#include "swarm/draw.h"
#include "swarm/stored_records.h"

namespace cutover::swarm {
namespace {

using simulator::VirtualHost;

constexpr Duration kCallTimeout = 1000s;

}  // namespace

AnswerChecker::AnswerChecker(simulator::Testbed& testbed, KeyValueStore& store,
                             const LossOracle& losses, Mutation mutation, uint64_t seed)
    : testbed_(testbed),
      world_(testbed.GetWorld()),
      losses_(losses),
      random_(seed),
      store_client_(store, world_.GetOperator().GetTimers(), MixBits(seed)),
      client_(DrainClient::Create(
          simulator::CreateDrainEnvironment(world_.GetOperator(), store_client_, mutation),
          kCallTimeout)) {}

void AnswerChecker::Start() {
  is_reading_drains_ = true;
  ScheduleRebootQuery();
  ScheduleDrainRead();
}

records::HostDirective AnswerChecker::ReadDirective(const std::string& host_name) const {
  return ReadRecord<records::HostDirective>(world_, GetDirectiveKey(host_name));
}

records::HostUsage AnswerChecker::ReadUsage(const std::string& host_name) const {
  return ReadRecord<records::HostUsage>(world_, GetUsageKey(host_name));
}

bool AnswerChecker::HasConfirmedState(const v1::DrainStatus& status,
                                      const ReadState& at_request) const {
  return at_request.generation == losses_.ReadGeneration() &&
         std::ranges::none_of(status.hosts(), [&](const v1::HostDrainStatus& host) {
           const auto confirmed = at_request.confirmed_directives.find(host.name());
           return confirmed == at_request.confirmed_directives.end() ||
                  confirmed->second < ReadDirective(host.name()).generation();
         });
}

AnswerChecker::ReadState AnswerChecker::CaptureReadState() const {
  ReadState state{ListLostVms(), losses_.ReadGeneration(), world_.GetDirectory().GetRestoreCount()};
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    const std::string& name = world_.GetHost(index).GetName();
    const records::HostUsage usage = ReadUsage(name);
    if (state.generation.is_open && usage.directory_generation() == state.generation.id) {
      state.confirmed_directives[name] = usage.directive_generation();
    }
  }
  return state;
}

std::set<std::string> AnswerChecker::ListLostVms() const {
  std::set<std::string> names;
  for (uint64_t id = 1; id <= testbed_.GetVmCount(); ++id) {
    const VmView view = world_.ReadVm(VmId{id}).value_or(VmView());
    // After a restore, a destroyed VM reads as lost.
    const bool may_be_destroyed =
        world_.GetDirectory().GetRestoreCount() > 0 && losses_.IsDestroyRequested(VmId{id});
    if (view.IsLost() && losses_.IsGone(VmId{id}) && !may_be_destroyed)
      names.insert(view.record.spec().name());
  }
  return names;
}

std::set<std::string> AnswerChecker::ListGoneVms() const {
  std::set<std::string> names;
  for (uint64_t id = 1; id <= testbed_.GetVmCount(); ++id) {
    const VmView view = world_.ReadVm(VmId{id}).value_or(VmView());
    // Only a restore turns a destroyed VM into a lost one.
    const bool may_be_lost = restore_count_ > 0 || view.record.was_lost() ||
                             view.record.state() != records::VmRecord::DESTROYED;
    if (losses_.IsGone(VmId{id}) && may_be_lost) names.insert(testbed_.GetNameOfVm(VmId{id}));
  }
  return names;
}

// A restore erases drains, and later ones take their ids.
void AnswerChecker::ForgetRestoredRecords() {
  const uint64_t restore_count = world_.GetDirectory().GetRestoreCount();
  if (std::exchange(restore_count_, restore_count) == restore_count) return;
  safe_generations_.clear();
  drained_vms_.clear();
  results_.clear();
}

std::function<void()> AnswerChecker::CreateCordonCheck(const v1::SetCordonRequest& request) {
  // Other commands may follow this one, so the host must have reached its directive or a later one.
  struct Expectation {
    uint64_t by_directory = 0;
    // A restore may erase a directive that the host has not applied.
    uint64_t by_host = 0;
    const VirtualHost* host = nullptr;
  };
  std::map<std::string, Expectation> expectations;
  const uint64_t command_index = cordon_command_count_++;
  for (const std::string& name : request.hosts()) {
    if (!request.is_cordoned()) {
      open_uncordons_[name].insert(command_index);
      safe_hosts_.erase(name);
    }
    const records::HostDirective directive = ReadDirective(name);
    const bool is_change = (directive.cordon_generation() != 0) != request.is_cordoned();
    Expectation& expectation = expectations[name];
    expectation.by_directory = directive.generation() + (is_change ? 1 : 0);
    if (const VirtualHost& host = world_.FindHost(name); host.IsReady()) {
      const DrainAgent& agent = host.GetDrainAgent();
      expectation.by_host =
          agent.GetDirectiveGeneration() + (agent.IsCordoned() != request.is_cordoned() ? 1 : 0);
      expectation.host = &host;
    }
  }
  const uint64_t restore_count = world_.GetDirectory().GetRestoreCount();
  return [=, this] {
    ++answer_count_;
    const bool is_restored = world_.GetDirectory().GetRestoreCount() != restore_count;
    for (const auto& [name, expectation] : expectations) {
      open_uncordons_[name].erase(command_index);
      const VirtualHost& host = world_.FindHost(name);
      const uint64_t by_host = &host == expectation.host ? expectation.by_host : 0;
      const uint64_t min_generation = is_restored ? by_host : expectation.by_directory;
      if (!host.IsReady() || host.GetDrainAgent().GetDirectiveGeneration() >= min_generation)
        continue;
      testbed_.GetViolations().Add(
          "a cordon command succeeded, and {} follows directive {}; expected at least {}", name,
          host.GetDrainAgent().GetDirectiveGeneration(), min_generation);
    }
  };
}

void AnswerChecker::OnMigrationEvent(const MigrationEvent& event) {
  if (is_stopped_) return;
  ForgetRestoredRecords();
  if (event.phase == MigrationPhase::kReady) {
    const std::string& name = event.destination.name;
    const VirtualHost* safe_host = safe_hosts_[name];
    const auto safe = safe_generations_.find(name);
    if ((safe_host != nullptr && safe_host->GetRef().IsSameIncarnation(event.destination)) ||
        (safe != safe_generations_.end() &&
         safe->second == ReadDirective(name).cordon_generation())) {
      testbed_.GetViolations().Add("{} was safe to reboot, and receives vm {} under that cordon",
                                   name, event.attempt.vm);
    }
  }
  if (event.phase == MigrationPhase::kResumed) {
    late_arrivals_[event.attempt.vm] = !ReadDirective(event.destination.name).drain_ids().empty();
  }
  if (event.phase != MigrationPhase::kStarted) return;
  // Unlike a daemon's, the testbed's requests bypass the agent, which may not have seen the VM yet.
  if (testbed_.IsStartingMigration() && late_arrivals_[event.attempt.vm]) return;
  const records::HostDirective directive = ReadDirective(event.source.name);
  const VirtualHost& source = world_.FindHost(event.source.name);
  if (source.GetDrainAgent().GetDirectiveGeneration() != directive.generation()) return;
  // A VM that an operator moves before the host has confirmed the drain is not part of it.
  const records::HostUsage usage = ReadUsage(event.source.name);
  if (testbed_.IsStartingMigration() && usage.directive_generation() < directive.generation())
    return;
  for (const uint64_t id : directive.drain_ids()) drained_vms_[id].insert(event.spec.name());
}

void AnswerChecker::ScheduleRebootQuery() {
  world_.GetOperator().Post(
      [this] {
        if (is_stopped_) return;
        ScheduleRebootQuery();
        VirtualHost& host = world_.GetHost(DrawBetween(random_, 0, world_.GetHostCount() - 1));
        if (!host.IsReady()) return;
        host.GetProcess().Post([this, &host, directive = ReadDirective(host.GetName())] {
          if (!host.GetDrainAgent().IsSafeToReboot()) return;
          host.KeepRequest(host.GetDrainAgent().ConfirmSafeToReboot([=, this, &host](bool is_safe) {
            if (is_safe && !is_stopped_) CheckSafeToReboot(host, directive);
          }));
        });
      },
      DrawLogDuration(random_, 1ms, 30ms));
}

void AnswerChecker::CheckSafeToReboot(VirtualHost& host, const records::HostDirective& at_request) {
  ++answer_count_;
  // The answer may be from before or after a command that overlapped the query.
  if (ReadDirective(host.GetName()).generation() != at_request.generation()) return;
  const uint64_t applied_generation = host.GetDrainAgent().GetDirectiveGeneration();
  if (at_request.cordon_generation() == 0 || applied_generation < at_request.cordon_generation() ||
      !host.GetCore().ListVms().empty()) {
    testbed_.GetViolations().Add(
        "{} is said to be safe to reboot with {} VMs under directive {}, and the latest is {{{}}}",
        host.GetName(), host.GetCore().ListVms().size(), applied_generation,
        at_request.ShortDebugString());
  }
  ForgetRestoredRecords();
  safe_generations_[host.GetName()] = at_request.cordon_generation();
  if (open_uncordons_[host.GetName()].empty()) safe_hosts_[host.GetName()] = &host;
}

// Reads never overlap, so the first one that sees a drain end decides its result.
void AnswerChecker::ScheduleDrainRead() {
  world_.GetOperator().Post(
      [this] {
        client_->ListDrains({}, [this, state = CaptureReadState(),
                                 is_last = is_stopped_](const absl::StatusOr<v1::DrainList>& list) {
          if (list.ok()) {
            for (const v1::DrainStatus& status : list->drains()) CheckDrain(status, state);
          }
          is_reading_drains_ = !is_last;
          if (!is_last) ScheduleDrainRead();
        });
      },
      DrawLogDuration(random_, 10ms, 1s));
}

void AnswerChecker::CheckDrain(const v1::DrainStatus& status, const ReadState& at_request) {
  std::set<std::string> reported;
  for (const v1::LostVm& vm : status.lost_vms()) reported.insert(vm.name());
  const std::string answer =
      fmt::format("{}, lost {}", v1::DrainState_Name(status.state()), reported);
  if (world_.GetFabric().IsTracing()) {
    world_.GetFabric().Trace(world_.GetOperator().GetMachine(), "DRAIN {}",
                             status.ShortDebugString());
  }
  simulator::Violations& violations = testbed_.GetViolations();
  ForgetRestoredRecords();
  if (!std::ranges::includes(ListGoneVms(), reported)) {
    violations.Add("drain {} is {}, and the lost VMs are {}", status.id(), answer, ListGoneVms());
  }
  // The answer may be about a drain that a restore has erased since.
  if (at_request.restore_count != restore_count_) return;
  if (const auto first = results_.find(status.id()); first != results_.end()) {
    if (first->second == answer) return;
    // In a new generation, or when a command joins it, the drain is open again until its hosts have
    // confirmed their state.
    if (status.state() != v1::DRAIN_STATE_COMPLETED && !HasConfirmedState(status, at_request)) {
      if (status.state() == v1::DRAIN_STATE_CANCELLED) results_.erase(first);
      return;
    }
    violations.Add("drain {} was {}, and is now {}", status.id(), first->second, answer);
    return;
  }
  if (status.state() != v1::DRAIN_STATE_COMPLETED) return;
  ++answer_count_;
  results_[status.id()] = answer;
  for (const std::string& name : drained_vms_[status.id()]) {
    if (at_request.lost_vms.contains(name) && !reported.contains(name))
      violations.Add("drain {} is {}, and its VM {} is lost", status.id(), answer, name);
  }
}

}  // namespace cutover::swarm
