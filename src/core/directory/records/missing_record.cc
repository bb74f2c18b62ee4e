#include "directory/records/missing_record.h"

#include <memory>
#include <utility>

#include "directory/records/retired_ids.h"
#include "directory/records/schema.h"
#include "directory/records/vm_directory.h"

namespace cutover {
namespace {

std::optional<VmId> DecodeNameOwner(const std::optional<KeyValue>& entry) {
  if (!entry) return std::nullopt;
  const auto record = ParseRecord<records::NameRecord>(entry->key, entry->value);
  return record.ok() ? std::optional(VmId{record->vm_id()}) : std::nullopt;
}

// Only a running copy proves that its VM has not been destroyed, and its name given to another.
bool IsRunning(const records::VmRecord& record, GenerationId generation) {
  return HasOwnerClaim(record, generation) &&
         (!IsInHandoff(record) || HasDestinationClaim(record, generation));
}

class MissingRecordWrite {
 public:
  MissingRecordWrite(StoreClient& client, const HostRef& writer, const records::VmRecord& record,
                     Mutation mutation, std::function<void()> done)
      : client_(client),
        guard_(RequireUnfenced(writer)),
        record_(record),
        vm_{record.spec().id()},
        name_(record.spec().name()),
        generation_(client.GetGenerationId()),
        mutation_(mutation),
        done_(std::move(done)) {
    Read();
  }

 private:
  void Read() {
    Transaction read{.on_success = {StoreOperation::Get(GetRetiredKey(vm_)),
                                    StoreOperation::Get(GetNameKey(name_))},
                     .generation = generation_};
    step_ = client_.Commit(std::move(read), kNoTimeout,
                           [this](const absl::StatusOr<TransactionResult>& result) {
                             if (!result.ok() || IsRetired(result->GetEntry(0), vm_).value_or(true))
                               return Finish();
                             Write(*result);
                           });
  }

  void Write(const TransactionResult& read) {
    const auto get_revision = [&](size_t index) {
      return read.GetEntry(index).value_or(KeyValue()).revision;
    };
    Transaction write{
        .compares = {guard_, Compare::RevisionEquals(GetVmKey(vm_), 0),
                     Compare::RevisionEquals(GetRetiredKey(vm_), get_revision(0)),
                     Compare::RevisionEquals(GetNameKey(name_), get_revision(1))},
        .on_success = {StoreOperation::Put(GetVmKey(vm_), record_.SerializeAsString())},
        .generation = generation_};
    if (record_.state() != records::VmRecord::DESTROYED) AddName(read, write.on_success);
    step_ = client_.Commit(std::move(write), kNoTimeout,
                           [this](const absl::StatusOr<TransactionResult>&) { Finish(); });
  }

  // One of two VMs with a name was destroyed after the backup. Only the opening shows that, so its
  // record stays, as a namesake, and RepairNames decides once every host has reported.
  void AddName(const TransactionResult& read, std::vector<StoreOperation>& operations) const {
    VmId namesake = DecodeNameOwner(read.GetEntry(1)).value_or(vm_);
    const bool is_taken = namesake != vm_;
    if (is_taken && !IsRunning(record_, generation_)) {
      namesake = vm_;
    } else {
      operations.push_back(StoreOperation::Put(GetNameKey(name_), EncodeNameRecord(vm_)));
    }
    if (!is_taken || IsMutated(mutation_, Mutation::kForgetNamesakes)) return;
    operations.push_back(
        StoreOperation::Put(GetNamesakeKey(name_, namesake), EncodeNameRecord(namesake)));
  }

  void Finish() { std::exchange(done_, nullptr)(); }

  StoreClient& client_;
  Compare guard_;
  records::VmRecord record_;
  VmId vm_;
  std::string name_;
  GenerationId generation_;
  Mutation mutation_;
  std::function<void()> done_;
  RequestHandle step_;
};

}  // namespace

RequestHandle WriteMissingRecord(StoreClient& client, const HostRef& writer,
                                 const records::VmRecord& record, Mutation mutation,
                                 std::function<void()> done) {
  return std::make_shared<MissingRecordWrite>(client, writer, record, mutation, std::move(done));
}

}  // namespace cutover
