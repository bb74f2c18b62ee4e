#pragma once

#include <memory>

#include "daemon/elastic_thread_pool.h"
#include "daemon/fleet_service.h"
#include "daemon/guest_service.h"
#include "daemon/image_uploads.h"
#include "daemon/local_service.h"
#include "daemon/vm_change_service.h"
#include "drain/commands/drain_client.h"
#include "drain/commands/placement_client.h"
#include "event_loop/loop_thread.h"

namespace cutover {

// Every method of the public API, each on its thread: those about this host on the host loop, those
// that block on the directory on workers, and drains on the control thread, since planning one
// reads the whole fleet. It is created on the host's thread, and destroyed there once `server` is
// gone and `control_thread` has stopped.
class Api {
 public:
  // The host loop's executor is left selected in `server`.
  Api(RpcServer& server, const DaemonContext& context, EtcdClient& etcd, LoopThread& control_thread,
      const CredentialStore* credentials);

  // For other users of the control thread.
  const DrainEnvironment& GetControlEnvironment() const { return control_environment_; }

  void OnMigrationStarted(const MigrationEvent& event) { local_service_.OnMigrationStarted(event); }

 private:
  void DestroyLostVm(VmId vm, const Responder<v1::DestroyVmReply>& responder);
  // Thread-safe.
  void OnVmDestroyed(VmId vm);

  LoopThread& control_thread_;
  std::unique_ptr<KeyValueStore> control_store_;
  StoreClient control_store_client_;
  DrainEnvironment control_environment_;
  std::unique_ptr<DrainClient> control_drain_client_;
  PlacementClient placement_client_;
  // These two belong to the control thread.
  RequestHandle retirement_;
  ImageUploads image_uploads_;
  FleetService fleet_service_;
  LocalService local_service_;
  VmChangeService vm_change_service_;
  GuestService guest_service_;
  ElasticThreadPool workers_;
};

}  // namespace cutover
