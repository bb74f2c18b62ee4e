#pragma once

#include <absl/status/statusor.h>

#include "cutover/v1/api.pb.h"
#include "daemon/daemon_context.h"
#include "daemon/pending_requests.h"
#include "daemon/refusal_reporter.h"
#include "rpc/rpc_server.h"

namespace cutover {

// UpdateVm and CancelMigration, which only a VM's owner answers. It belongs to the host's thread.
class VmChangeService {
 public:
  explicit VmChangeService(const DaemonContext& context) : context_(context) {}

  void AddMethods(RpcServer& server);

 private:
  // Unavailable unless this host holds the VM. It names the VM for the audit log.
  absl::StatusOr<LocalVm> FindVm(uint64_t id, ServerCall& call) const;
  absl::Status CheckGroupChange(const LocalVm& vm, const v1::VmSpec& spec) const;
  void UpdateVm(const v1::UpdateVmRequest& request, const Responder<v1::UpdateVmReply>& responder);
  absl::StatusOr<v1::CancelMigrationReply> CancelMigration(
      const v1::CancelMigrationRequest& request, ServerCall& call);

  DaemonContext context_;
  PendingRequests requests_;
  RefusalReporter refusal_reporter_{context_.store_client};
};

}  // namespace cutover
