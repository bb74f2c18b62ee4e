#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "cutover/v1/api.pb.h"
#include "daemon/daemon_context.h"
#include "daemon/pending_requests.h"
#include "daemon/refusal_reporter.h"
#include "rpc/rpc_server.h"

namespace cutover {

// The methods about this host and its VMs. It belongs to the host's thread.
class LocalService {
 public:
  // Ends a DestroyVm call for a VM that is not here.
  using DestroyFallback = std::function<void(VmId, const Responder<v1::DestroyVmReply>&)>;
  // Passes the result of ImageUploads::Take to the callback, on the host's thread.
  using UploadSource = std::function<void(VmId, std::function<void(absl::StatusOr<std::string>)>)>;

  LocalService(const DaemonContext& context, DestroyFallback destroy_elsewhere,
               std::function<void(VmId)> on_destroyed, UploadSource take_upload);

  void AddMethods(RpcServer& server);

  // Looks up where clients of a VM without a program can reach its destination, so that they follow
  // it without the directory.
  void OnMigrationStarted(const MigrationEvent& event);

 private:
  struct KnownHost {
    uint64_t incarnation = 0;
    std::string api_address;
  };

  void SendHostStatus(const v1::GetHostStatusRequest& request,
                      const Responder<v1::HostStatus>& responder);
  absl::StatusOr<v1::HostStatus> GetHostStatus(const v1::GetHostStatusRequest& request) const;
  v1::FindLocalVmReply FindLocalVm(const v1::FindLocalVmRequest& request) const;
  // Fails unless the VM has the name in `request`, if any, and the caller may locate it.
  absl::StatusOr<v1::FindLocalVmReply> FindPermittedVm(const v1::FindLocalVmRequest& request,
                                                       const CallInfo& call) const;
  absl::Status ValidateCreation(const v1::CreateVmRequest& request) const;
  void CreateVm(const v1::CreateVmRequest& request, const Responder<v1::CreateVmReply>& responder);
  void StartVm(const v1::VmSpec& spec, const std::shared_ptr<GuestMemory>& memory,
               uint64_t max_reserved_bytes, const Responder<v1::CreateVmReply>& responder);
  absl::StatusOr<v1::ReadConsoleReply> ReadGuestConsole(
      const v1::ReadConsoleRequest& request) const;
  void DestroyVm(VmId vm, const Responder<v1::DestroyVmReply>& responder);
  void MigrateVm(const v1::MigrateVmRequest& request,
                 const Responder<v1::MigrateVmReply>& responder);

  DaemonContext context_;
  DestroyFallback destroy_elsewhere_;
  std::function<void(VmId)> on_destroyed_;
  UploadSource take_upload_;
  // The destinations of earlier attempts, by name.
  std::map<std::string, KnownHost> known_hosts_;
  // The VMs of earlier attempts, by id.
  std::map<uint64_t, std::string> departed_vm_names_;
  PendingRequests requests_;
  RefusalReporter refusal_reporter_{context_.store_client};
};

}  // namespace cutover
