#include "daemon/api.h"

#include <spdlog/spdlog.h>

#include <random>

#include "cutover/internal/scheduler.pb.h"
#include "daemon/drain_service.h"
#include "daemon/health.h"
#include "daemon/placement_service.h"
#include "daemon/wall_clock.h"
#include "directory/records/retired_ids.h"

namespace cutover {
namespace {

constexpr size_t kMaxWorkerCount = 32;
constexpr Duration kDrainCallTimeout = 3s;
// The mean number of destructions in the fleet between two passes that retire their records.
constexpr uint64_t kRetirementPeriod = 4096;
// The latest records stay, for hosts that are too old to read retired ids.
constexpr size_t kKeptDestroyedCount = 4096;

template <typename Target>
RpcServer::Executor CreateExecutor(Target& target) {
  return [&target](std::function<void()> task) { target.Post(std::move(task)); };
}

// The links belong to the host loop, and the caller to `control_thread`.
ProbeFunction CreateProbeFunction(const DaemonContext& context, LoopThread& control_thread) {
  return [context, &control_thread](const HostProbe& probe, const ProbeCallback& done) {
    context.loop.Post([&host = context.host, &control_thread, probe, done] {
      host.ProbeHost(probe, [&control_thread, done](bool is_reachable) {
        control_thread.Post([done, is_reachable] { done(is_reachable); });
      });
    });
  };
}

LoadFunction CreateLoadFunction(const DaemonContext& context, LoopThread& control_thread) {
  return [context, &control_thread](const HostRef& host, const LoadCallback& done) {
    context.loop.Post([&agent = context.drain_agent, &control_thread, host, done] {
      agent.QueryLoad(host, [&control_thread, done](const records::HostLoad& load) {
        control_thread.Post([done, load] { done(load); });
      });
    });
  };
}

LocalService::UploadSource CreateUploadSource(EventLoop& loop, LoopThread& control_thread,
                                              ImageUploads& uploads) {
  return [&](VmId vm, const auto& done) {
    control_thread.Post([&loop, &uploads, vm, done] {
      loop.Post([done, file = uploads.Take(static_cast<uint64_t>(vm))]() mutable {
        done(std::move(file));
      });
    });
  };
}

FleetService::ViewSink CreateViewSink(const DaemonContext& context) {
  return [context](const VmView& view) {
    context.loop.Post([&host = context.host, view] { host.OfferView(view); });
  };
}

}  // namespace

Api::Api(RpcServer& server, const DaemonContext& context, EtcdClient& etcd,
         LoopThread& control_thread, const CredentialStore* credentials)
    : control_thread_(control_thread),
      control_store_(etcd.CreateStore(CreateExecutor(control_thread))),
      control_store_client_(*control_store_, control_thread.GetLoop().GetTimers(),
                            std::random_device()()),
      control_environment_{.timers = control_thread.GetLoop().GetTimers(),
                           .store = control_store_client_,
                           .get_unix_ms = GetUnixMilliseconds,
                           .probe_host = CreateProbeFunction(context, control_thread),
                           .on_orphaned_vm = CreateViewSink(context),
                           .requester = context.host.GetSelf(),
                           .query_load = CreateLoadFunction(context, control_thread)},
      control_drain_client_(DrainClient::Create(control_environment_, kDrainCallTimeout)),
      placement_client_(control_environment_, kDrainCallTimeout),
      image_uploads_(control_thread.GetLoop().GetTimers(), context.memory),
      fleet_service_(etcd, context.host.GetSelf(), credentials, CreateViewSink(context),
                     CreateProbeFunction(context, control_thread)),
      local_service_(
          context, [this](VmId vm, const auto& responder) { DestroyLostVm(vm, responder); },
          [this](VmId vm) { OnVmDestroyed(vm); },
          CreateUploadSource(context.loop, control_thread, image_uploads_)),
      vm_change_service_(context),
      guest_service_(context),
      workers_(kMaxWorkerCount) {
  control_store_client_.SetListingBudget(etcd.GetListingBudget());
  server.SetExecutor(CreateExecutor(workers_));
  fleet_service_.AddMethods(server);

  server.SetExecutor(CreateExecutor(control_thread));
  AddDrainMethods(server, *control_drain_client_, control_store_client_);
  AddPlacementMethods(server, placement_client_, control_store_client_, context);
  server.AddMethod<v1::UploadImageRequest, v1::UploadImageReply>(
      [this](const auto& request, const auto& responder) {
        const absl::Status status = image_uploads_.Append(request);
        status.ok() ? responder.Send(v1::UploadImageReply()) : responder.Send(status);
      });

  server.SetExecutor(CreateExecutor(context.loop));
  AddHealthMethod(server, context.host.GetSelf());
  local_service_.AddMethods(server);
  vm_change_service_.AddMethods(server);
  guest_service_.AddMethods(server);
}

void Api::DestroyLostVm(VmId vm, const Responder<v1::DestroyVmReply>& responder) {
  workers_.Post([this, vm, responder] {
    const absl::Status status = fleet_service_.DestroyLostVm(vm);
    if (!status.ok()) return responder.Send(status);
    OnVmDestroyed(vm);
    responder.Send(v1::DestroyVmReply());
  });
}

// Choosing by id needs no coordinator and no counter that outlives a restart.
void Api::OnVmDestroyed(VmId vm) {
  if (static_cast<uint64_t>(vm) % kRetirementPeriod != 0) return;
  control_thread_.Post([this] {
    if (retirement_ != nullptr) return;
    retirement_ = RetireDestroyedVms(
        control_store_client_, kKeptDestroyedCount, [this](const absl::Status& status) {
          if (!status.ok())
            spdlog::warn("cannot retire the records of destroyed VMs: {}", status.ToString());
          retirement_ = nullptr;
        });
  });
}

}  // namespace cutover
