#pragma once

#include <optional>

#include "base/ids.h"
#include "cutover/internal/records.pb.h"
#include "directory/key_value_store.h"

namespace cutover {

// Builds the successive transactions of one request that replaces a VM's record. A destroyed VM
// also loses its history, and its name unless a restore has given that to another VM.
class VmRecordWriter {
 public:
  // Both operation lists of `transaction` must be empty.
  void AddWrite(const records::VmRecord& record, Transaction& transaction);

  // Takes the result of each transaction. Returns true if it failed because the VM does not have
  // its name, which the next write then leaves alone.
  bool OnResult(const TransactionResult& result);

 private:
  bool has_name_ = true;
  // The VM whose name the outstanding transaction deletes.
  std::optional<VmId> expected_name_owner_;
};

}  // namespace cutover
