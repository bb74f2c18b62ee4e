#include "swarm/answer_checker.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"
#include "drain/drain_snapshot.h"
#include "swarm/draw.h"

namespace cutover::swarm {
namespace {

using simulator::VirtualHost;

constexpr Duration kCallTimeout = 1000s;

}  // namespace

AnswerChecker::AnswerChecker(simulator::Testbed& testbed, Mutation mutation, uint64_t seed)
    : testbed_(testbed), world_(testbed.GetWorld()), random_(seed) {
  DrainEnvironment environment = world_.GetOperatorEnvironment();
  environment.mutation = mutation;
  client_ = DrainClient::Create(environment, kCallTimeout);
}

void AnswerChecker::Start() {
  is_reading_drains_ = true;
  ScheduleRebootQuery();
  ScheduleDrainRead();
}

records::HostDirective AnswerChecker::ReadDirective(const std::string& host_name) const {
  records::HostDirective directive;
  if (const auto entry = world_.GetDirectory().GetDatabase().Get(GetDirectiveKey(host_name))) {
    CUTOVER_CHECK(directive.ParseFromString(entry->value));
  }
  return directive;
}

std::set<std::string> AnswerChecker::ListLostVms() const {
  std::set<std::string> names;
  for (uint64_t id = 1; id <= testbed_.GetVmCount(); ++id) {
    const VmView view = world_.ReadVm(VmId{id}).value_or(VmView());
    if (view.IsLost()) names.insert(view.record.spec().name());
  }
  return names;
}

std::function<void()> AnswerChecker::CreateCordonCheck(const v1::SetCordonRequest& request) {
  // Other commands may follow this one, so the host must have reached its directive or a later one.
  std::map<std::string, uint64_t> min_generations;
  for (const std::string& name : request.hosts()) {
    const records::HostDirective directive = ReadDirective(name);
    const bool is_change = (directive.cordon_generation() != 0) != request.is_cordoned();
    min_generations[name] = directive.generation() + (is_change ? 1 : 0);
  }
  return [this, min_generations] {
    ++answer_count_;
    for (const auto& [name, min_generation] : min_generations) {
      const VirtualHost& host = world_.FindHost(name);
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
  if (event.phase == MigrationPhase::kReady) {
    const auto safe = safe_generations_.find(event.destination.name);
    if (safe != safe_generations_.end() &&
        safe->second == ReadDirective(safe->first).cordon_generation()) {
      testbed_.GetViolations().Add("{} was safe to reboot, and receives vm {} under that cordon",
                                   safe->first, event.attempt.vm);
    }
  }
  if (event.phase != MigrationPhase::kStarted) return;
  const records::HostDirective directive = ReadDirective(event.source.name);
  const VirtualHost& source = world_.FindHost(event.source.name);
  if (source.GetDrainAgent().GetDirectiveGeneration() != directive.generation()) return;
  // A VM that an operator moves before the host has confirmed the drain is not part of it.
  records::HostUsage usage;
  if (const auto entry = world_.GetDirectory().GetDatabase().Get(GetUsageKey(event.source.name)))
    CUTOVER_CHECK(usage.ParseFromString(entry->value));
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
  safe_generations_[host.GetName()] = at_request.cordon_generation();
}

// Reads never overlap, so the first one that sees a drain end decides its result.
void AnswerChecker::ScheduleDrainRead() {
  world_.GetOperator().Post(
      [this] {
        client_->ListDrains({}, [this, lost = ListLostVms(),
                                 is_last = is_stopped_](const absl::StatusOr<v1::DrainList>& list) {
          if (list.ok()) {
            for (const v1::DrainStatus& status : list->drains()) CheckDrain(status, lost);
          }
          is_reading_drains_ = !is_last;
          if (!is_last) ScheduleDrainRead();
        });
      },
      DrawLogDuration(random_, 10ms, 1s));
}

void AnswerChecker::CheckDrain(const v1::DrainStatus& status,
                               const std::set<std::string>& lost_at_request) {
  std::set<std::string> reported;
  for (const v1::LostVm& vm : status.lost_vms()) reported.insert(vm.name());
  const std::string answer =
      fmt::format("{}, lost {}", v1::DrainState_Name(status.state()), reported);
  simulator::Violations& violations = testbed_.GetViolations();
  if (!std::ranges::includes(ListLostVms(), reported)) {
    violations.Add("drain {} is {}, and the lost VMs are {}", status.id(), answer, ListLostVms());
  }
  if (const auto first = results_.find(status.id()); first != results_.end()) {
    if (first->second != answer)
      violations.Add("drain {} was {}, and is now {}", status.id(), first->second, answer);
    return;
  }
  if (status.state() != v1::DRAIN_STATE_COMPLETED) return;
  ++answer_count_;
  results_[status.id()] = answer;
  for (const std::string& name : drained_vms_[status.id()]) {
    if (lost_at_request.contains(name) && !reported.contains(name))
      violations.Add("drain {} is {}, and its VM {} is lost", status.id(), answer, name);
  }
}

}  // namespace cutover::swarm
