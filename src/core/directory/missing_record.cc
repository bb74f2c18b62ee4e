#include "directory/missing_record.h"

#include <memory>
#include <utility>

#include "directory/retired_ids.h"
#include "directory/schema.h"

namespace cutover {
namespace {

std::optional<VmId> DecodeNameOwner(const std::optional<KeyValue>& entry) {
  if (!entry) return std::nullopt;
  const auto record = ParseRecord<records::NameRecord>(entry->key, entry->value);
  return record.ok() ? std::optional(VmId{record->vm_id()}) : std::nullopt;
}

// `read` has the VM's shard of retired ids and its name.
Transaction CreateWrite(const records::VmRecord& record, const TransactionResult& read,
                        Mutation mutation) {
  const VmId vm{record.spec().id()};
  const std::string& name = record.spec().name();
  const auto get_revision = [&](size_t index) {
    return read.GetEntry(index).value_or(KeyValue()).revision;
  };
  Transaction write{.compares = {Compare::RevisionEquals(GetVmKey(vm), 0),
                                 Compare::RevisionEquals(GetRetiredKey(vm), get_revision(0)),
                                 Compare::RevisionEquals(GetNameKey(name), get_revision(1))},
                    .on_success = {StoreOperation::Put(GetVmKey(vm), record.SerializeAsString())},
                    .generation = read.generation.id};
  if (record.state() == records::VmRecord::DESTROYED) return write;
  write.on_success.push_back(StoreOperation::Put(GetNameKey(name), EncodeNameRecord(vm)));
  // The VM that has the name was probably destroyed after the backup. Only the opening shows that,
  // so its record stays.
  if (const std::optional<VmId> namesake = DecodeNameOwner(read.GetEntry(1));
      namesake && *namesake != vm && !IsMutated(mutation, Mutation::kForgetNamesakes)) {
    write.on_success.push_back(
        StoreOperation::Put(GetNamesakeKey(name, *namesake), EncodeNameRecord(*namesake)));
  }
  return write;
}

}  // namespace

RequestHandle WriteMissingRecord(StoreClient& client, const HostRef& writer,
                                 const records::VmRecord& record, Mutation mutation,
                                 std::function<void()> done) {
  const VmId vm{record.spec().id()};
  const auto step = std::make_shared<RequestHandle>();
  *step = client.Commit({.on_success = {StoreOperation::Get(GetRetiredKey(vm)),
                                        StoreOperation::Get(GetNameKey(record.spec().name()))},
                         .generation = client.GetGenerationId()},
                        kNoTimeout,
                        [=, &client, &next = *step,
                         done = std::move(done)](const absl::StatusOr<TransactionResult>& read) {
                          if (!read.ok() || IsRetired(read->GetEntry(0), vm).value_or(true))
                            return done();
                          Transaction write = CreateWrite(record, *read, mutation);
                          write.compares.push_back(RequireUnfenced(writer));
                          next = client.Commit(
                              std::move(write), kNoTimeout,
                              [done](const absl::StatusOr<TransactionResult>&) { done(); });
                        });
  return step;
}

}  // namespace cutover
