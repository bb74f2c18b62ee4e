#include "simulator/virtual_fleet.h"

#include <algorithm>

#include "runner/host_agent.h"
#include "verify/page_model.h"

namespace cutover::simulator {
namespace {

class CompactPageModel final : public PageModel {
 public:
  void Clear() override { page_ = CompactPage(); }
  void Write(uint32_t offset, ByteSpan bytes) override { page_.Write(offset, bytes); }
  void Fill(uint32_t offset, uint32_t length, uint64_t seed) override {
    page_.Fill(offset, length, seed);
  }
  bool Matches(const GuestMemory& memory, PageIndex page) const override {
    return page_.HasSameBytes(CompactMemory::Cast(memory).GetPage(page));
  }

 private:
  CompactPage page_;
};

absl::Status MakeDeadHostError() { return absl::UnavailableError("the host is dead"); }

}  // namespace

class VirtualFleet::Extension final : public HostExtension,
                                      private PhaseListener,
                                      private WorkerPool {
 public:
  Extension(VirtualFleet& fleet, VirtualHost& host)
      : fleet_(fleet),
        host_(host),
        agent_(HostAgent::Create({fleet.topology_, host.GetIndex(), host.GetProcess(),
                                  host.GetProcess().GetTimers(), fleet.ledgers_.emplace_back(),
                                  *this, *this, [] { return std::make_unique<CompactPageModel>(); },
                                  host.GetProcess().GetMachine().skew.offset})) {}

  static HostAgent& GetAgent(VirtualHost& host) {
    return *dynamic_cast<Extension&>(host.GetExtension()).agent_;
  }

  MigrationObserver& GetObserver() override { return agent_->GetObserver(); }
  GuestProgram* GetProgram() override { return &agent_->GetProgram(); }

  void OnReady() override {
    agent_->Attach(host_.GetCore(), host_.GetAllocator(), host_.GetDrainAgent());
    fleet_.SendToOperator(host_, [&fleet = fleet_, index = host_.GetIndex()] {
      if (const auto entry = fleet.start_callbacks_.extract(index))
        entry.mapped()(absl::OkStatus());
    });
  }

 private:
  void OnPhaseHit(const runner::PhaseHit& hit) override {
    // A host that an earlier hit has stopped would not have reached this one.
    if (!host_.GetProcess().IsRunning()) return;
    Action report = [runner = fleet_.runner_, hit] { runner->OnPhaseHit(hit, [] {}); };
    if (&host_.GetProcess().GetMachine().scheduler == &fleet_.world_.GetScheduler()) {
      report();
      fleet_.world_.GetOperator().Wake();
    } else {
      fleet_.SendToOperator(host_, std::move(report));
    }
  }

  void Submit(std::function<void()> work, std::function<void()> done) override {
    work();
    done();
  }

  VirtualFleet& fleet_;
  VirtualHost& host_;
  std::unique_ptr<HostAgent> agent_;
};

VirtualFleet::VirtualFleet(const Topology& topology, WorldOptions options)
    : topology_(topology),
      directory_options_(options.directory),
      calls_(options.hosts.size()),
      world_(std::move(options),
             [this](VirtualHost& host) { return std::make_unique<Extension>(*this, host); }) {
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    world_.GetMachine(index).rack = topology.GetHosts()[index].rack;
  }
}

void VirtualFleet::SendToOperator(VirtualHost& host, Action action) {
  host.GetProcess().Emit([this, &host, action = std::move(action)]() mutable {
    host.GetProcess().GetMachine().scheduler.ScheduleOn(
        world_.GetScheduler(), kMinLatency, [this, action = std::move(action)]() mutable {
          world_.GetOperator().Dispatch(std::move(action));
        });
  });
}

void VirtualFleet::CallHost(uint32_t host_index, const runner::HostCommand& command,
                            ReplyCallback done) {
  VirtualHost& host = world_.GetHost(host_index);
  if (!host.IsReady()) {
    done(MakeDeadHostError());
    return;
  }
  const uint64_t call_id = next_call_id_++;
  calls_[host_index][call_id] = std::move(done);
  Action execute = [this, &host, command, call_id] {
    Extension::GetAgent(host).Execute(command, [this, &host, call_id](const auto& reply) {
      SendToOperator(
          host, [this, &host, call_id, reply] { FinishCall(host.GetIndex(), call_id, reply); });
    });
  };
  world_.GetScheduler().ScheduleOn(world_.GetMachine(host_index).scheduler, kMinLatency,
                                   [&host, execute = std::move(execute)]() mutable {
                                     host.GetProcess().Dispatch(std::move(execute));
                                   });
}

void VirtualFleet::FinishCall(uint32_t host_index, uint64_t call_id,
                              const absl::StatusOr<runner::HostReply>& reply) {
  if (const auto entry = calls_[host_index].extract(call_id)) entry.mapped()(reply);
}

void VirtualFleet::ControlNode(Node node, NodeAction action, StatusCallback done) {
  if (node.IsHost()) {
    ControlHost(node.index, action, std::move(done));
    return;
  }
  if (action == NodeAction::kKill || action == NodeAction::kPause) {
    stopped_members_.insert(node.index);
  } else {
    stopped_members_.erase(node.index);
  }
  UpdateDirectoryMembers();
  done(absl::OkStatus());
}

void VirtualFleet::ControlHost(uint32_t host_index, NodeAction action, StatusCallback done) {
  VirtualHost& host = world_.GetHost(host_index);
  switch (action) {
    case NodeAction::kStart:
      start_callbacks_[host_index] = std::move(done);
      world_.RestartHost(host_index);
      return;
    case NodeAction::kKill:
      host.Kill();
      world_.GetOperator().Post([calls = std::exchange(calls_[host_index], {})] {
        for (const auto& [id, callback] : calls) callback(MakeDeadHostError());
      });
      break;
    case NodeAction::kPause:
      host.GetProcess().Pause();
      break;
    case NodeAction::kResume:
      host.GetProcess().Resume();
  }
  done(absl::OkStatus());
}

void VirtualFleet::SetLinkFaults(const std::vector<LinkFaultRule>& rules, StatusCallback done) {
  world_.GetFabric().RemoveAllFaults();
  member_rules_.clear();
  for (const LinkFaultRule& rule : rules) {
    if (rule.target.IsHost() && rule.remote.value_or(rule.target).IsHost()) {
      AddHostLinkFault(rule);
    } else {
      member_rules_.push_back(rule);
    }
  }
  UpdateDirectoryMembers();
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) AddDirectoryLinkFaults(index);
  done(absl::OkStatus());
}

void VirtualFleet::AddHostLinkFault(const LinkFaultRule& rule) {
  const Machine* target = &world_.GetMachine(rule.target.index);
  const Machine* remote = rule.remote ? &world_.GetMachine(rule.remote->index) : nullptr;
  world_.GetFabric().AddFault({target, remote, rule.drops_outbound, rule.delay,
                               rule.loss_probability, rule.excludes_own_rack});
  world_.GetFabric().AddFault({remote, target, rule.drops_inbound, rule.delay,
                               rule.loss_probability, rule.excludes_own_rack});
}

// A host's client uses whichever member it reaches best.
void VirtualFleet::AddDirectoryLinkFaults(uint32_t host_index) {
  const Node host = Node::CreateHost(host_index);
  for (const bool is_outbound : {true, false}) {
    LinkFault fault{&world_.GetMachine(host_index), &world_.GetDirectory().GetMachine(), true,
                    Duration::max()};
    if (!is_outbound) std::swap(fault.from, fault.to);
    for (uint32_t index = 0; index < directory_options_.member_count; ++index) {
      const Node member = Node::CreateMember(index);
      const LinkCondition condition = is_outbound ? GetLinkCondition(member_rules_, host, member)
                                                  : GetLinkCondition(member_rules_, member, host);
      fault.is_partitioned &= condition.is_dropped;
      fault.delay = std::min(fault.delay, condition.delay);
    }
    if (fault.is_partitioned || fault.delay > 0s) world_.GetFabric().AddFault(fault);
  }
}

// A member is up if it exchanges messages with a majority. The leader's slowest such link delays
// every write.
void VirtualFleet::UpdateDirectoryMembers() {
  VirtualDirectory& directory = world_.GetDirectory();
  const uint32_t member_count = directory_options_.member_count;
  for (uint32_t index = 0; index < member_count; ++index) {
    std::vector<Duration> round_trips = {0s};
    for (uint32_t other = 0; other < member_count; ++other) {
      const Node first = Node::CreateMember(index);
      const Node second = Node::CreateMember(other);
      const LinkCondition outbound = GetLinkCondition(member_rules_, first, second);
      const LinkCondition inbound = GetLinkCondition(member_rules_, second, first);
      if (other == index || outbound.is_dropped || inbound.is_dropped) continue;
      round_trips.push_back(outbound.delay + inbound.delay);
    }
    const bool is_up = !stopped_members_.contains(index) && 2 * round_trips.size() > member_count;
    directory.SetMemberUp(index, is_up);
    if (directory.GetLeader() != index) continue;
    std::ranges::sort(round_trips);
    directory.GetOptions().write_latency =
        directory_options_.write_latency + round_trips[member_count / 2];
  }
}

void VirtualFleet::FindDirectoryLeader(std::function<void(const absl::StatusOr<uint32_t>&)> done) {
  if (const std::optional<uint32_t> leader = world_.GetDirectory().GetLeader()) {
    done(*leader);
  } else {
    done(absl::UnavailableError("the directory has no leader"));
  }
}

void VirtualFleet::CollectLedgers(LedgerCallback on_ledger, HostListCallback done) {
  for (const Ledger& ledger : ledgers_) on_ledger(ledger.Export());
  done({});
}

}  // namespace cutover::simulator
