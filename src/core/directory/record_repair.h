#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/mutation.h"
#include "directory/schema.h"
#include "directory/store_client.h"

namespace cutover {

// Covers a host's reconnection to a restored directory, and the delay of its pass.
inline constexpr Duration kRecordRepairTime = 8s;

// A VM that a host owns and runs past the gate, at its current epoch.
struct OwnedVm {
  v1::VmSpec spec;
  Epoch epoch = 0;
};

// Brings a directory that was restored from a backup, or rebuilt empty, up to date with one host:
// its own record, and those of the VMs that it runs. A pass over a current directory only reads.
// journal/directory-restore.md has the argument. It has StoreClient's thread.
class RecordRepair {
 public:
  using VmLister = std::function<std::vector<OwnedVm>()>;

  RecordRepair(StoreClient& client, HostView self, VmLister list_running_vms,
               Mutation mutation = Mutation::kNone);

  // Starts a pass after a random delay. Requests that arrive before then share it.
  void RequestPass();

 private:
  // What a VM's repair expects at the keys of its record, its shard of retired ids and its name.
  struct VmEntries {
    std::optional<KeyValue> record;
    std::optional<KeyValue> retired_ids;
    std::optional<KeyValue> name;

    bool operator==(const VmEntries&) const = default;
  };

  void StartPass();
  void OnOwnEntry(const std::optional<KeyValue>& entry);
  void RecordOwnProcess();
  void RepairOwnRecord();
  void RepairVms();
  void RepairVm(size_t index, const VmEntries& entries);

  StoreClient& client_;
  HostView self_;
  VmLister list_running_vms_;
  Mutation mutation_;
  Timer pass_timer_;
  Timer own_record_timer_;
  RequestHandle own_record_request_;
  std::vector<OwnedVm> vms_;
  std::vector<RequestHandle> vm_requests_;
};

}  // namespace cutover
