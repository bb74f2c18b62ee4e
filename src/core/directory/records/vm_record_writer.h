#pragma once

#include <optional>

#include "base/ids.h"
#include "cutover/internal/records.pb.h"
#include "directory/store/key_value_store.h"

namespace cutover {

// Builds the successive transactions of one request that replaces a VM's record. A destroyed VM
// also loses its history, and its name unless a restore has given that to another VM.
class VmRecordWriter {
 public:
  // Both operation lists of `transaction` must be empty.
  void AddWrite(const records::VmRecord& record, Transaction& transaction);

  // Takes the result of each transaction. Returns true if it failed because the name has another
  // owner than expected, which the next write then allows for.
  bool OnResult(const TransactionResult& result);

 private:
  // The revision of the name's key, if that does not name the VM. A repair may give the name back.
  std::optional<Revision> foreign_name_revision_;
  // The VM that the outstanding transaction destroys.
  std::optional<VmId> destroyed_vm_;
};

}  // namespace cutover
