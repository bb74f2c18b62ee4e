#include "drain/fake_fleet.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "cutover/internal/scheduler.pb.h"
#include "directory/records/schema.h"

namespace cutover {
namespace {

constexpr Duration kLinkTick = 5ms;
constexpr Duration kRoundTrip = 200us;
constexpr Duration kSilenceTimeout = 2s;

uint64_t& GetBudget(std::map<std::string, uint64_t>& budgets, const FakeFleet::Host& host) {
  return budgets.try_emplace(host.record.ref().name(), host.GetLinkRate() / (1s / kLinkTick))
      .first->second;
}

}  // namespace

FakeFleet::Host::Host(FakeFleet& fleet, const records::HostRecord& host_record,
                      FakeHostOptions host_options)
    : record(host_record),
      options(std::move(host_options)),
      bandwidth_limit(options.bandwidth_bytes_per_second),
      store(fleet.database_, fleet.timers_),
      client(store, fleet.timers_,
             CombineSeeds(fleet.seed_, static_cast<uint64_t>(GetHostId(record.ref().name())))),
      agent(DrainAgent::Create(
          record,
          {.bandwidth_bytes_per_second = bandwidth_limit,
           .set_bandwidth_limit = [this](uint64_t limit) { bandwidth_limit = limit; },
           .on_drained = [this,
                          &fleet] { fleet.GetClient().RecordResults(record.ref().name(), [] {}); },
           .processor_features = options.processor_features,
           .get_max_vm_count = [this] { return options.max_vm_count; }},
          {fleet.timers_, client, [&fleet] { return fleet.GetUnixMs(); }})),
      fleet_(fleet) {
  agent->Start(*this, [this] { is_ready = true; });
}

uint64_t FakeFleet::Host::GetUsedBytes() const {
  uint64_t size_bytes = 0;
  for (const auto& [id, vm] : vms) size_bytes += vm.first.memory_bytes();
  return size_bytes;
}

std::vector<LocalVm> FakeFleet::Host::ListVms() const {
  ++list_count;
  std::vector<LocalVm> list;
  for (const auto& [id, vm] : vms) list.push_back({.spec = &vm.first, .residency = vm.second});
  for (LocalVm& vm : list) {
    const auto memory = memories.find(VmId{vm.spec->id()});
    if (memory != memories.end()) vm.memory = memory->second;
  }
  for (const Attempt& attempt : fleet_.attempts_) {
    const bool is_source = attempt.source == record.ref().name();
    const bool is_destination =
        attempt.is_admitted && attempt.destination.name == record.ref().name();
    if (attempt.source.empty() || (!is_source && !is_destination)) continue;
    const auto vm = std::ranges::find(list, attempt.vm.id(),
                                      [](const LocalVm& local) { return local.spec->id(); });
    if (vm == list.end()) continue;
    if (is_source) {
      vm->page_bytes_per_second = page_rates.GetRate(attempt.destination.id, fleet_.Now());
      vm->destination = attempt.destination.name;
      vm->remaining_bytes = attempt.remaining_bytes;
      vm->bottleneck = bottleneck;
      vm->dirty_bytes_per_second = dirty_bytes_per_second;
    } else {
      vm->source = attempt.source;
      vm->is_source_paused = fleet_.GetHost(attempt.source).is_suspended;
    }
  }
  return list;
}

absl::Status FakeFleet::Host::StartMigration(VmId vm, const HostRef& destination,
                                             const MigrationRequest& request,
                                             MigrationCallback done) {
  if (!vms.contains(vm)) return absl::NotFoundError("the VM is not here");
  auto& [spec, residency] = vms.at(vm);
  if (residency != Residency::kResident) return absl::FailedPreconditionError("already migrating");
  residency = Residency::kOutgoing;
  fleet_.attempts_.push_back({spec, record.ref().name(), destination, request, std::move(done),
                              fleet_.Now(), spec.memory_bytes()});
  fleet_.link_timer_.StartNoLaterThan(fleet_.Now() + kLinkTick);
  return absl::OkStatus();
}

void FakeFleet::Host::SendSchedulerMessage(const HostRef& receiver, std::string message) {
  fleet_.messages_.push_back(fleet_.operator_client_.Schedule(
      kRoundTrip / 2, [&fleet = fleet_, sender = HostRef::FromProto(record.ref()), receiver,
                       message = std::move(message)] {
        const Host* host = fleet.FindReachableHost(receiver, sender.name);
        if (host != nullptr && !host->ignores_scheduler_messages)
          host->on_message_(sender, message);
      }));
}

void FakeFleet::Host::CancelMigration(VmId vm) {
  for (Attempt& attempt : fleet_.attempts_) {
    if (VmId{attempt.vm.id()} == vm) attempt.is_cancelled = true;
  }
}

void FakeFleet::Host::RejectIncomingCopies(const std::string& /*reason*/) {
  for (Attempt& attempt : fleet_.attempts_)
    attempt.is_cancelled |= attempt.destination.name == record.ref().name();
}

void FakeFleet::Host::RejectPausedCopies(const std::string& /*reason*/) {
  for (Attempt& attempt : fleet_.attempts_) {
    attempt.is_cancelled |= !attempt.source.empty() &&
                            attempt.destination.name == record.ref().name() &&
                            fleet_.GetHost(attempt.source).is_suspended;
  }
}

FakeFleet::FakeFleet(uint64_t seed)
    : seed_(seed),
      drain_client_(
          DrainClient::Create({.timers = timers_,
                               .store = operator_client_,
                               .get_unix_ms = [this] { return GetUnixMs(); },
                               .probe_host = std::bind_front(&FakeFleet::ProbeHost, this),
                               .query_load = std::bind_front(&FakeFleet::QueryLoad, this)},
                              10s)) {}

FakeFleet::Host& FakeFleet::StartHost(const std::string& name, const FakeHostOptions& options) {
  uint64_t incarnation = 1;
  if (hosts_.contains(name)) {
    KillHost(name);
    incarnation = GetHost(name).record.ref().incarnation() + 1;
  }
  records::HostRecord record;
  record.set_format_version(kRecordFormatVersion);
  *record.mutable_ref() = HostRef::Create(name, incarnation, name + ":1").ToProto();
  record.set_rack(options.rack);
  record.set_pool(options.pool);
  record.set_version(options.version);
  record.set_memory_bytes(options.capacity_bytes);
  WriteHostRecord(record, false);
  hosts_[name] = std::make_unique<Host>(*this, record, options);
  Host& host = GetHost(name);
  CUTOVER_CHECK(RunUntil([&] { return host.is_ready; }));
  return host;
}

void FakeFleet::AddRack(uint32_t rack, int host_count, FakeHostOptions options) {
  options.rack = rack;
  for (int index = 0; index < host_count; ++index) {
    StartHost(fmt::format("r{}h{}", rack, index), options);
  }
}

void FakeFleet::KillHost(const std::string& name) {
  std::erase_if(attempts_, [&](const Attempt& attempt) {
    if (attempt.source != name) return false;
    Host& destination = GetHost(attempt.destination.name);
    if (attempt.is_admitted) destination.vms.erase(VmId{attempt.vm.id()});
    return true;
  });
  GetHost(name).delayed_results.clear();
  GetHost(name).agent = nullptr;
  GetHost(name).vms.clear();
}

void FakeFleet::FenceHost(const std::string& name) {
  KillHost(name);
  WriteHostRecord(GetHost(name).record, true);
}

void FakeFleet::WriteHostRecord(const records::HostRecord& record, bool is_fenced) {
  const StoreOperation put =
      StoreOperation::Put(GetHostKey(record.ref().name()), EncodeHost({record, is_fenced}));
  CUTOVER_CHECK(database_.Execute({.on_success = {put}}).ok());
}

void FakeFleet::SetDirectoryFault(MemoryStore::Fault fault) {
  operator_store_.SetFault(fault);
  for (auto& [name, host] : hosts_) host->store.SetFault(fault);
}

absl::StatusOr<VmId> FakeFleet::CreateVm(const std::string& host, uint64_t memory_bytes,
                                         const std::string& group, const std::string& pool) {
  v1::VmSpec spec;
  spec.set_id(next_vm_id_++);
  spec.set_name(fmt::format("vm{}", spec.id()));
  spec.set_memory_bytes(memory_bytes);
  spec.set_anti_affinity_group(group);
  spec.set_pool(pool);
  CUTOVER_RETURN_IF_ERROR(GetHost(host).agent->Admit(spec));
  GetHost(host).vms[VmId{spec.id()}] = {spec, Residency::kResident};
  RunFor(25ms);
  return VmId{spec.id()};
}

void FakeFleet::CreateVms(const std::string& host, int count, uint64_t memory_bytes) {
  for (int index = 0; index < count; ++index) CUTOVER_CHECK(CreateVm(host, memory_bytes).ok());
}

void FakeFleet::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool FakeFleet::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint end_time = Now() + timeout;
  while (!condition()) {
    const TimePoint next_time = timers_.GetNextDeadline();
    clock_.Set(std::clamp(next_time, Now(), end_time));
    if (next_time > end_time) return false;
    timers_.FireDueTimers();
  }
  return true;
}

absl::Status FakeFleet::SetCordon(const std::vector<std::string>& hosts, bool is_cordoned) {
  return Call(&DrainClient::SetCordon, CreateCordonRequest(hosts, is_cordoned)).status();
}

absl::StatusOr<v1::AttemptSummary> FakeFleet::MigrateVm(const std::string& host,
                                                        const MigrateVmRequest& request) {
  std::optional<absl::StatusOr<v1::AttemptSummary>> result;
  GetHost(host).agent->MigrateVm(request, [&](const auto& summary) { result = summary; });
  RunUntil([&] { return result.has_value(); });
  return result.value();
}

FakeFleet::Host* FakeFleet::FindReachableHost(const HostRef& destination,
                                              const std::string& source) {
  Host& host = GetHost(destination.name);
  const bool is_live = host.agent != nullptr && !host.is_partitioned &&
                       !host.partitioned_sources.contains(source) &&
                       host.record.ref().incarnation() == destination.incarnation;
  return is_live ? &host : nullptr;
}

void FakeFleet::ProbeHost(const HostProbe& probe, ProbeCallback done) {
  const bool is_reachable = FindReachableHost(probe.host, probe.source->name) != nullptr;
  probes_.push_back(operator_client_.Schedule(is_reachable ? kRoundTrip : kProbeTimeout,
                                              std::bind_front(std::move(done), is_reachable)));
}

// A host asks itself. One without `memories` has nothing to sample, so it is not asked.
void FakeFleet::QueryLoad(const HostRef& host, LoadCallback done) {
  Host& source = GetHost(host.name);
  if (!source.memories.empty()) return source.agent->QueryLoad(host, std::move(done));
  messages_.push_back(operator_client_.Schedule(0s, [done = std::move(done)] { done({}); }));
}

void FakeFleet::AdvanceAttempts() {
  LinkBudgets outbound;
  LinkBudgets inbound;
  // The attempts stay listed meanwhile, since admission lists the destination's VMs.
  for (Attempt& attempt : attempts_) {
    if (AdvanceAttempt(attempt, outbound, inbound)) attempt.source.clear();
  }
  std::erase_if(attempts_, [](const Attempt& attempt) { return attempt.source.empty(); });
  if (!attempts_.empty()) link_timer_.StartAfter(kLinkTick);
}

bool FakeFleet::AdvanceAttempt(Attempt& attempt, LinkBudgets& outbound, LinkBudgets& inbound) {
  const auto end = [&](v1::MigrationOutcome outcome, std::string_view reason) {
    EndAttempt(attempt, outcome, std::string(reason));
    return true;
  };
  Host& source = GetHost(attempt.source);
  Host* destination = FindReachableHost(attempt.destination, attempt.source);
  if (attempt.is_sealed && destination != nullptr) return end(v1::MIGRATION_OUTCOME_COMPLETED, "");
  if (attempt.is_sealed && GetHost(attempt.destination.name).is_partitioned) return false;
  if (attempt.is_cancelled) return end(v1::MIGRATION_OUTCOME_ABORTED, "cancelled");
  if (destination == nullptr) {
    return Now() - attempt.contact_time >= kSilenceTimeout &&
           end(v1::MIGRATION_OUTCOME_ABORTED, "the destination is silent");
  }
  attempt.contact_time = Now();
  if (!attempt.is_admitted) {
    const absl::Status status = destination->agent->Admit(attempt.vm);
    if (absl::IsAborted(status)) return false;
    if (!status.ok()) return end(v1::MIGRATION_OUTCOME_REFUSED, std::string(status.message()));
    destination->vms[VmId{attempt.vm.id()}] = {attempt.vm, Residency::kIncoming};
    attempt.is_admitted = true;
    return false;
  }
  if (should_abort && should_abort(attempt)) return end(v1::MIGRATION_OUTCOME_ABORTED, "vetoed");
  if (source.is_suspended) return false;
  CopyPages(attempt, outbound, inbound);
  attempt.is_sealed = attempt.remaining_bytes == 0;
  if (attempt.is_sealed) source.vms.at(VmId{attempt.vm.id()}).second = Residency::kSealed;
  return false;
}

void FakeFleet::CopyPages(Attempt& attempt, LinkBudgets& outbound, LinkBudgets& inbound) {
  Host& source = GetHost(attempt.source);
  Host& destination = GetHost(attempt.destination.name);
  uint64_t& source_budget = GetBudget(outbound, source);
  uint64_t& destination_budget = GetBudget(inbound, destination);
  if (source_budget == 0) return;
  uint64_t sender_count = 1;
  if (destination.options.link_bytes_per_second != 0) {
    destination.receive_times[attempt.source] = Now();
    sender_count = std::ranges::count_if(destination.receive_times, [this](const auto& entry) {
      return entry.second >= Now() - kLinkTick;
    });
  }
  const uint64_t path_rate =
      std::min(source.GetLinkRate(), destination.GetLinkRate() / sender_count);
  uint64_t& path_budget = inbound
                              .try_emplace(attempt.source + ">" + attempt.destination.name,
                                           path_rate / (1s / kLinkTick))
                              .first->second;
  const uint64_t size_bytes =
      std::min({attempt.remaining_bytes, source_budget, destination_budget, path_budget});
  if (size_bytes == 0) return;
  for (uint64_t* count :
       {&attempt.remaining_bytes, &source_budget, &destination_budget, &path_budget}) {
    *count -= size_bytes;
  }
  source.sent_page_bytes += size_bytes;
  attempt.remaining_bytes += source.dirty_bytes_per_second / (1s / kLinkTick);
  source.page_rates.OnBatchSent(attempt.destination.id, size_bytes,
                                Now() - FromSeconds(GetTransferSeconds(size_bytes, path_rate)));
  source.page_rates.OnBatchEnded(attempt.destination.id, size_bytes, size_bytes, Now());
}

void FakeFleet::EndAttempt(const Attempt& attempt, v1::MigrationOutcome outcome,
                           const std::string& reason) {
  const VmId vm{attempt.vm.id()};
  Host& source = GetHost(attempt.source);
  Host& destination = GetHost(attempt.destination.name);
  if (outcome == v1::MIGRATION_OUTCOME_COMPLETED) {
    source.vms.erase(vm);
    destination.vms.at(vm).second = Residency::kResident;
  } else {
    source.vms.at(vm).second = Residency::kResident;
    destination.vms.erase(vm);
  }
  v1::AttemptSummary& summary = history_.emplace_back();
  summary.set_vm_id(attempt.vm.id());
  summary.set_source(attempt.source);
  summary.set_destination(attempt.destination.name);
  summary.set_outcome(outcome);
  summary.set_reason(reason);
  summary.set_was_cancelled(attempt.is_cancelled && outcome != v1::MIGRATION_OUTCOME_COMPLETED);
  if (result_delay == 0s) return attempt.done(summary);
  source.delayed_results.push_back(
      source.client.Schedule(result_delay, std::bind_front(attempt.done, summary)));
}

}  // namespace cutover
