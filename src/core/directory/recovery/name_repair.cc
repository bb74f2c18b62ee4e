#include "directory/recovery/name_repair.h"

#include <memory>
#include <utility>
#include <vector>

#include "directory/records/schema.h"
#include "directory/records/vm_snapshot.h"

namespace cutover {
namespace {

enum class NamePriority : uint8_t { kNoCopy, kSuspended, kRunning };

// A suspended copy may be that of a VM which was destroyed, and whose name was given to another.
NamePriority GetPriority(const VmView& view) {
  if (view.record.state() == records::VmRecord::DESTROYED || view.HasNoKnownCopy()) {
    return NamePriority::kNoCopy;
  }
  const bool is_running =
      view.MayOwnerHoldCopy() && (!view.IsInHandoff() || view.MayDestinationHoldCopy());
  return is_running ? NamePriority::kRunning : NamePriority::kSuspended;
}

class NameRepair {
 public:
  NameRepair(StoreClient& client, const std::string& prefix, Duration timeout,
             std::function<void()> done)
      : client_(client), timeout_(timeout), done_(std::move(done)) {
    step_ = client_.ReadPrefixThroughLog(prefix, timeout_,
                                         [this](absl::StatusOr<std::vector<KeyValue>> entries) {
                                           if (entries.ok()) namesakes_ = *std::move(entries);
                                           CheckNextNamesake();
                                         });
  }

 private:
  void CheckNextNamesake() {
    if (namesakes_.empty()) return std::exchange(done_, nullptr)();
    namesake_entry_ = std::move(namesakes_.back());
    namesakes_.pop_back();
    ReadVm(namesake_entry_, [this](const VmView& namesake) {
      namesake_ = namesake;
      GetPriority(namesake) == NamePriority::kNoCopy ? CheckNextNamesake() : ReadName();
    });
  }

  // Skips the namesake if the VM that `name_entry` names cannot be read.
  void ReadVm(const KeyValue& name_entry, std::function<void(const VmView&)> done) {
    const auto record = ParseRecord<records::NameRecord>(name_entry.key, name_entry.value);
    if (!record.ok()) {
      step_ = client_.Schedule(Duration::zero(), [this] { CheckNextNamesake(); });
      return;
    }
    step_ = ReadVmSnapshot(client_, VmId{record->vm_id()}, nullptr, timeout_,
                           [this, done = std::move(done)](const absl::StatusOr<VmSnapshot>& vm) {
                             vm.ok() ? done(vm->view) : CheckNextNamesake();
                           });
  }

  void ReadName() {
    Transaction read{.on_success = {StoreOperation::Get(GetNameKey(GetName()))}};
    read.RequireLog();
    step_ = client_.Commit(std::move(read), timeout_,
                           [this](const absl::StatusOr<TransactionResult>& result) {
                             result.ok() ? OnName(result->GetEntry(0)) : CheckNextNamesake();
                           });
  }

  void OnName(const std::optional<KeyValue>& entry) {
    if (!entry) return WriteName(0, std::nullopt);
    ReadVm(*entry, [this, revision = entry->revision](const VmView& owner) {
      if (GetPriority(owner) >= GetPriority(namesake_)) return CheckNextNamesake();
      WriteName(revision, VmId{owner.record.spec().id()});
    });
  }

  // The destruction of either VM changes one of the compared keys.
  void WriteName(Revision name_revision, std::optional<VmId> owner) {
    const std::string name_key = GetNameKey(GetName());
    Transaction write{
        .compares = {Compare::RevisionEquals(name_key, name_revision),
                     Compare::RevisionEquals(namesake_entry_.key, namesake_entry_.revision)},
        .on_success = {StoreOperation::Put(name_key, namesake_entry_.value),
                       StoreOperation::Delete(namesake_entry_.key)},
        .generation = namesake_.generation.id};
    if (owner) {
      write.on_success.push_back(
          StoreOperation::Put(GetNamesakeKey(GetName(), *owner), EncodeNameRecord(*owner)));
    }
    step_ = client_.Commit(std::move(write), timeout_,
                           [this](const auto& /*result*/) { CheckNextNamesake(); });
  }

  const std::string& GetName() const { return namesake_.record.spec().name(); }

  StoreClient& client_;
  Duration timeout_;
  std::function<void()> done_;
  // Yet to be checked.
  std::vector<KeyValue> namesakes_;
  KeyValue namesake_entry_;
  VmView namesake_;
  RequestHandle step_;
};

}  // namespace

RequestHandle RepairNames(StoreClient& client, const std::optional<std::string>& vm_name,
                          Duration timeout, std::function<void()> done) {
  return std::make_shared<NameRepair>(
      client, vm_name ? GetNamesakePrefix(*vm_name) : std::string(kNamesakeKeyPrefix), timeout,
      std::move(done));
}

}  // namespace cutover
