#include "drain/commands/placement_client.h"

#include <algorithm>
#include <deque>

#include "directory/records/names.h"
#include "directory/records/vm_attributes.h"
#include "directory/recovery/generation.h"
#include "drain/commands/drain_operation.h"
#include "drain/scheduler/candidate_fleet.h"
#include "drain/scheduler/candidate_racks.h"
#include "drain/scheduler/placement_creation.h"
#include "drain/scheduler/placement_room.h"

namespace cutover {
namespace {

// Half a second for 2,000 hosts, so that a burst of creations costs the directory few reads.
constexpr Duration kSnapshotLifetimePerHost = 250us;
constexpr size_t kMaxProbeCount = 64;
constexpr size_t kRoomPageHostCount = 128;

SnapshotQuery QueryAllHosts(const DrainSnapshot& /*snapshot*/) {
  SnapshotQuery query;
  query.AddAllHosts();
  return query;
}

SnapshotQuery QueryRebalanceReports(const DrainSnapshot& snapshot) {
  SnapshotQuery query;
  for (const std::string& name : RebalancePlan::ListHostsToRead(snapshot))
    query.AddReportWithVms(name);
  return query;
}

std::set<std::string> ListHostNames(const std::vector<Relocation>& relocations) {
  std::set<std::string> names;
  for (const Relocation& relocation : relocations)
    names.insert({relocation.source.name, relocation.destination});
  return names;
}

std::vector<Candidate> ListRoomCandidates(const DrainSnapshot& snapshot) {
  std::vector<Candidate> candidates = ListCandidates(snapshot);
  SetRackGroups(snapshot, candidates);
  return candidates;
}

// Hosts that are powered off are empty, so placement would try one after another.
std::vector<std::string> ListEmptiestHosts(const DrainSnapshot& snapshot) {
  std::vector<std::pair<uint64_t, std::string>> hosts;
  for (const auto& [name, host] : snapshot.hosts) {
    if (host.is_reachable && host.HasReported() && !host.IsCordoned())
      hosts.emplace_back(host.usage.used_bytes(), name);
  }
  std::ranges::sort(hosts);
  std::vector<std::string> names;
  for (size_t index = 0; index < std::min(hosts.size(), kMaxProbeCount); ++index)
    names.push_back(hosts[index].second);
  return names;
}

}  // namespace

struct PlacementClient::Survey {
  uint64_t call_id = 0;
  SnapshotPointer snapshot;
  std::function<std::set<std::string>()> plan;
  std::function<void()> done;
  std::set<std::string> probed_names;
  std::deque<std::string> waiting_names;
  size_t pending_count = 0;
  // Of this round's probes.
  bool has_silent_host = false;
};

PlacementClient::PlacementClient(DrainEnvironment environment, Duration retry_timeout,
                                 Duration silence_lifetime)
    : environment_(std::move(environment)),
      timeout_(retry_timeout),
      silence_lifetime_(silence_lifetime) {}

void PlacementClient::PlaceVm(const v1::PlaceVmRequest& request,
                              ResultCallback<v1::PlaceVmReply> done) {
  ReadHosts([this, request, done = std::move(done)](const absl::StatusOr<SnapshotPointer>& hosts) {
    absl::Status status = ValidateName("VM", request.spec().name());
    status.Update(ValidateAttributes(request.spec()));
    if (!request.spec().pool().empty()) status.Update(ValidateName("pool", request.spec().pool()));
    if (request.spec().memory_bytes() == 0)
      status.Update(absl::InvalidArgumentError("spec.memory_bytes must be above 0"));
    status.Update(hosts.status());
    if (!status.ok()) return done(status);
    const auto reply = std::make_shared<absl::StatusOr<v1::PlaceVmReply>>();
    const auto plan = [this, request, reply, snapshot = *hosts]() -> std::set<std::string> {
      *reply = PlaceNewVm(*snapshot, request, environment_.store.GetRandom());
      if (reply->ok()) return {(*reply)->host()};
      if (!snapshot->GetGeneration().is_open)
        *reply = CreateRecoveryError("the hosts' free memory is unknown");
      return {};
    };
    PlanWithLiveHosts(*hosts, plan, [reply, done] { done(*reply); });
  });
}

void PlacementClient::PlanRebalance(ResultCallback<std::shared_ptr<const RebalancePlan>> done) {
  const uint64_t call_id = next_call_id_++;
  const auto on_read = [this, call_id, done = std::move(done)](absl::StatusOr<DrainSnapshot> read) {
    const auto finished = calls_.extract(call_id);
    if (!read.ok()) return done(read.status());
    if (!read->GetGeneration().is_open)
      return done(CreateRecoveryError("the hosts' VMs are unknown"));
    const auto snapshot = std::make_shared<DrainSnapshot>(*std::move(read));
    const auto result = std::make_shared<std::shared_ptr<const RebalancePlan>>();
    const auto plan = [snapshot, result] {
      *result = std::make_shared<RebalancePlan>(*snapshot);
      return ListHostNames((*result)->ListRelocations());
    };
    PlanWithLiveHosts(snapshot, plan, [result, done] { done(*result); });
  };
  calls_[call_id] =
      RunDrainQuery(environment_.store, {QueryAllHosts, QueryRebalanceReports}, timeout_, on_read);
}

void PlacementClient::PlanRoom(std::vector<v1::VmSpec> vms,
                               ResultCallback<std::vector<Relocation>> done) {
  const std::vector<PlacementSource> sources = {{std::move(vms)}};
  const auto query_page = [this](const DrainSnapshot& /*snapshot*/) {
    SnapshotQuery query;
    query.AddHostPage(room_page_start_.value_or(""), kRoomPageHostCount);
    return query;
  };
  // A host with room may be dead, so the reports are read as if none had any.
  const auto query_reports = [sources](const DrainSnapshot& page) {
    const Placement unplaced = CreatePlacement(sources, ListCandidates(page), {});
    SnapshotQuery query;
    for (const std::string& name : ListHostsToMakeRoomOn(page, unplaced))
      query.AddReportWithVms(name);
    return query;
  };
  const uint64_t call_id = next_call_id_++;
  const auto on_read = [=, this, done = std::move(done)](absl::StatusOr<DrainSnapshot> read) {
    const auto finished = calls_.extract(call_id);
    if (!read.ok()) return done(read.status());
    if (!room_page_start_ && environment_.requester && read->hosts.size() >= kRoomPageHostCount) {
      room_page_start_ = environment_.requester->name;
      return PlanRoom(sources.front().vms, done);
    }
    const auto page = std::make_shared<DrainSnapshot>(*std::move(read));
    const auto relocations = std::make_shared<std::vector<Relocation>>();
    const auto plan = [=, this] {
      const std::vector<Candidate> candidates = ListRoomCandidates(*page);
      const std::vector<PlacementSource> residents = ListResidents(*page, candidates);
      Placement placement = PlaceVms(sources, candidates);
      if (placement.CountUnplaced() > 0) {
        placement =
            PlaceVmsByMakingRoom(sources, candidates, residents, placement).value_or(placement);
      }
      *relocations = ListRelocations(placement);
      std::set<std::string> names = ListHostNames(*relocations);
      if (placement.CountUnplaced() > 0) {
        // '!' sorts before every character of a name.
        room_page_start_ =
            page->hosts.size() < kRoomPageHostCount ? "" : page->hosts.rbegin()->first + "!";
        return names;
      }
      for (const Placement::Move& move : placement.moves)
        names.insert(candidates[*move.destination_index].host.name);
      return names;
    };
    PlanWithLiveHosts(page, plan, [relocations, done] { done(*relocations); });
  };
  calls_[call_id] =
      RunDrainQuery(environment_.store, {query_page, query_reports}, timeout_, on_read);
}

void PlacementClient::ReadHosts(SnapshotCallback done) {
  if (environment_.timers.Now() >= hosts_expiry_time_) {
    host_waiters_.push_back(std::move(done));
    if (host_read_ == nullptr) StartHostRead();
    return;
  }
  const uint64_t call_id = next_call_id_++;
  calls_[call_id] =
      environment_.store.Schedule(0s, [this, call_id, hosts = hosts_, done = std::move(done)] {
        const auto finished = calls_.extract(call_id);
        done(hosts);
      });
}

void PlacementClient::StartHostRead() {
  const auto on_read = [this, start_time = environment_.timers.Now(),
                        waiters =
                            std::exchange(host_waiters_, {})](absl::StatusOr<DrainSnapshot> read) {
    const RequestHandle finished = std::exchange(host_read_, nullptr);
    absl::StatusOr<SnapshotPointer> hosts;
    if (read.ok()) {
      hosts = hosts_ = std::make_shared<DrainSnapshot>(*std::move(read));
      hosts_expiry_time_ = start_time + (std::ssize(hosts_->hosts) * kSnapshotLifetimePerHost);
    } else {
      hosts = read.status();
    }
    if (!host_waiters_.empty()) StartHostRead();
    for (const SnapshotCallback& waiter : waiters) waiter(hosts);
  };
  host_read_ = RunDrainQuery(environment_.store, {QueryAllHosts}, timeout_, on_read);
}

void PlacementClient::PlanWithLiveHosts(const SnapshotPointer& snapshot,
                                        std::function<std::set<std::string>()> plan,
                                        std::function<void()> done) {
  const TimePoint now = environment_.timers.Now();
  std::erase_if(silent_hosts_, [&](const auto& entry) { return entry.second <= now; });
  for (const auto& [key, expiry_time] : silent_hosts_) {
    const auto host = snapshot->hosts.find(key.first);
    if (host != snapshot->hosts.end() && host->second.view.GetRef().incarnation == key.second)
      host->second.is_reachable = false;
  }
  const auto survey =
      std::make_shared<Survey>(Survey{next_call_id_++, snapshot, std::move(plan), std::move(done)});
  calls_[survey->call_id] = survey;
  AdvanceSurvey(survey);
}

void PlacementClient::AdvanceSurvey(const std::shared_ptr<Survey>& survey) {
  const auto add_host = [&](const std::string& name) {
    const bool is_self = environment_.requester && environment_.requester->name == name;
    if (environment_.probe_host && !is_self && survey->probed_names.insert(name).second)
      survey->waiting_names.push_back(name);
  };
  for (const std::string& name : survey->plan()) add_host(name);
  if (std::exchange(survey->has_silent_host, false) && !survey->waiting_names.empty()) {
    for (const std::string& name : ListEmptiestHosts(*survey->snapshot)) add_host(name);
  }
  SendProbes(survey);
}

void PlacementClient::SendProbes(const std::shared_ptr<Survey>& survey) {
  if (survey->waiting_names.empty() && survey->pending_count == 0) {
    if (survey->has_silent_host) return AdvanceSurvey(survey);
    calls_.erase(survey->call_id);
    return survey->done();
  }
  for (; !survey->waiting_names.empty() && survey->pending_count < kMaxProbeCount;
       survey->waiting_names.pop_front()) {
    const HostRef host = survey->snapshot->hosts.at(survey->waiting_names.front()).view.GetRef();
    ++survey->pending_count;
    environment_.probe_host({host}, [this, host, weak = std::weak_ptr(survey)](bool is_reachable) {
      const std::shared_ptr<Survey> current = weak.lock();
      if (current == nullptr) return;
      --current->pending_count;
      if (!is_reachable) {
        current->has_silent_host = true;
        current->snapshot->hosts.at(host.name).is_reachable = false;
        silent_hosts_[{host.name, host.incarnation}] =
            environment_.timers.Now() + silence_lifetime_;
      }
      SendProbes(current);
    });
  }
}

}  // namespace cutover
