#include "drain/agent/relocator.h"

#include <algorithm>
#include <string>

namespace cutover {
namespace {

// A request is repeated only until its reply arrives, so this outlasts every copy.
constexpr size_t kMaxEndedCount = 4096;
// Keeps a reply within one packet.
constexpr size_t kMaxReasonBytes = 1024;
constexpr Duration kDirectoryTimeout = 10s;
// The evacuator finds a host that has returned much sooner.
constexpr Duration kSilenceLifetime = 120s;
// The interval about doubles with each search, with jitter, since others may need the same room.
constexpr Duration kMinSearchInterval = 2s;
constexpr Duration kMaxSearchInterval = 30s;

DrainEnvironment AddProbes(DrainEnvironment environment, LocalVms& vms) {
  environment.probe_host = std::bind_front(&LocalVms::ProbeHost, &vms);
  return environment;
}

std::string GetFailureReason(const absl::StatusOr<v1::AttemptSummary>& result) {
  if (!result.ok()) return std::string(result.status().message());
  if (result->outcome() == v1::MIGRATION_OUTCOME_COMPLETED) return "";
  return result->reason().empty() ? "the attempt was aborted" : result->reason();
}

}  // namespace

Relocator::Relocator(const DrainEnvironment& environment, LocalVms& vms, DrainAgent& agent,
                     std::function<bool()> is_drain_running)
    : environment_(environment),
      vms_(vms),
      agent_(agent),
      is_drain_running_(std::move(is_drain_running)),
      placement_client_(AddProbes(environment, vms), kDirectoryTimeout, kSilenceLifetime) {}

void Relocator::OnRequest(const HostRef& sender, const records::RelocationRequest& request) {
  const uint64_t id = request.id();
  if (replies_.try_emplace(id).second) {
    agent_.MigrateVm(
        {.vm = VmId{request.vm_id()},
         .destination = request.destination(),
         .migration = {.waits_for_record = true}},
        [this, sender, id](const absl::StatusOr<v1::AttemptSummary>& result) {
          replies_[id].set_has_ended(true);
          replies_[id].set_failure_reason(GetFailureReason(result).substr(0, kMaxReasonBytes));
          SendReply(sender, id);
          ended_ids_.push_back(id);
          if (ended_ids_.size() <= kMaxEndedCount) return;
          replies_.erase(ended_ids_.front());
          ended_ids_.pop_front();
        });
  }
  SendReply(sender, id);
}

void Relocator::SendReply(const HostRef& receiver, uint64_t id) {
  records::SchedulerMessage message;
  (*message.mutable_relocation_reply() = replies_.at(id)).set_id(id);
  vms_.SendSchedulerMessage(receiver, message.SerializeAsString());
}

void Relocator::OnReply(const records::RelocationReply& reply) {
  if (plan_runner_) plan_runner_->OnReply(reply);
  for (const Batch& batch : batches_) batch.runner->OnReply(reply);
}

void Relocator::SetDirective(const records::HostDirective& directive) {
  const records::EvacuationPlan& plan = directive.plan();
  is_in_drain_ = !directive.drain_ids().empty();
  search_interval_ = kMinSearchInterval;
  ScheduleRoomSearch();
  if (plan.relocations().empty() || directive.drain_ids().empty()) {
    plan_.Clear();
    plan_runner_.reset();
    return;
  }
  if (plan_runner_ && std::ranges::count(directive.drain_ids(), plan_drain_id_) > 0) return;
  plan_drain_id_ = directive.drain_ids(0);
  plan_ = plan;
  std::vector<Relocation> relocations;
  for (const records::EvacuationPlan::Relocation& relocation : plan.relocations()) {
    // Each source with VMs for that host asks for the same move, under the same id.
    relocations.push_back({VmId{relocation.vm_id()}, HostRef::FromProto(relocation.source()),
                           relocation.destination(), MixBits(plan_drain_id_) ^ relocation.vm_id()});
  }
  plan_runner_.emplace(environment_.timers, environment_.store.GetRandom(), vms_, relocations,
                       is_drain_running_, [this] { agent_.NotifyVmsChanged(); });
}

std::set<VmId> Relocator::ListHeldVms() const {
  std::set<std::string> host_names;
  for (int index = 0; index < plan_.relocations_size(); ++index) {
    if (!plan_runner_->HasEnded(index)) host_names.insert(plan_.relocations(index).source().name());
  }
  std::set<VmId> vms;
  for (const records::EvacuationPlan::Target& target : plan_.targets()) {
    if (!host_names.contains(target.host().name())) continue;
    for (const uint64_t id : target.vm_ids()) vms.insert(VmId{id});
  }
  return vms;
}

void Relocator::Run(const std::vector<Relocation>& relocations, std::function<bool()> is_abandoned,
                    RelocationCallback done) {
  const auto may_start = [this, is_abandoned] {
    if (!is_abandoned()) return true;
    batch_timer_.StartAfter(0s);
    return false;
  };
  batches_.push_back({std::make_unique<RelocationRunner>(
                          environment_.timers, environment_.store.GetRandom(), vms_, relocations,
                          may_start, [this] { batch_timer_.StartAfter(0s); }),
                      std::move(is_abandoned), std::move(done)});
}

void Relocator::ScheduleRoomSearch() {
  if (!is_in_drain_ || vms_.IsEmpty()) return search_timer_.Stop();
  search_timer_.StartAfter(search_interval_);
}

void Relocator::SearchRoom() {
  ScheduleRoomSearch();
  if (is_making_room_ || !is_drain_running_()) return;
  const records::HostReport report = agent_.CreateReport();
  std::set<uint64_t> blocked_ids;
  for (const v1::VmDrainStatus& vm : report.vms()) {
    if (vm.wait_reason() == v1::WAIT_REASON_NO_DESTINATION) blocked_ids.insert(vm.id());
  }
  if (blocked_ids.empty()) {
    search_interval_ = kMinSearchInterval;
    return;
  }
  std::vector<v1::VmSpec> blocked_vms;
  for (const LocalVm& vm : vms_.ListVms()) {
    if (blocked_ids.contains(vm.spec->id())) blocked_vms.push_back(*vm.spec);
  }
  const double factor = 1.5 + environment_.store.GetRandom().DrawFraction();
  search_interval_ =
      std::min(FromSeconds(factor * ToSeconds(search_interval_)), kMaxSearchInterval);
  is_making_room_ = true;
  placement_client_.PlanRoom(
      std::move(blocked_vms), [this](const absl::StatusOr<std::vector<Relocation>>& relocations) {
        Run(relocations.value_or(std::vector<Relocation>()), std::not_fn(is_drain_running_),
            [this](const auto& /*failure_reasons*/) { is_making_room_ = false; });
      });
}

void Relocator::FinishBatches() {
  for (Batch& batch : std::exchange(batches_, {})) {
    if (batch.runner->HaveAllEnded() || batch.is_abandoned()) {
      batch.done(batch.runner->ListFailureReasons());
    } else {
      batches_.push_back(std::move(batch));
    }
  }
}

}  // namespace cutover
