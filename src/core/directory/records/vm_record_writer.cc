#include "directory/records/vm_record_writer.h"

#include <string>
#include <utility>

#include "directory/records/schema.h"

namespace cutover {

void VmRecordWriter::AddWrite(const records::VmRecord& record, Transaction& transaction) {
  const VmId vm{record.spec().id()};
  transaction.on_success.push_back(StoreOperation::Put(GetVmKey(vm), record.SerializeAsString()));
  if (record.state() != records::VmRecord::DESTROYED) return;
  transaction.on_success.push_back(
      StoreOperation::DeleteRange(GetHistoryPrefix(vm), GetPrefixEnd(GetHistoryPrefix(vm))));
  transaction.on_success.push_back(
      StoreOperation::Delete(GetNamesakeKey(record.spec().name(), vm)));
  const std::string name_key = GetNameKey(record.spec().name());
  if (foreign_name_revision_) {
    transaction.compares.push_back(Compare::RevisionEquals(name_key, *foreign_name_revision_));
  } else {
    transaction.compares.push_back(Compare::ValueEquals(name_key, EncodeNameRecord(vm)));
    transaction.on_success.push_back(StoreOperation::Delete(name_key));
  }
  transaction.on_failure.push_back(StoreOperation::Get(name_key));
  destroyed_vm_ = vm;
}

bool VmRecordWriter::OnResult(const TransactionResult& result) {
  const std::optional<VmId> vm = std::exchange(destroyed_vm_, std::nullopt);
  if (!vm || result.succeeded) return false;
  const KeyValue entry = result.GetEntry(0).value_or(KeyValue());
  const std::optional<Revision> revision =
      entry.value == EncodeNameRecord(*vm) ? std::nullopt : std::optional(entry.revision);
  return std::exchange(foreign_name_revision_, revision) != revision;
}

}  // namespace cutover
