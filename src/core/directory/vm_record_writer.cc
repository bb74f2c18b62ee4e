#include "directory/vm_record_writer.h"

#include <string>
#include <utility>

#include "directory/schema.h"

namespace cutover {

void VmRecordWriter::AddWrite(const records::VmRecord& record, Transaction& transaction) {
  const VmId vm{record.spec().id()};
  transaction.on_success.push_back(StoreOperation::Put(GetVmKey(vm), record.SerializeAsString()));
  if (record.state() != records::VmRecord::DESTROYED) return;
  transaction.on_success.push_back(
      StoreOperation::DeleteRange(GetHistoryPrefix(vm), GetPrefixEnd(GetHistoryPrefix(vm))));
  transaction.on_success.push_back(
      StoreOperation::Delete(GetNamesakeKey(record.spec().name(), vm)));
  if (!has_name_) return;
  const std::string name_key = GetNameKey(record.spec().name());
  transaction.compares.push_back(Compare::ValueEquals(name_key, EncodeNameRecord(vm)));
  transaction.on_success.push_back(StoreOperation::Delete(name_key));
  transaction.on_failure.push_back(StoreOperation::Get(name_key));
  expected_name_owner_ = vm;
}

bool VmRecordWriter::OnResult(const TransactionResult& result) {
  const std::optional<VmId> vm = std::exchange(expected_name_owner_, std::nullopt);
  if (!vm || result.succeeded) return false;
  const std::optional<KeyValue> entry = result.GetEntry(0);
  has_name_ = entry && entry->value == EncodeNameRecord(*vm);
  return !has_name_;
}

}  // namespace cutover
