#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/mutation.h"
#include "directory/records/store_vm_directory.h"
#include "directory/recovery/host_restoration.h"
#include "directory/recovery/host_ring.h"
#include "directory/recovery/name_conflict.h"
#include "directory/recovery/report_source.h"

namespace cutover {

// Tells each generation of the directory what one host knows: its own record, those of the hosts
// that it can name, and a claim for each copy of a VM. It then marks its record as reported.
// journal/directory-generations.md has the argument. It has StoreClient's thread.
class HostReporter {
 public:
  struct Options {
    HostView self;
    // Another daemon is recorded under this host's name and incarnation. With `must_stop`, this one
    // holds no VM and gives way. It must not destroy this object.
    std::function<void(bool must_stop)> on_duplicate_daemon;
    // The reporter sets its on_name_released.
    NameConflict::Options name_conflict;
    Mutation mutation = Mutation::kNone;
    // Optional. The serialized ProcessIdentity that a peer host has given of itself, or else empty.
    // With it in a stub, that host's successor can prove it dead.
    std::function<std::string(const HostRef&)> find_peer_process = nullptr;
  };

  HostReporter(StoreClient& client, StoreVmDirectory& vms, ReportSource& source, Options options);

  // Takes each entry that a watch shows at the host's key.
  void OnOwnEntry(const std::optional<KeyValue>& entry);

  const NameConflict& GetNameConflict() const { return name_conflict_; }

 private:
  NameConflict::Options CreateConflictOptions();
  void OnAttachmentChange();
  void UpdateWitnessCandidates();
  void StartPass();
  std::optional<HostView> PlanOwnRecord(const std::optional<HostView>& stored);
  bool IsOwnRecord(const HostView& host) const;
  void OnOwnRecordRestored();
  std::optional<HostView> PlanPeerHost(const HostRef& host, const std::optional<HostView>& stored);
  // A task that ends once `plan` has nothing to write.
  void RestoreRecord(const std::string& host_name, const HostRestorationPlan& plan, size_t task_id);
  void CheckPeerRecords(const std::vector<HostRef>& peers);
  void StartClaims();
  void ClaimNextCopy(size_t task_id);
  void ClaimCopy(VmId vm, size_t task_id);
  void FinishTask(size_t task_id);
  void WriteReport();

  StoreClient& client_;
  StoreVmDirectory& vms_;
  ReportSource& source_;
  Options options_;
  HostRing ring_;
  NameConflict name_conflict_;
  GenerationId generation_ = 0;
  // Once per generation, since the other daemon may hold VMs too.
  bool has_taken_record_back_ = false;
  bool is_taking_record_back_ = false;
  // What the pass found at the host's key; nullopt unless that is this daemon's record.
  std::optional<GenerationId> reported_generation_;
  // What must finish before the report is written.
  std::map<size_t, RequestHandle> tasks_;
  // Copies that the next task to finish a claim takes, from the back.
  std::vector<VmId> pending_vms_;
  size_t next_task_id_ = 0;
  // Null unless a pass is in progress.
  RequestHandle step_;
  RequestHandle attachment_watch_;
};

}  // namespace cutover
