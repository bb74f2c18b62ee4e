#include "swarm/seed_run.h"

#include <algorithm>

#include "swarm/api_pair.h"
#include "swarm/client_crowd.h"
#include "swarm/connecting_guests.h"
#include "swarm/convergence.h"
#include "swarm/directory_restore.h"
#include "swarm/draw.h"
#include "swarm/random_operator.h"
#include "swarm/recovery_operator.h"

namespace cutover::swarm {
namespace {

using simulator::VirtualHost;

constexpr Duration kConvergenceTimeout = 60s;
// For each host to read its successors in the ring.
constexpr Duration kRingReadDuration = 100ms;
constexpr Duration kMaxPollInterval = 500ms;
// A shrunken timeout can abort an attempt while a host has yet to learn that a peer is lost.
constexpr int kMaxFinalAttempts = 5;
constexpr Duration kFinalAttemptInterval = 2s;

template <typename Array>
void AddElements(Array& sum, const Array& term) {
  std::ranges::transform(sum, term, sum.begin(), std::plus());
}

class SeedRun {
 public:
  SeedRun(const Plan& plan, uint64_t seed)
      : plan_(plan),
        random_(seed),
        guests_(plan.guests, random_.DrawBits()),
        connecting_guests_(guests_, MixBits(seed)),
        testbed_(plan.world, plan.has_connecting_guests
                                 ? static_cast<GuestProgram*>(&connecting_guests_)
                                 : &guests_),
        world_(testbed_.GetWorld()),
        faults_(world_, plan, random_.DrawBits()),
        losses_(testbed_),
        operator_(testbed_, plan, losses_, random_.DrawBits()),
        restore_(testbed_, plan, faults_, losses_, random_.DrawBits()),
        recovery_(testbed_, losses_, MixBits(random_.GetState())) {}

  SeedResult Run() {
    for (const auto stage : {&SeedRun::SetUp, &SeedRun::PrepareRestores, &SeedRun::RunFaults,
                             &SeedRun::Converge, &SeedRun::FinishRestores, &SeedRun::MigrateOnce,
                             &SeedRun::ReleaseGrants, &SeedRun::DestroyVms}) {
      if (!HasFailed()) (this->*stage)();
    }
    return CollectResult();
  }

 private:
  bool HasFailed() { return !testbed_.GetViolations().IsEmpty(); }

  void RunFor(Duration duration) {
    world_.RunUntil([this] { return HasFailed(); }, duration);
  }

  void Trace(std::string_view text) {
    world_.GetFabric().Trace(world_.GetOperator().GetMachine(), "{}", text);
  }

  VmId CreateVm(v1::VmSpec spec, const std::shared_ptr<GuestMemory>& image) {
    spec.set_memory_bytes(image->GetSizeBytes());
    const auto host_index = static_cast<uint32_t>(random_.DrawBelow(world_.GetHostCount() - 1));
    return AddVm(testbed_.CreateVm(host_index, spec, image));
  }

  VmId AddVm(VmId vm) {
    losses_.AddVm(vm);
    return vms_.emplace_back(vm);
  }

  bool HasRestores() const { return plan_.max_restore_count > 0; }

  void SetUp() {
    const auto is_gone = [this](VmId vm) {
      return losses_.IsDestroyRequested(vm) || losses_.IsGone(vm);
    };
    simulator::Fabric::TraceSink trace_sink;
    if (world_.GetFabric().IsTracing()) trace_sink = [this](std::string_view text) { Trace(text); };
    guests_.Attach(testbed_.GetViolations(), is_gone, trace_sink);
    if (HasRestores()) restore_.TakeBackup();
    v1::VmSpec spec;
    spec.set_has_program(true);
    for (size_t index = 0; index < guests_.GetGuestCount(); ++index) {
      CreateVm(spec, guests_.CreateImage(index));
    }
    for (size_t index = 0; plan_.has_connecting_guests && index < ConnectionState::kGuestCount;
         ++index) {
      connecting_guests_.AddVm(CreateVm(spec, ConnectingGuests::CreateImage()));
    }
    if (plan_.has_api_pair) {
      std::array<VmId, 2> pair{};
      for (VmId& vm : pair)
        vm = CreateVm({}, std::make_shared<simulator::CompactMemory>(2 * kPageSize));
      api_pair_.emplace(testbed_, pair, random_.DrawBits(), is_gone);
    }
    if (plan_.has_client_crowd) {
      const VmId vm = CreateVm(
          {}, std::make_shared<simulator::CompactMemory>(ClientCrowd::kPageCount * kPageSize));
      crowd_.emplace(testbed_, vm, vms_.front(), random_.DrawBits());
    }
    testbed_.OnEveryPhase([this](const MigrationEvent& event) { OnPhase(event); });
    for (uint32_t round = DrawBetween(random_, 0, 4); round > 0; --round) {
      SignalAllGuests(GuestSignal::kSetUp);
      RunFor(1ms);
    }
  }

  void Signal(VmId vm, GuestSignal signal) {
    if (VirtualHost* owner = testbed_.FindOwner(vm)) Signal(*owner, vm, signal);
  }

  static void Signal(VirtualHost& host, VmId vm, GuestSignal signal, Duration delay = {}) {
    PostToCore(
        host, [vm, signal](Host& core) { core.SignalVm(vm, {static_cast<uint64_t>(signal)}); },
        delay);
  }

  void SignalAllGuests(GuestSignal signal) {
    for (size_t index = 0; index < guests_.GetGuestCount(); ++index)
      Signal(GetGuestId(index), signal);
    SignalConnectingGuests();
  }

  void SignalConnectingGuests() {
    for (const VmId vm : connecting_guests_.GetVms()) Signal(vm, GuestSignal::kAct);
  }

  void OnPhase(const MigrationEvent& event) {
    if (event.phase == MigrationPhase::kGateOpened) guests_.OnGateOpened(event.attempt);
    operator_.OnMigrationEvent(event);
    if (!is_injecting_) return;
    const uint32_t source = world_.FindHost(event.source.name).GetIndex();
    const uint32_t destination = world_.FindHost(event.destination.name).GetIndex();
    for (size_t index = 0; index < guests_.GetGuestCount(); ++index) {
      if (!random_.DrawBool(plan_.phase_signal_probability)) continue;
      // A gated guest has no owner.
      VirtualHost* owner = testbed_.FindOwner(GetGuestId(index));
      const Duration delay = random_.DrawBool(0.5) ? 0ms : DrawLogDuration(random_, 20us, 10ms);
      Signal(owner != nullptr ? *owner : world_.GetHost(destination), GetGuestId(index),
             GuestSignal::kAct, delay);
    }
    if (random_.DrawBool(plan_.phase_operator_probability))
      operator_.ScheduleActionOn(event.attempt.vm);
    if (random_.DrawBool(plan_.phase_fault_probabilities.at(static_cast<size_t>(event.phase)))) {
      faults_.InjectAround(source, destination);
    }
    if (event.phase == MigrationPhase::kStarted &&
        simulator::DrawEvent(random_, plan_.scheduler_fault_probability)) {
      faults_.InjectAtSchedulers(source);
    }
    restore_.OnPhase(event.phase, source, destination);
  }

  // A host that starts while a long fault silences the others starts a generation too.
  bool MayRecover() const { return HasRestores() || plan_.last_fault_duration > 0s; }

  void PrepareRestores() {
    if (!MayRecover()) return;
    if (random_.DrawBool(0.2)) AddVm(recovery_.ReuseName([this] { restore_.TakeBackup(); }));
    RunFor(kRingReadDuration);
    recovery_.Start(vms_);
  }

  void SetIdle(bool is_idle) {
    is_idle ? guests_.Stop() : guests_.Resume();
    connecting_guests_.SetStopped(is_idle);
    if (!is_idle) SignalAllGuests(GuestSignal::kAct);
    if (api_pair_) api_pair_->SetSlow(is_idle);
    faults_.SetIdle(is_idle);
    operator_.SetIdle(is_idle);
  }

  void RunBursts() {
    for (uint32_t index = 0; index < plan_.burst_count && !HasFailed(); ++index) {
      if (index > 0) {
        SetIdle(true);
        restore_.RunInterval();
        SetIdle(false);
      }
      Trace("BURST");
      restore_.StartBurst();
      RunFor(plan_.duration);
    }
    restore_.Stop();
    SetIdle(true);
    world_.RunUntil([this] { return HasFailed() || restore_.IsIdle(); }, kConvergenceTimeout);
    if (random_.DrawBool(0.5)) restore_.RunInterval();
  }

  void RunFaults() {
    is_injecting_ = true;
    SignalAllGuests(GuestSignal::kAct);
    if (api_pair_) api_pair_->Start();
    if (crowd_) crowd_->Start(plan_.duration);
    faults_.Start();
    operator_.Start(vms_);
    HasRestores() ? RunBursts() : RunFor(plan_.duration);
    is_injecting_ = false;
    guests_.Stop();
    connecting_guests_.SetStopped(true);
    if (api_pair_) api_pair_->Stop();
    operator_.Stop();
    if (plan_.last_fault_duration > 0s) {
      faults_.InjectLastFault(plan_.last_fault_duration);
      RunFor(plan_.last_fault_duration);
    }
    Trace("HEALING");
    faults_.Heal();
    restore_.OnHealed();
  }

  void FinishRestores() {
    if (!MayRecover()) return;
    restore_.StopDuplicate();
    recovery_.StopQueries();
    recovery_.CheckNamesakes();
  }

  void WaitUntilClear(absl::FunctionRef<Blocker()> find_blocker) {
    const TimePoint deadline = world_.Now() + kConvergenceTimeout;
    for (Duration interval = 2ms; !HasFailed();
         interval = std::min(interval * 3 / 2, kMaxPollInterval)) {
      RunFor(interval);
      const Blocker blocker = find_blocker();
      if (!blocker) return;
      if (world_.Now() >= deadline) testbed_.GetViolations().Add("no convergence: {}", *blocker);
    }
  }

  // Nothing reads the record of a VM whose source died before any other host heard of the attempt,
  // until an operator does.
  void OfferOrphanedViews() {
    for (const VmId vm : vms_) {
      const VmView view = world_.ReadVm(vm).value_or(VmView());
      if (!view.IsInHandoff() || !view.is_owner_fenced || view.is_destination_fenced) continue;
      const uint32_t index = DrawBetween(random_, 0, world_.GetHostCount() - 1);
      PostToCore(world_.GetHost(index), [view](Host& core) { core.OfferView(view); });
    }
  }

  Blocker FindBlocker() {
    if (faults_.HasUnhandledDeaths()) return "a dead host is neither fenced nor restarted";
    if (!losses_.HasRecovered()) return "the directory has not recovered";
    if (!operator_.IsIdle()) return "a drain request has not ended";
    Blocker blocker = FindUnsettledVm(testbed_, losses_, vms_);
    for (size_t index = 0; !blocker && index < guests_.GetGuestCount(); ++index) {
      blocker = FindUnfinishedWork(testbed_, GetGuestId(index), guests_.GetModel(index));
    }
    if (!blocker && api_pair_ && !api_pair_->IsIdle()) return "an API call has no reply";
    if (!blocker && crowd_ && !crowd_->IsIdle()) return "a client of the crowd has no reply";
    if (blocker) return blocker;
    SignalConnectingGuests();
    return connecting_guests_.FindDisagreement([this](VmId vm) { return losses_.IsGone(vm); });
  }

  void Converge() {
    const TimePoint inspection_time = world_.Now() + 1s;
    WaitUntilClear([&] {
      if (world_.Now() > inspection_time) OfferOrphanedViews();
      return FindBlocker();
    });
    if (crowd_) crowd_->CheckGrants();
    SignalAllGuests(GuestSignal::kCheck);
    RunFor(1ms);
  }

  void MigrateOnce() {
    const VmId vm = vms_[random_.DrawBelow(vms_.size())];
    const VirtualHost* owner = testbed_.FindOwner(vm);
    const uint32_t destination = DrawBetween(random_, 0, world_.GetHostCount() - 1);
    if (owner == nullptr || owner->GetIndex() == destination ||
        world_.GetHost(destination).IsDead()) {
      return;
    }
    Trace("FINAL MIGRATION");
    v1::AttemptSummary summary;
    for (int attempt = 0; attempt < kMaxFinalAttempts && !HasFailed(); ++attempt) {
      summary = testbed_.Migrate(vm, destination);
      Converge();
      if (summary.outcome() == v1::MIGRATION_OUTCOME_COMPLETED ||
          summary.outcome() == v1::MIGRATION_OUTCOME_REFUSED) {
        return;
      }
      RunFor(kFinalAttemptInterval);
    }
    testbed_.GetViolations().Add("vm {} cannot migrate in a healed world: {}", vm,
                                 summary.reason());
  }

  void ReleaseGrants() {
    Trace("RELEASING GRANTS");
    WaitUntilClear([this]() -> Blocker {
      Blocker blocker;
      for (size_t index = 0; index < guests_.GetGuestCount(); ++index) {
        const GuestModel& model = guests_.GetModel(index);
        const bool has_grant =
            std::ranges::any_of(model.grants, &std::optional<GrantModel>::has_value);
        if (!has_grant && model.mappings.empty() && model.calls.empty()) continue;
        if (testbed_.FindOwner(GetGuestId(index)) == nullptr) continue;
        Signal(GetGuestId(index), GuestSignal::kRelease);
        blocker = fmt::format("vm {} cannot release its grants and mappings", GetGuestId(index));
      }
      return blocker;
    });
  }

  void DestroyVms() {
    Trace("DESTROYING");
    WaitUntilClear([this]() -> Blocker {
      for (const VmId vm : vms_) operator_.StartDestroy(vm);
      for (const VmId vm : vms_) {
        if (!losses_.IsGone(vm)) return fmt::format("vm {} is not destroyed", vm);
      }
      return FindUnsettledVm(testbed_, losses_, vms_);
    });
  }

  SeedResult CollectResult() {
    SeedResult result;
    if (HasFailed()) result.violation = testbed_.GetViolations().GetMessages().front();
    Statistics& statistics = result.statistics;
    statistics = {.seed_count = 1,
                  .event_count = world_.GetEventCount(),
                  .virtual_us = static_cast<uint64_t>((world_.Now() - simulator::kStartTime) / 1us),
                  .completion_count = guests_.GetCompletionCount(),
                  .api_reply_count = api_pair_ ? api_pair_->GetReplyCount() : 0,
                  .refused_call_count = crowd_ ? crowd_->GetRefusalCount() : 0,
                  .operator_answer_count = operator_.GetAnswerCount(),
                  .restore_count = world_.GetDirectory().GetRestoreCount(),
                  .scheduler_fault_count = faults_.GetSchedulerFaultCount(),
                  .fault_counts = faults_.GetCounts(),
                  .counters = world_.SumCounters()};
    for (const v1::AttemptSummary& attempt : testbed_.GetAttempts()) {
      ++statistics.outcome_counts.at(attempt.outcome());
    }
    for (const VmId vm : vms_) {
      if (world_.ReadVm(vm).value_or(VmView()).IsLost()) ++statistics.lost_vm_count;
    }
    result.digest = CombineSeeds(statistics.event_count, statistics.completion_count);
    for (const uint64_t value : statistics.counters.values)
      result.digest = CombineSeeds(result.digest, value);
    for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
      result.digest = CombineSeeds(result.digest, world_.GetMachine(index).random.GetState());
    }
    return result;
  }

  const Plan& plan_;
  Random random_;
  RandomGuests guests_;
  ConnectingGuests connecting_guests_;
  simulator::Testbed testbed_;
  simulator::World& world_;
  FaultInjector faults_;
  LossOracle losses_;
  RandomOperator operator_;
  std::optional<ApiPair> api_pair_;
  std::optional<ClientCrowd> crowd_;
  std::vector<VmId> vms_;
  DirectoryRestore restore_;
  RecoveryOperator recovery_;
  bool is_injecting_ = false;
};

}  // namespace

void Statistics::Add(const Statistics& other) {
  seed_count += other.seed_count;
  repeated_seed_count += other.repeated_seed_count;
  event_count += other.event_count;
  virtual_us += other.virtual_us;
  completion_count += other.completion_count;
  api_reply_count += other.api_reply_count;
  refused_call_count += other.refused_call_count;
  operator_answer_count += other.operator_answer_count;
  restore_count += other.restore_count;
  scheduler_fault_count += other.scheduler_fault_count;
  lost_vm_count += other.lost_vm_count;
  AddElements(outcome_counts, other.outcome_counts);
  AddElements(fault_counts, other.fault_counts);
  AddElements(counters.values, other.counters.values);
}

SeedResult RunSeed(uint64_t seed, const PlanOverrides& overrides,
                   const simulator::Fabric::TraceSink& trace_sink) {
  Plan plan = DrawPlan(seed, overrides);
  plan.world.trace_sink = trace_sink;
  if (trace_sink) trace_sink(DescribePlan(plan));
  return SeedRun(plan, seed).Run();
}

}  // namespace cutover::swarm
