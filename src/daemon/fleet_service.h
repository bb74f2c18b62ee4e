#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <string>
#include <vector>

#include "cutover/v1/api.pb.h"
#include "drain/host_probe.h"
#include "etcd/blocking_directory.h"
#include "rpc/rpc_server.h"

namespace cutover {

// The methods that any host answers from the directory. They block, so they need an executor with
// several threads.
class FleetService {
 public:
  // Passes a view to Host::OfferView. Called from any thread.
  using ViewSink = std::function<void(const VmView&)>;

  // `credentials` is null for plaintext. It and `etcd` must outlive the service. `probe` is called
  // from any thread.
  FleetService(EtcdClient& etcd, const HostRef& self, const CredentialStore* credentials,
               ViewSink offer_view, ProbeFunction probe);

  void AddMethods(RpcServer& server);

  // Unavailable unless the VM is lost or destroyed, since only its owner can then destroy it.
  absl::Status DestroyLostVm(VmId vm) const;

 private:
  template <typename Request, typename Reply>
  void AddMethod(RpcServer& server,
                 absl::StatusOr<Reply> (FleetService::*method)(const Request&) const);

  absl::StatusOr<v1::ListHostsReply> ListHosts(const v1::ListHostsRequest& request) const;
  absl::StatusOr<v1::HostInfo> GetHost(const v1::GetHostRequest& request) const;
  absl::StatusOr<v1::GetLogSegmentReply> GetLogSegment(
      const v1::GetLogSegmentRequest& request) const;
  absl::StatusOr<v1::SetCordonReply> SetCordon(const v1::SetCordonRequest& request) const;
  absl::StatusOr<v1::FenceHostReply> FenceHost(const v1::FenceHostRequest& request) const;
  absl::StatusOr<v1::ListVmsReply> ListVms(const v1::ListVmsRequest& request) const;
  absl::StatusOr<v1::GetVmReply> GetVm(const v1::GetVmRequest& request, const CallInfo& call) const;
  absl::StatusOr<v1::GetVmHistoryReply> GetVmHistory(const v1::GetVmHistoryRequest& request) const;

  absl::StatusOr<Generation> ReadGeneration() const;
  // These give IsRecoveryError, with the awaited hosts, while the directory recovers. A host that
  // has no record yet may hold VMs too.
  absl::StatusOr<GenerationId> ReadOpenGeneration() const;
  // Returns `read()` if the directory is open before and after it.
  template <typename Read>
  std::invoke_result_t<Read> ReadWhileOpen(const Read& read) const;
  absl::StatusOr<v1::ListHostsReply> ReadHostList() const;
  absl::StatusOr<VmView> FindVm(const v1::GetVmRequest& request) const;
  absl::StatusOr<VmId> ResolveUniqueName(const std::string& name) const;
  absl::StatusOr<VmView> ReadVm(VmId vm) const;
  void OfferIfOrphaned(const VmView& view) const;

  EtcdClient& etcd_;
  BlockingDirectory directory_;
  const CredentialStore* credentials_;
  ViewSink offer_view_;
  ProbeFunction probe_;
};

}  // namespace cutover
