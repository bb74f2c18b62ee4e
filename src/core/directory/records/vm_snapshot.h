#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "directory/records/vm_directory.h"
#include "directory/store/store_client.h"

// Reading a VM's record together with the fences of its hosts, in one transaction.
namespace cutover {

// A record and the exact bytes that the store holds for it.
struct StoredVm {
  records::VmRecord record;
  std::string value;
};

// The gets of one VM's record and of the hosts that it is expected to name.
class VmSnapshotQuery {
 public:
  struct Result {
    // Nullopt if the VM has no record. A retired VM has one with only its id and state.
    std::optional<StoredVm> stored;
    // Nullopt also if the record names a host that the query did not read.
    std::optional<VmView> view;
  };

  // The retired ids are large, so they are read only once the record has been found missing.
  VmSnapshotQuery(VmId vm, bool reads_retired_ids)
      : vm_(vm), reads_retired_ids_(reads_retired_ids) {}

  void AddHost(const std::string& name);
  void AddHostsOf(const records::VmRecord& record);

  // The gets must be the last operations of their list.
  void AppendGets(std::vector<StoreOperation>& operations) const;

  // These take the result of such a list. `name` must have been added.
  absl::StatusOr<Result> Decode(const TransactionResult& result) const;
  std::optional<KeyValue> GetHostEntry(const TransactionResult& result,
                                       const std::string& name) const;

 private:
  VmId vm_;
  bool reads_retired_ids_;
  std::vector<std::string> host_names_;
};

struct VmSnapshot {
  StoredVm stored;
  VmView view;
};

// A plain read. It takes one round trip if `expected`, which may be null, names the record's hosts,
// and two otherwise. NotFound if the VM has no record, or IsRecoveryError if a host may yet
// restore it.
[[nodiscard]] RequestHandle ReadVmSnapshot(StoreClient& client, VmId vm,
                                           const records::VmRecord* expected, Duration timeout,
                                           ResultCallback<VmSnapshot> done);

// What stands in for the record of a retired VM.
VmView CreateRetiredView(VmId vm);

absl::Status CreateMissingVmError(VmId vm);
// For a view that IsUnknown.
absl::Status CreateUnknownVmError(const VmView& view);

}  // namespace cutover
