#include "daemon/guest_service.h"

#include "directory/records/names.h"

namespace cutover {
namespace {

// A name that the host knows may since have passed to a new VM. If the directory has not answered
// after this time, the host of the known VM is asked whether it still runs.
constexpr Duration kKnownNameTimeout = 50ms;

}  // namespace

class GuestService::StreamClient final : public GuestStreamClient {
 public:
  StreamClient(GuestService& service, std::shared_ptr<ServerCall> call)
      : service_(service), call_(std::move(call)) {}

  void SendReplies(const v1::GuestReplyBatch& batch) override { call_->Write(batch); }
  void Finish(const absl::Status& status) override { call_->Finish(status, nullptr); }
  bool IsCancelled() const override { return call_->IsCancelled(); }
  void ResolveVmName(const std::string& name, NameCallback done) override {
    service_.ResolveVmName(name, std::move(done));
  }

 private:
  GuestService& service_;
  std::shared_ptr<ServerCall> call_;
};

struct GuestService::PendingName {
  std::string name;
  // Null once it has been called.
  GuestStreamClient::NameCallback done;
  bool has_asked_directory = false;
  RequestHandle timeout;

  void Finish(const absl::StatusOr<VmId>& vm) {
    if (done) std::exchange(done, nullptr)(vm);
  }
};

void GuestService::AddMethods(RpcServer& server) {
  server.AddMethod<v1::CallGuestRequest, v1::GuestReply>(
      [this](const auto& request, const auto& responder) { CallGuest(request, responder); });
  server.AddStreamingMethod<v1::GuestCallBatch, v1::GuestReplyBatch>(
      [this](auto batch, const std::shared_ptr<ServerCall>& call) {
        if (batch == nullptr) return OnInputEnded(*call);
        OnBatch(std::move(batch), call);
      });
}

absl::Status GuestService::AuthorizeVm(ServerCall& call, VmId vm) const {
  const std::optional<LocalVm> local = context_.host.FindVm(vm);
  if (!local.has_value()) return absl::UnavailableError("the VM is not on this host");
  call.SetVmName(local->spec->name());
  return call.GetInfo().CheckVmAccess(local->spec->name());
}

void GuestService::CallGuest(const v1::CallGuestRequest& request,
                             const Responder<v1::GuestReply>& responder) {
  const absl::Status status = AuthorizeVm(responder.GetCall(), VmId{request.id()});
  if (!status.ok()) return responder.Send(status);
  if (!HasRemoteField(request.call().operation())) return PassToHost(request, VmId{}, responder);
  ResolveVmName(request.call().remote(), [this, request, responder](const auto& remote) {
    if (absl::IsInvalidArgument(remote.status())) {
      return responder.Send(MakeRefusalReply(remote.status()));
    }
    // An earlier copy may have run before the remote VM was destroyed, and the host has its reply.
    if (!remote.ok() && !absl::IsNotFound(remote.status())) return responder.Send(remote.status());
    PassToHost(request, remote.value_or(VmId{}), responder);
  });
}

void GuestService::PassToHost(const v1::CallGuestRequest& request, VmId remote,
                              const Responder<v1::GuestReply>& responder) {
  context_.host.CallGuest(
      VmId{request.id()}, request.call(), remote,
      [responder](const absl::StatusOr<v1::GuestReply>& reply) {
        responder.Send(absl::IsNotFound(reply.status()) ? MakeRefusalReply(reply.status()) : reply);
      },
      [responder] { return responder.IsCancelled(); });
}

void GuestService::OnBatch(std::shared_ptr<const v1::GuestCallBatch> batch,
                           const std::shared_ptr<ServerCall>& call) {
  std::shared_ptr<GuestStream>& stream = streams_[call];
  if (stream != nullptr) return stream->AddBatch(std::move(batch));
  stream = std::make_shared<GuestStream>(std::make_unique<StreamClient>(*this, call));
  const VmId vm{batch->vm_id()};
  if (const absl::Status status = AuthorizeVm(*call, vm); !status.ok()) return stream->End(status);
  stream->AddBatch(std::move(batch));
  if (!stream->HasEnded()) context_.host.AddGuestStream(vm, stream);
}

void GuestService::OnInputEnded(ServerCall& call) {
  const auto found = streams_.find(&call);
  if (found == streams_.end()) return;
  if (!call.IsCancelled()) return found->second->CloseInput();
  found->second->End(absl::CancelledError("the client has closed the stream"));
  streams_.erase(found);
}

void GuestService::ResolveVmName(const std::string& name, GuestStreamClient::NameCallback done) {
  if (const absl::Status status = ValidateName("VM", name); !status.ok()) return done(status);
  auto pending = std::make_shared<PendingName>(PendingName{name, std::move(done)});
  const std::optional<VmId> known_vm = context_.host.FindVmByName(name);
  if (!known_vm.has_value()) return AskDirectory(pending);
  if (!context_.store_client.IsAvailable() ||
      !context_.store_client.GetStore().GetAttachment().generation.is_open) {
    return ProbeKnownVm(pending, *known_vm);
  }
  AskDirectory(pending);
  pending->timeout = context_.store_client.Schedule(
      kKnownNameTimeout, [this, weak_pending = std::weak_ptr(pending), vm = *known_vm] {
        ProbeKnownVm(weak_pending.lock(), vm);
      });
}

void GuestService::AskDirectory(const std::shared_ptr<PendingName>& pending) {
  if (std::exchange(pending->has_asked_directory, true)) return;
  requests_.Run(
      [&](const auto& on_result) {
        return context_.session.GetFleetDirectory().ResolveVmName(pending->name, on_result);
      },
      [pending](const absl::StatusOr<VmId>& vm) { pending->Finish(vm); });
}

// A name passes to another VM only after the first is destroyed.
void GuestService::ProbeKnownVm(const std::shared_ptr<PendingName>& pending, VmId vm) {
  context_.host.ProbeVm(vm, [this, pending, vm](bool is_running) {
    if (is_running) return pending->Finish(vm);
    AskDirectory(pending);
    // The VM's host may answer before the directory does.
    if (pending->done) ProbeKnownVm(pending, vm);
  });
}

}  // namespace cutover
