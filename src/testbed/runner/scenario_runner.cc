#include "runner/scenario_runner.h"

#include <fmt/format.h>

#include <algorithm>

#include "runner/fault_injector.h"
#include "runner/step_executor.h"
#include "runner/workload_driver.h"
#include "verify/report_builder.h"

namespace cutover {
namespace {

// How long faults may keep their durations after the last step, and how long healing may take.
constexpr Duration kFaultOverrun = 30s;
constexpr Duration kHealTimeout = 60s;
constexpr Duration kHealPollInterval = 10ms;
// The interval between samples of the cores grows with the time since the first step.
constexpr Duration kMinUsageInterval = 100ms;
constexpr int kUsageIntervalDivisor = 20;

// One fact for each host or link that the fault hit. Only the first has the description.
void AppendFacts(const InjectedFault& injected, std::vector<FaultFact>& facts) {
  const size_t first_index = facts.size();
  FaultFact fact{.action = injected.fault->action, .start = injected.start, .end = injected.end};
  for (const Node target : injected.targets) {
    if (!target.IsHost()) continue;
    fact.host = target.index;
    if (injected.remotes.empty()) facts.push_back(fact);
    for (const Node remote : injected.remotes) {
      fact.remote_host = remote.index;
      if (remote.IsHost() && remote != target) facts.push_back(fact);
    }
  }
  if (facts.size() == first_index) {
    fact.host = fact.remote_host = std::nullopt;
    facts.push_back(fact);
  }
  facts[first_index].description = injected.description;
}

class StagedRunner final : public ScenarioRunner {
 public:
  explicit StagedRunner(const RunnerEnvironment& environment)
      : context_(environment),
        workload_(context_),
        steps_(context_),
        faults_(context_),
        record_(environment.topology),
        timeout_timer_(environment.timers, [this] { OnTimeout(); }) {
    context_.nodes.SetRestartCallback([this](uint32_t host_index) {
      workload_.OnHostRestarted(host_index);
      context_.fleet.CallHost(host_index, faults_.GetTriggerCommand(),
                              [](const absl::StatusOr<runner::HostReply>&) {});
    });
  }

  void Run(std::function<void(Report)> done) override {
    done_ = std::move(done);
    workload_.StartTraffic([this](const absl::StatusOr<TimePoint>& start) {
      if (start.ok()) {
        WarmUp(*start);
        return;
      }
      context_.RecordError("cannot start the workload", start.status());
      Finish({.scenario = context_.scenario.name, .seed = context_.scenario.seed});
    });
  }

  void StartTraffic(std::function<void(const absl::StatusOr<TimePoint>&)> done) override {
    workload_.StartTraffic(done);
  }

  void StopAndVerify(TimePoint traffic_start, std::function<void(Report)> done) override {
    done_ = std::move(done);
    has_plan_ = false;
    facts_.steps_start = traffic_start + context_.scenario.traffic.warmup;
    facts_.steps_end = std::max(context_.timers.Now(), facts_.steps_start);
    context_.Schedule(facts_.steps_end - context_.timers.Now(), [this] { Verify(); });
  }

  void GetStatus(std::function<void(const runner::HostStatus&)> done) override {
    context_.nodes.GetStatus(
        [done](const runner::HostStatus& status, const absl::Status&) { done(status); });
  }

  void OnPhaseHit(const runner::PhaseHit& hit, std::function<void()> done) override {
    faults_.OnPhaseHit(hit, done);
  }

  void OnHostDied(uint32_t host_index, TimePoint time) override {
    context_.nodes.RecordDeath(host_index, time);
    context_.nodes.FenceAfterDelay(host_index);
  }

  void OnHostStarted(uint32_t host_index) override {
    context_.nodes.RecordStart(host_index, [](const absl::Status&) {});
  }

 private:
  void WarmUp(TimePoint traffic_start) {
    const Duration warmup = context_.scenario.traffic.warmup;
    context_.Log("warming up for " + FormatDuration(warmup));
    facts_.steps_start = traffic_start + warmup;
    faults_.Start(facts_.steps_start);
    const TimePoint now = context_.timers.Now();
    context_.Schedule(traffic_start - now, [this] { MeasureCpu(traffic_start_cpu_seconds_); });
    context_.Schedule(facts_.steps_start - now, [this] { RunSteps(); });
  }

  void MeasureCpu(double& cpu_seconds) {
    context_.fleet.MeasureUsage(
        [&cpu_seconds](const FleetUsage& usage) { cpu_seconds = usage.cpu_seconds; });
  }

  // Repeats while the steps run.
  void SampleCoreUsage() {
    const TimePoint now = context_.timers.Now();
    context_.fleet.MeasureUsage([this, now](const FleetUsage& usage) {
      for (const auto& [host, sample] : usage.core_usage) facts_.core_usage[host][now] = sample;
      if (facts_.core_usage.empty() || facts_.steps_end > facts_.steps_start) return;
      context_.Schedule(
          std::max(kMinUsageInterval, (now - facts_.steps_start) / kUsageIntervalDivisor),
          [this] { SampleCoreUsage(); });
    });
  }

  void RunSteps() {
    SampleCoreUsage();
    MeasureCpu(steps_start_cpu_seconds_);
    timeout_timer_.StartAfter(context_.scenario.timeout);
    steps_.Start([this] { EndSteps(kFaultOverrun); });
  }

  void OnTimeout() {
    context_.RecordError("timeout",
                         absl::DeadlineExceededError("the steps did not end within " +
                                                     FormatDuration(context_.scenario.timeout)));
    steps_.Abandon();
    EndSteps(0s);
  }

  void EndSteps(Duration fault_overrun) {
    timeout_timer_.Stop();
    facts_.steps_end = context_.timers.Now();
    MeasureCpu(steps_end_cpu_seconds_);
    SampleCoreUsage();
    context_.Log("the steps ended after " + FormatDuration(facts_.steps_end - facts_.steps_start));
    WaitUntilHealed(facts_.steps_end + fault_overrun, [this] {
      context_.Schedule(context_.scenario.traffic.cooldown, [this] { HealAndVerify(); });
    });
  }

  void HealAndVerify() {
    faults_.Stop();
    faults_.HealAll();
    WaitUntilHealed(context_.timers.Now() + kHealTimeout, [this] { Verify(); });
  }

  void WaitUntilHealed(TimePoint deadline, const std::function<void()>& done) {
    if (faults_.CountUnhealedFaults() == 0 || context_.timers.Now() >= deadline) {
      done();
      return;
    }
    context_.Schedule(kHealPollInterval,
                      [this, deadline, done] { WaitUntilHealed(deadline, done); });
  }

  void Verify() {
    facts_.end = context_.timers.Now();
    context_.fleet.MeasureUsage([this](const FleetUsage& usage) {
      facts_.cpu_seconds = usage.cpu_seconds;
      facts_.max_overhead_bytes = usage.max_overhead_bytes;
    });
    TimePoint first_fault_time = kNever;
    for (const FaultFact& fault : ListFaults()) {
      if (fault.host.has_value()) first_fault_time = std::min(first_fault_time, fault.start);
    }
    // A host may still die while the traffic stops.
    record_.SetFirstFaultTime(std::min(first_fault_time, facts_.end));
    workload_.StopAndCheck(facts_.end, record_, [this] {
      CompleteFacts();
      Finish(BuildReport(record_, facts_));
    });
  }

  void CompleteFacts() {
    facts_.warmup_cpu_seconds =
        std::max(steps_start_cpu_seconds_ - traffic_start_cpu_seconds_, 0.0);
    facts_.steps_cpu_seconds = std::max(steps_end_cpu_seconds_ - steps_start_cpu_seconds_, 0.0);
    for (const std::string& name : steps_.GetDrainedHosts()) {
      facts_.drained_hosts.push_back(*context_.nodes.FindHost(name));
    }
    facts_.faults = ListFaults();
  }

  std::vector<FaultFact> ListFaults() const {
    std::vector<FaultFact> faults;
    for (const InjectedFault& injected : faults_.GetFaults()) AppendFacts(injected, faults);
    for (const HostOutage& outage : context_.nodes.GetOutages()) {
      const bool is_listed = std::ranges::any_of(faults, [&](const FaultFact& fact) {
        return fact.action == FaultAction::kKill && fact.host == outage.host_index &&
               fact.start <= outage.start && outage.start < fact.end;
      });
      if (is_listed) continue;
      faults.push_back(
          {.host = outage.host_index,
           .start = outage.start,
           .end = outage.end,
           .description = context_.nodes.GetName(Node::CreateHost(outage.host_index)) + " down"});
    }
    return faults;
  }

  void Finish(Report report) {
    if (has_plan_) {
      report.faults = faults_.GetProgress();
      report.steps = steps_.GetProgress();
    }
    report.errors.insert(report.errors.begin(), context_.errors.begin(), context_.errors.end());
    done_(std::move(report));
  }

  RunContext context_;
  WorkloadDriver workload_;
  StepExecutor steps_;
  FaultInjector faults_;
  RunRecord record_;
  RunFacts facts_;
  Timer timeout_timer_;
  std::function<void(Report)> done_;
  // False if an operator takes the steps.
  bool has_plan_ = true;
  double traffic_start_cpu_seconds_ = 0;
  double steps_start_cpu_seconds_ = 0;
  double steps_end_cpu_seconds_ = 0;
};

}  // namespace

std::unique_ptr<ScenarioRunner> ScenarioRunner::Create(const RunnerEnvironment& environment) {
  return std::make_unique<StagedRunner>(environment);
}

}  // namespace cutover
