#pragma once

#include <absl/container/flat_hash_map.h>

#include "cutover/v1/api.pb.h"
#include "daemon/daemon_context.h"
#include "daemon/pending_requests.h"
#include "rpc/rpc_server.h"
#include "vm/guest_stream.h"

namespace cutover {

// CallGuest and StreamGuest: checks that the client may act for the VM, resolves the names of
// remote VMs, and passes the calls to the host. It belongs to the host's thread.
class GuestService {
 public:
  explicit GuestService(const DaemonContext& context) : context_(context) {}

  void AddMethods(RpcServer& server);

 private:
  class StreamClient;
  struct PendingName;

  absl::Status AuthorizeVm(ServerCall& call, VmId vm) const;
  void CallGuest(const v1::CallGuestRequest& request, const Responder<v1::GuestReply>& responder);
  void PassToHost(const v1::CallGuestRequest& request, VmId remote,
                  const Responder<v1::GuestReply>& responder);
  void OnBatch(std::shared_ptr<const v1::GuestCallBatch> batch,
               const std::shared_ptr<ServerCall>& call);
  void OnInputEnded(ServerCall& call);
  void ResolveVmName(const std::string& name, GuestStreamClient::NameCallback done);
  void AskDirectory(const std::shared_ptr<PendingName>& pending);
  void ProbeKnownVm(const std::shared_ptr<PendingName>& pending, VmId vm);

  DaemonContext context_;
  PendingRequests requests_;
  // From a call's first batch until it is closed.
  absl::flat_hash_map<std::shared_ptr<ServerCall>, std::shared_ptr<GuestStream>> streams_;
};

}  // namespace cutover
