#include "directory/record_repair.h"

#include <utility>

#include "directory/retired_ids.h"
#include "directory/transitions.h"

namespace cutover {
namespace {

// The first lets a gate open, and the second spreads out the hosts that reconnect together.
constexpr Duration kPassDelay = 500ms;
constexpr Duration kPassJitter = 3s;
// Replacing a stale host record fences the incarnation that it names. Until the VMs that left that
// incarnation have been repaired by their owners, this would show them as lost.
constexpr Duration kStaleHostRecordDelay = 15s;

bool IsBehind(const std::optional<KeyValue>& entry, const HostView& self) {
  if (!entry) return true;
  const absl::StatusOr<HostView> host = DecodeHost(*entry);
  return host.ok() && host->record.ref().incarnation() < self.record.ref().incarnation();
}

bool IsBehind(const std::optional<KeyValue>& entry, const OwnedVm& vm) {
  if (!entry) return true;
  const auto record = ParseRecord<records::VmRecord>(entry->key, entry->value);
  return record.ok() && IsRecordBehind(*record, vm.epoch);
}

Compare RequireUnchanged(const std::string& key, const std::optional<KeyValue>& entry) {
  return entry ? Compare::ValueEquals(key, entry->value) : Compare::RevisionEquals(key, 0);
}

std::optional<VmId> DecodeNameOwner(const std::optional<KeyValue>& entry) {
  if (!entry) return std::nullopt;
  const auto record = ParseRecord<records::NameRecord>(entry->key, entry->value);
  return record.ok() ? std::optional(VmId{record->vm_id()}) : std::nullopt;
}

}  // namespace

RecordRepair::RecordRepair(StoreClient& client, HostView self, VmLister list_running_vms,
                           Mutation mutation)
    : client_(client),
      self_(std::move(self)),
      list_running_vms_(std::move(list_running_vms)),
      mutation_(mutation),
      pass_timer_(client.GetTimers(), [this] { StartPass(); }),
      own_record_timer_(client.GetTimers(), [this] { RepairOwnRecord(); }) {}

void RecordRepair::RequestPass() {
  if (pass_timer_.IsActive() || IsMutated(mutation_, Mutation::kNoRecordRepair)) return;
  pass_timer_.StartAfter(kPassDelay + Duration(client_.GetRandom().DrawBelow(kPassJitter.count())));
}

void RecordRepair::StartPass() {
  own_record_request_ =
      client_.Commit({.on_success = {StoreOperation::Get(GetHostKey(self_.record.ref().name()))},
                      .priority = Priority::kBackground},
                     kNoTimeout, [this](const absl::StatusOr<TransactionResult>& result) {
                       if (result.ok()) OnOwnEntry(result->GetEntry(0));
                     });
}

void RecordRepair::OnOwnEntry(const std::optional<KeyValue>& entry) {
  // Without a record, the guard of every other write is false.
  if (!entry) return RepairOwnRecord();
  if (!IsBehind(entry, self_)) return RepairVms();
  // Any daemon may register over a fenced record, and replacing it shows no further VM as lost.
  if (DecodeHost(*entry)->is_fenced) return RepairOwnRecord();
  if (!own_record_timer_.IsActive()) own_record_timer_.StartAfter(kStaleHostRecordDelay);
  RecordOwnProcess();
  RepairVms();
}

// Until the stale record is replaced, a second daemon must not be able to prove its process dead.
void RecordRepair::RecordOwnProcess() {
  own_record_request_ = client_.UpdateKey(
      GetHostKey(self_.record.ref().name()), {},
      [this](const std::optional<KeyValue>& entry) {
        if (!IsBehind(entry, self_)) return StoreClient::KeyUpdate::Keep();
        HostView host = entry ? *DecodeHost(*entry) : self_;
        *host.record.mutable_process() = self_.record.process();
        std::string value = EncodeHost(host);
        return entry && entry->value == value ? StoreClient::KeyUpdate::Keep()
                                              : StoreClient::KeyUpdate::Put(std::move(value));
      },
      kNoTimeout, [](const auto& /*entry*/) {});
}

void RecordRepair::RepairOwnRecord() {
  own_record_request_ = client_.UpdateKey(
      GetHostKey(self_.record.ref().name()), {},
      [this](const std::optional<KeyValue>& entry) {
        return IsBehind(entry, self_) ? StoreClient::KeyUpdate::Put(EncodeHost(self_))
                                      : StoreClient::KeyUpdate::Keep();
      },
      kNoTimeout, [this](const auto& /*entry*/) { RepairVms(); });
}

void RecordRepair::RepairVms() {
  vm_requests_.clear();
  vms_ = list_running_vms_();
  for (size_t index = 0; index < vms_.size(); ++index) {
    vm_requests_.push_back(
        client_.Commit({.on_success = {StoreOperation::Get(GetVmKey(VmId{vms_[index].spec.id()}))},
                        .priority = Priority::kBackground},
                       kNoTimeout, [this, index](const absl::StatusOr<TransactionResult>& result) {
                         if (result.ok()) RepairVm(index, {.record = result->GetEntry(0)});
                       }));
  }
}

void RecordRepair::RepairVm(size_t index, const VmEntries& entries) {
  const OwnedVm& vm = vms_[index];
  const VmId id{vm.spec.id()};
  // The VM may have been destroyed and retired since it was listed.
  if (!IsBehind(entries.record, vm) || IsRetired(entries.retired_ids, id).value_or(true)) return;
  const std::string key = GetVmKey(id);
  const std::string name_key = GetNameKey(vm.spec.name());
  const records::VmRecord record =
      CreateIdleRecord(vm.spec, self_.GetRef(), vm.epoch, client_.GetGenerationId());
  Transaction transaction{
      .compares = {RequireUnfenced(self_.GetRef()), RequireUnchanged(key, entries.record),
                   Compare::RevisionEquals(GetRetiredKey(id),
                                           entries.retired_ids ? entries.retired_ids->revision : 0),
                   RequireUnchanged(name_key, entries.name)},
      .on_success = {StoreOperation::Put(key, record.SerializeAsString()),
                     StoreOperation::Put(name_key, EncodeNameRecord(id))},
      .on_failure = {StoreOperation::Get(key), StoreOperation::Get(GetRetiredKey(id)),
                     StoreOperation::Get(name_key)}};
  // A VM that has the name was destroyed after the backup, or else was created after the restore
  // and runs. This host cannot tell which, so that record stays.
  if (const std::optional<VmId> namesake = DecodeNameOwner(entries.name);
      namesake && *namesake != id && !IsMutated(mutation_, Mutation::kForgetNamesakes)) {
    transaction.on_success.push_back(StoreOperation::Put(GetNamesakeKey(vm.spec.name(), *namesake),
                                                         EncodeNameRecord(*namesake)));
  }
  vm_requests_[index] = client_.Commit(
      std::move(transaction), kNoTimeout,
      [this, index, entries](const absl::StatusOr<TransactionResult>& result) {
        if (!result.ok() || result->succeeded) return;
        const VmEntries current = {result->GetEntry(0), result->GetEntry(1), result->GetEntry(2)};
        if (current != entries) RepairVm(index, current);
      });
}

}  // namespace cutover
