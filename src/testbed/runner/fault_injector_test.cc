#include "runner/fault_injector.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "directory/store/memory_store.h"
#include "runner/phase_triggers.h"
#include "scenario/parser.h"

namespace cutover {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view kBaseScenario = R"(
name = "test"
[cluster]
hosts_per_rack = 2
[[guests]]
name = "web"
per_host = 4
[[steps]]
action = "drain"
racks = [0]
[[faults]]
)";

// A fleet that records what is done to it, and whose first host has real triggers.
class FaultInjectorTest : public testing::Test, private Fleet, private PhaseListener {
 protected:
  void Start(std::string_view fault) {
    topology_ =
        *Topology::Create(*ParseScenario(fmt::format("{}{}", kBaseScenario, fault), "test"));
    context_.emplace(RunnerEnvironment{
        .topology = *topology_, .fleet = *this, .store = store_, .timers = timers_});
    triggers_.emplace(context_->scenario.faults, timers_, 0s, static_cast<PhaseListener&>(*this),
                      [this](VmId) { return peer_hosts_; });
    injector_.emplace(*context_);
    injector_->Start(clock_.Now());
    Advance(1ms);
  }

  void Advance(Duration duration) {
    for (const TimePoint end = clock_.Now() + duration; clock_.Now() < end;) {
      clock_.Advance(1ms);
      timers_.FireDueTimers();
    }
  }

  void Reach(MigrationPhase phase, uint64_t vm) {
    triggers_->OnMigrationEvent({phase,
                                 {VmId{vm}, 2},
                                 v1::VmSpec(),
                                 HostRef::Create("r0h0", 1, ""),
                                 HostRef::Create("r1h1", 1, "")});
  }

  std::vector<std::string> TakeActions() { return std::exchange(actions_, {}); }

  ManualClock clock_;
  TimerQueue timers_{clock_};
  MemoryDatabase database_;
  MemoryStore store_{database_, timers_};
  std::optional<Topology> topology_;
  std::optional<RunContext> context_;
  std::optional<PhaseTriggers> triggers_;
  std::optional<FaultInjector> injector_;
  std::vector<std::string> peer_hosts_ = {"r0h0", "b0", "r1h1"};
  absl::StatusOr<uint32_t> leader_ = 2;
  std::vector<LinkFaultRule> rules_;
  int hit_count_ = 0;

 private:
  void CallHost(uint32_t host_index, const runner::HostCommand& command,
                ReplyCallback done) override {
    if (host_index == 0 && command.has_set_triggers()) {
      ASSERT_TRUE(triggers_->SetTriggers(command.set_triggers()).ok());
    }
    done(runner::HostReply());
  }

  void ControlNode(Node node, NodeAction action, StatusCallback done) override {
    constexpr std::array kNames = {"kill", "start", "pause", "resume"};
    actions_.push_back(fmt::format("{} {}", kNames.at(static_cast<size_t>(action)),
                                   context_->nodes.GetName(node)));
    done(absl::OkStatus());
  }

  void SetLinkFaults(const std::vector<LinkFaultRule>& rules, StatusCallback done) override {
    rules_ = rules;
    done(absl::OkStatus());
  }

  void FindDirectoryLeader(std::function<void(const absl::StatusOr<uint32_t>&)> done) override {
    done(leader_);
  }
  void MeasureUsage(std::function<void(const FleetUsage&)> done) override { done({}); }
  void CollectLedgers(LedgerCallback /*on_ledger*/, HostListCallback done) override { done({}); }

  void OnPhaseHit(const runner::PhaseHit& hit) override {
    ++hit_count_;
    bool is_answered = false;
    injector_->OnPhaseHit(hit, [&] { is_answered = true; });
    EXPECT_TRUE(is_answered);
  }

  std::vector<std::string> actions_;
};

TEST_F(FaultInjectorTest, InjectsWithinThePhaseAndRestartsAfterTheDuration) {
  Start("action = 'kill'\ntarget = 'destination'\nphase = 'cut'\nat = '1s'\nduration = '2s'");
  Reach(MigrationPhase::kCut, 1);
  Advance(1s);
  Reach(MigrationPhase::kPrepared, 2);
  EXPECT_EQ(hit_count_, 0);

  Reach(MigrationPhase::kCut, 2);
  EXPECT_THAT(TakeActions(), ElementsAre("kill r1h1"));
  Advance(1999ms);
  EXPECT_THAT(TakeActions(), IsEmpty());
  Advance(1ms);
  EXPECT_THAT(TakeActions(), ElementsAre("start r1h1"));

  Reach(MigrationPhase::kCut, 3);
  EXPECT_EQ(hit_count_, 1);
  EXPECT_EQ(injector_->CountUnhealedFaults(), 0);
}

TEST_F(FaultInjectorTest, RepeatsOnAnotherMigrationAfterTheInterval) {
  Start(
      "action = 'pause'\ntarget = 'source'\nphase = 'ready'\nduration = '10ms'\ncount = "
      "2\ninterval = '1s'");
  Reach(MigrationPhase::kReady, 1);
  Reach(MigrationPhase::kReady, 2);
  Advance(999ms);
  Reach(MigrationPhase::kReady, 3);
  Advance(1ms);
  Reach(MigrationPhase::kReady, 1);
  EXPECT_THAT(TakeActions(), ElementsAre("pause r0h0", "resume r0h0"));

  Reach(MigrationPhase::kReady, 4);
  EXPECT_THAT(TakeActions(), ElementsAre("pause r0h0"));
  EXPECT_EQ(injector_->GetProgress().done, 2);
}

TEST_F(FaultInjectorTest, WaitsForAMigrationWithAPeerOnAThirdHost) {
  Start("action = 'pause'\ntarget = 'peer'\nphase = 'cut'");
  const std::vector<std::string> all_hosts = std::exchange(peer_hosts_, {"r0h0", "r1h1"});
  Reach(MigrationPhase::kCut, 1);
  EXPECT_THAT(TakeActions(), IsEmpty());

  peer_hosts_ = all_hosts;
  Reach(MigrationPhase::kCut, 2);
  injector_->HealAll();
  EXPECT_THAT(TakeActions(), ElementsAre("pause b0", "resume b0"));
}

TEST_F(FaultInjectorTest, TakesRolesFromAMigrationInFlightIfThereIsNoPhase) {
  Start(
      "action = 'partition_outbound'\ntarget = 'source'\nbetween = 'destination'\nat = "
      "'1s'\nduration = '1s'");
  Reach(MigrationPhase::kStarted, 1);
  Advance(990ms);
  EXPECT_THAT(rules_, IsEmpty());

  Advance(20ms);
  const Node source = Node::CreateHost(0);
  const Node destination = Node::CreateHost(3);
  EXPECT_TRUE(GetLinkCondition(rules_, source, destination).is_dropped);
  EXPECT_FALSE(GetLinkCondition(rules_, destination, source).is_dropped);
  EXPECT_FALSE(GetLinkCondition(rules_, source, Node::CreateHost(1)).is_dropped);
  Advance(1s);
  EXPECT_THAT(rules_, IsEmpty());
}

TEST_F(FaultInjectorTest, FencesAHostThatIsKilledForGoodOneSecondLater) {
  Start("action = 'kill'\ntarget = 'b0'");
  Advance(990ms);
  EXPECT_EQ(store_.GetCommitCount(), 0);
  Advance(20ms);
  EXPECT_GT(store_.GetCommitCount(), 0);

  injector_->HealAll();
  EXPECT_THAT(TakeActions(), ElementsAre("kill b0"));
}

TEST_F(FaultInjectorTest, KillsAndRestartsEveryHostOfARack) {
  Start("action = 'kill'\ntarget = 'rack:1'\nduration = '1s'");
  EXPECT_THAT(TakeActions(), ElementsAre("kill r1h0", "kill r1h1"));
  Advance(1s);
  EXPECT_THAT(TakeActions(), ElementsAre("start r1h0", "start r1h1"));
}

TEST_F(FaultInjectorTest, LosesPacketsOnlyBetweenARackAndTheOtherHosts) {
  Start("action = 'loss'\ntarget = 'rack:1'\nfraction = 0.25");
  const auto create_rule = [](uint32_t host) {
    return LinkFaultRule{
        .target = Node::CreateHost(host), .loss_probability = 0.25, .excludes_own_rack = true};
  };
  EXPECT_THAT(rules_, ElementsAre(create_rule(2), create_rule(3)));
}

TEST_F(FaultInjectorTest, WaitsUntilTheDirectoryHasALeader) {
  leader_ = absl::UnavailableError("election");
  Start("action = 'kill'\ntarget = 'directory_leader'");
  Advance(200ms);
  EXPECT_EQ(injector_->GetProgress().done, 0);

  leader_ = 1;
  Advance(200ms);
  EXPECT_THAT(TakeActions(), ElementsAre("kill etcd1"));
}

TEST_F(FaultInjectorTest, ReportsAFaultThatNeverFired) {
  Start("action = 'kill'\ntarget = 'directory_all'\nat = '1s'");
  injector_->Stop();
  Advance(2s);
  EXPECT_THAT(TakeActions(), IsEmpty());
  EXPECT_EQ(injector_->GetProgress().planned, 1);
  EXPECT_EQ(injector_->GetProgress().done, 0);
}

}  // namespace
}  // namespace cutover
