#pragma once

#include <functional>
#include <map>
#include <vector>

#include "directory/records/store_vm_directory.h"
#include "directory/recovery/report_source.h"

namespace cutover {

// Checks that the directory names this host as the owner of each VM that it runs. If a rollback
// that no host could detect has left two running copies, the one with the lower epoch finds the
// other's claim and stops, and the one with the higher epoch rewrites the record.
//
// It checks every VM when the directory opens, since each host has then claimed its copies, and
// otherwise one VM at a time. It has StoreClient's thread.
class ClaimAudit {
 public:
  ClaimAudit(StoreClient& client, StoreVmDirectory& vms, ReportSource& source, HostRef self,
             std::function<void(const absl::Status&)> on_duplicate);

 private:
  void OnAttachmentChange();
  void CheckNextVm();
  void CheckPendingVms();
  void CheckVm(VmId vm);
  void OnClaimResult(VmId vm, const VmView& view);
  bool IsRunning(VmId vm) const;
  bool IsOwner(const VmView& view) const;

  StoreClient& client_;
  StoreVmDirectory& vms_;
  ReportSource& source_;
  HostRef self_;
  std::function<void(const absl::Status&)> on_duplicate_;
  // As it was last seen open.
  Generation checked_generation_;
  VmId last_checked_vm_{};
  // What the check at the opening has yet to start, from the back.
  std::vector<VmId> pending_vms_;
  RequestHandle scan_;
  std::map<VmId, RequestHandle> checks_;
  Timer timer_;
  RequestHandle attachment_watch_;
};

}  // namespace cutover
