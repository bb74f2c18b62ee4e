#include "directory/records/fleet_directory.h"

#include <fmt/format.h>

#include <memory>
#include <string_view>
#include <unordered_map>
#include <utility>

#include "base/check.h"
#include "directory/records/names.h"
#include "directory/records/vm_snapshot.h"
#include "directory/recovery/generation.h"
#include "directory/recovery/host_restoration.h"
#include "directory/recovery/name_repair.h"
#include "directory/recovery/recovery.h"

namespace cutover {
namespace {

// The handle of a request that has several steps. A step's callback stores the next step in it.
using StepHandle = std::shared_ptr<RequestHandle>;

// Adapts `done` to a step that yields Input: an error passes through, and a value is converted.
template <typename Input, typename Output, typename Convert>
ResultCallback<Input> ConvertResult(ResultCallback<Output> done, Convert convert) {
  return [done = std::move(done), convert = std::move(convert)](absl::StatusOr<Input> input) {
    input.ok() ? done(convert(*input)) : done(input.status());
  };
}

template <typename Callback>
RequestHandle FailLater(StoreClient& client, Callback done, const absl::Status& error) {
  return client.Schedule(Duration::zero(), [done = std::move(done), error] { done(error); });
}

absl::Status CreateMissingNameError(std::string_view kind, const std::string& name,
                                    const Generation& generation = {}) {
  if (generation.is_open)
    return absl::NotFoundError(fmt::format("no {} is named '{}'", kind, name));
  return CreateRecoveryError(fmt::format("whether a {} is named '{}' is unknown", kind, name));
}

absl::StatusOr<HostView> DecodeNamedHost(const std::string& name,
                                         const std::optional<KeyValue>& entry,
                                         const Generation& generation = {}) {
  if (!entry) return CreateMissingNameError("host", name, generation);
  absl::StatusOr<HostView> host = DecodeHost(*entry);
  if (!host.ok() || !HasUnconfirmedFence(*host, generation)) return host;
  return CreateRecoveryError(fmt::format("host {} may have restarted since its fence", name));
}

absl::StatusOr<StoreClient::KeyUpdate> PlanFence(const std::string& name, uint64_t incarnation,
                                                 const std::optional<KeyValue>& entry,
                                                 GenerationId generation) {
  absl::StatusOr<HostView> host = DecodeNamedHost(name, entry);
  if (!host.ok()) return host.status();
  if (IsIncarnationFenced(entry, incarnation)) return StoreClient::KeyUpdate::Keep();
  if (host->record.ref().incarnation() != incarnation) {
    return absl::NotFoundError(fmt::format("host '{}' has no incarnation {}", name, incarnation));
  }
  if (generation != 0) {
    if (host->record.reported_generation() != generation)
      host->record.set_may_have_unrecorded_vms(true);
    host->record.set_reported_generation(generation);
  }
  host->is_fenced = true;
  return StoreClient::KeyUpdate::Put(EncodeHost(*host));
}

absl::StatusOr<CommandPlan> PlanFenceCommand(const FenceCommand& command, const HostRef& host,
                                             const ChallengeState& state,
                                             const Attachment& attachment, TimePoint now) {
  const Generation& generation = attachment.generation;
  const absl::StatusOr<HostView> latest = DecodeNamedHost(host.name, state.host_entry);
  if (state.verdict == ChallengeState::Verdict::kAlreadyFenced) {
    const absl::Status status =
        latest.ok() ? CheckRedundantFence(*latest, generation) : latest.status();
    return status.ok() ? CommandPlan{command.result} : CommandPlan{status};
  }
  CUTOVER_RETURN_IF_ERROR(command.check_write());
  if (state.verdict == ChallengeState::Verdict::kAnswered) {
    return CommandPlan{CreateFenceRefusal(host.name, "through etcd")};
  }
  if (latest.ok() && HasPendingSuccessor(*latest, attachment, now)) {
    return CommandPlan{absl::FailedPreconditionError(fmt::format(
        "host {} is not fenced: it has an incarnation after {}, whose record returns to the "
        "restored directory within seconds; repeat the command then if that is dead",
        host.name, host.incarnation))};
  }
  const absl::StatusOr<StoreClient::KeyUpdate> update =
      PlanFence(host.name, host.incarnation, state.host_entry, generation.id);
  if (!update.ok()) return CommandPlan{update.status()};
  CommandPlan plan{command.result, state.conditions};
  plan.writes.push_back({StoreOperation::Put(GetHostKey(host.name), update->value),
                         state.host_entry.value_or(KeyValue()).revision});
  return plan;
}

absl::StatusOr<std::vector<VmView>> DecodeVms(const std::vector<HostView>& hosts,
                                              const std::vector<KeyValue>& entries,
                                              const Generation& generation) {
  std::unordered_map<std::string_view, const HostView*> hosts_by_name;
  for (const HostView& host : hosts) hosts_by_name[host.record.ref().name()] = &host;
  const auto is_fenced = [&](const v1::HostRef& ref) {
    const auto host = hosts_by_name.find(ref.name());
    return host != hosts_by_name.end() && host->second->IsFenced(ref.incarnation());
  };
  std::vector<VmView> views;
  views.reserve(entries.size());
  for (const KeyValue& entry : entries) {
    auto record = ParseRecord<records::VmRecord>(entry.key, entry.value);
    if (!record.ok()) return record.status();
    if (record->state() == records::VmRecord::DESTROYED) continue;
    VmView& view =
        views.emplace_back(VmView{.record = *std::move(record), .generation = generation});
    view.is_owner_fenced = is_fenced(view.record.owner());
    view.is_destination_fenced = view.IsInHandoff() && is_fenced(view.record.destination());
  }
  return views;
}

absl::StatusOr<std::vector<v1::AttemptSummary>> DecodeHistory(
    const std::vector<KeyValue>& entries) {
  std::vector<v1::AttemptSummary> summaries;
  for (const KeyValue& entry : entries) {
    const auto record = ParseRecord<records::AttemptRecord>(entry.key, entry.value);
    if (!record.ok()) return record.status();
    summaries.push_back(record->summary());
  }
  return summaries;
}

absl::StatusOr<std::set<VmId>> DecodeVmIds(const std::string& name,
                                           const TransactionResult& result) {
  std::set<VmId> ids;
  for (const StoreOperationResult& read : result.results) {
    for (const KeyValue& entry : read.entries) {
      const auto record = ParseRecord<records::NameRecord>(entry.key, entry.value);
      if (!record.ok()) return record.status();
      ids.insert(VmId{record->vm_id()});
    }
  }
  if (ids.empty()) return CreateMissingNameError("VM", name, result.generation);
  return ids;
}

// A lost VM's record changes only by being destroyed and retired, so a changed value means success
// too.
absl::Status CheckDestruction(const StoredVm& lost, const TransactionResult& result) {
  if (result.succeeded) return absl::OkStatus();
  const std::optional<KeyValue> entry = result.GetEntry(result.results.size() - 1);
  if (!entry) return absl::OkStatus();
  const auto record = ParseRecord<records::VmRecord>(entry->key, entry->value);
  if (!record.ok() || record->state() == records::VmRecord::DESTROYED) return record.status();
  return absl::FailedPreconditionError(
      fmt::format("cannot destroy VM '{}': its record changed, or this host is fenced",
                  lost.record.spec().name()));
}

}  // namespace

absl::Status CheckRedundantFence(const HostView& latest, const Generation& generation) {
  if (latest.is_fenced || generation.is_open) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("host {} is not fenced: the recovering directory has since learned of its "
                  "incarnation {}; repeat the command if that is dead",
                  latest.record.ref().name(), latest.record.ref().incarnation()));
}

FleetDirectory::FleetDirectory(StoreClient& client, std::optional<HostRef> requester,
                               Duration timeout)
    : client_(client), requester_(std::move(requester)), timeout_(timeout) {}

RequestHandle FleetDirectory::GetHost(const std::string& name, ResultCallback<HostView> done) {
  if (absl::Status status = ValidateName("host", name); !status.ok()) {
    return FailLater(client_, std::move(done), status);
  }
  return client_.Commit(
      {.on_success = {StoreOperation::Get(GetHostKey(name))}}, timeout_,
      ConvertResult<TransactionResult>(std::move(done), [name](const TransactionResult& result) {
        return DecodeNamedHost(name, result.GetEntry(0), result.generation);
      }));
}

RequestHandle FleetDirectory::ListHosts(ResultCallback<std::vector<HostView>> done) {
  const auto decode = [this, before = client_.GetStore().GetAttachment().generation](
                          const std::vector<KeyValue>& entries) {
    const Generation generation =
        CombineGenerations(before, client_.GetStore().GetAttachment().generation);
    absl::StatusOr<std::vector<HostView>> hosts = DecodeHosts(entries);
    if (!hosts.ok()) return hosts;
    for (HostView& host : *hosts)
      host.has_unconfirmed_fence = HasUnconfirmedFence(host, generation);
    return hosts;
  };
  return client_.ReadPrefix(std::string(kHostKeyPrefix), timeout_,
                            ConvertResult<std::vector<KeyValue>>(std::move(done), decode));
}

RequestHandle FleetDirectory::FenceHost(const std::string& name, uint64_t incarnation,
                                        ResultCallback<HostView> done) {
  if (absl::Status status = ValidateName("host", name); !status.ok()) {
    return FailLater(client_, std::move(done), status);
  }
  const auto fence = [this, name, incarnation](const std::optional<KeyValue>& entry) {
    return PlanFence(name, incarnation, entry, client_.GetGenerationId());
  };
  return client_.UpdateKey(GetHostKey(name), GetGuards(), fence, timeout_,
                           ConvertResult<std::optional<KeyValue>>(
                               std::move(done), [name](const std::optional<KeyValue>& entry) {
                                 return DecodeNamedHost(name, entry);
                               }));
}

RequestHandle FleetDirectory::RunFenceCommand(const FenceCommand& command,
                                              ResultCallback<std::string> done) {
  const auto create_plan = [command, this](ResultCallback<CommandPlan> on_plan) {
    if (!command.challenge) {
      return client_.Schedule(Duration::zero(),
                              [on_plan, plan = CommandPlan{command.result}] { on_plan(plan); });
    }
    return ReadChallenge(
        client_, *command.challenge, timeout_,
        ConvertResult<ChallengeState>(
            std::move(on_plan), [this, command, host = command.challenge->host](const auto& state) {
              return PlanFenceCommand(command, host, state, client_.GetStore().GetAttachment(),
                                      client_.GetTimers().Now());
            }));
  };
  return RunCommand(
      client_, {command.id, create_plan, GetGuards()}, timeout_,
      ConvertResult<CommandOutcome>(std::move(done),
                                    [](const CommandOutcome& outcome) { return outcome.result; }));
}

RequestHandle FleetDirectory::ResolveVmName(const std::string& name, ResultCallback<VmId> done) {
  const StepHandle step = std::make_shared<RequestHandle>();
  *step = ReadName(name, [this, &next = *step, done = std::move(done)](const auto& vm) {
    if (!vm.ok()) return done(vm.status());
    if (vm->is_directory_open) return done(vm->id);
    const auto check_view = [id = vm->id](const VmSnapshot& snapshot) -> absl::StatusOr<VmId> {
      if (snapshot.view.IsUnknown()) return CreateUnknownVmError(snapshot.view);
      return id;
    };
    next = ReadVmSnapshot(client_, vm->id, nullptr, timeout_,
                          ConvertResult<VmSnapshot>(done, check_view));
  });
  return step;
}

RequestHandle FleetDirectory::ReadName(const std::string& name, ResultCallback<NamedVm> done,
                                       bool may_repair) {
  if (absl::Status status = ValidateName("VM", name); !status.ok()) {
    return FailLater(client_, std::move(done), status);
  }
  const auto decode = [name](const TransactionResult& result) -> absl::StatusOr<NamedVm> {
    const std::optional<KeyValue> entry = result.GetEntry(0);
    if (!entry) return CreateMissingNameError("VM", name, result.generation);
    const auto record = ParseRecord<records::NameRecord>(entry->key, entry->value);
    if (!record.ok()) return record.status();
    return NamedVm{VmId{record->vm_id()}, result.generation.is_open};
  };
  const StepHandle step = std::make_shared<RequestHandle>();
  const std::string prefix = GetNamesakePrefix(name);
  *step = client_.Commit(
      {.on_success = {StoreOperation::Get(GetNameKey(name)),
                      StoreOperation::GetRange(prefix, GetPrefixEnd(prefix), 1)}},
      timeout_, [=, this, &next = *step](const absl::StatusOr<TransactionResult>& result) {
        if (!result.ok()) return done(result.status());
        // The host that destroyed the name's owner may have died before its own repair.
        if (!may_repair || !result->generation.is_open || result->GetEntry(0) ||
            !result->GetEntry(1)) {
          return done(decode(*result));
        }
        next = RepairNames(client_, name, timeout_,
                           [=, this, &next] { next = ReadName(name, done, /*may_repair=*/false); });
      });
  return step;
}

RequestHandle FleetDirectory::ListVmIdsByName(const std::string& name,
                                              ResultCallback<std::set<VmId>> done) {
  if (absl::Status status = ValidateName("VM", name); !status.ok()) {
    return FailLater(client_, std::move(done), status);
  }
  const std::string prefix = GetNamesakePrefix(name);
  return client_.Commit(
      {.on_success = {StoreOperation::Get(GetNameKey(name)),
                      StoreOperation::GetRange(prefix, GetPrefixEnd(prefix))}},
      timeout_,
      ConvertResult<TransactionResult>(std::move(done), std::bind_front(DecodeVmIds, name)));
}

RequestHandle FleetDirectory::FindVm(const std::string& name, ResultCallback<VmView> done) {
  const StepHandle step = std::make_shared<RequestHandle>();
  *step = ReadName(
      name, [this, &next = *step, done = std::move(done)](const absl::StatusOr<NamedVm>& vm) {
        if (!vm.ok()) return done(vm.status());
        next = ReadVmSnapshot(client_, vm->id, nullptr, timeout_,
                              ConvertResult<VmSnapshot>(
                                  done, [](const VmSnapshot& snapshot) { return snapshot.view; }));
      });
  return step;
}

RequestHandle FleetDirectory::ListVms(ResultCallback<std::vector<VmView>> done) {
  const StepHandle step = std::make_shared<RequestHandle>();
  const Generation before = client_.GetStore().GetAttachment().generation;
  *step = ListHosts([this, before, &next = *step,
                     done = std::move(done)](absl::StatusOr<std::vector<HostView>> hosts) {
    if (!hosts.ok()) return done(hosts.status());
    next = client_.ReadPrefix(
        std::string(kVmKeyPrefix), timeout_,
        ConvertResult<std::vector<KeyValue>>(
            done, [this, before, hosts = *std::move(hosts)](const std::vector<KeyValue>& entries) {
              const Generation after = client_.GetStore().GetAttachment().generation;
              return DecodeVms(hosts, entries, CombineGenerations(before, after));
            }));
  });
  return step;
}

RequestHandle FleetDirectory::GetHistory(VmId vm,
                                         ResultCallback<std::vector<v1::AttemptSummary>> done) {
  return client_.ReadPrefix(GetHistoryPrefix(vm), timeout_,
                            ConvertResult<std::vector<KeyValue>>(std::move(done), DecodeHistory));
}

RequestHandle FleetDirectory::DestroyLostVm(VmId vm, DirectoryStatusCallback done) {
  const StepHandle step = std::make_shared<RequestHandle>();
  const auto destroy = [this, vm, &next = *step,
                        done = std::move(done)](const absl::StatusOr<VmSnapshot>& snapshot) {
    if (!snapshot.ok()) return done(snapshot.status());
    const records::VmRecord& record = snapshot->stored.record;
    if (record.state() == records::VmRecord::DESTROYED) return done(absl::OkStatus());
    if (snapshot->view.IsUnknown()) return done(CreateUnknownVmError(snapshot->view));
    if (!snapshot->view.IsLost() && !snapshot->view.NeedsDecision()) {
      return done(absl::FailedPreconditionError(fmt::format(
          "VM '{}' is not lost: a host that may hold it is not fenced", record.spec().name())));
    }
    WriteDestruction(snapshot->stored, {}, next, done);
  };
  *step = ReadVmSnapshot(client_, vm, nullptr, timeout_, destroy);
  return step;
}

void FleetDirectory::WriteDestruction(const StoredVm& lost, VmRecordWriter writer,
                                      RequestHandle& step, const DirectoryStatusCallback& done) {
  records::VmRecord record = lost.record;
  record.set_state(records::VmRecord::DESTROYED);
  record.set_was_lost(true);
  const std::string key = GetVmKey(VmId{record.spec().id()});
  Transaction transaction{.compares = GetGuards()};
  transaction.compares.push_back(Compare::ValueEquals(key, lost.value));
  writer.AddWrite(record, transaction);
  transaction.on_failure.push_back(StoreOperation::Get(key));
  step = client_.Commit(
      std::move(transaction), timeout_,
      [this, lost, writer, &step, done](const absl::StatusOr<TransactionResult>& result) mutable {
        if (!result.ok()) return done(result.status());
        if (writer.OnResult(*result)) return WriteDestruction(lost, writer, step, done);
        if (absl::Status status = CheckDestruction(lost, *result); !status.ok())
          return done(status);
        step = RepairNames(client_, lost.record.spec().name(), timeout_,
                           [done] { done(absl::OkStatus()); });
      });
}

std::vector<Compare> FleetDirectory::GetGuards() const {
  if (!requester_) return {};
  return {RequireUnfenced(*requester_)};
}

}  // namespace cutover
