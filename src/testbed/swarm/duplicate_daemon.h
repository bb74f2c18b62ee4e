#pragma once

#include <functional>
#include <memory>

#include "directory/host_session.h"
#include "directory/recovery/registration_guard.h"
#include "simulator/testbed.h"

namespace cutover::swarm {

// A second daemon with the name of a live host, on the machine of all its predecessors. It tries to
// register until it is destroyed, as cutoverd does. Success would fence that host, and is a
// violation. It writes nothing while `must_wait` returns true.
class DuplicateDaemon {
 public:
  DuplicateDaemon(simulator::Testbed& testbed, const simulator::VirtualHost& live_host,
                  const std::function<bool()>& must_wait, Mutation mutation);

 private:
  simulator::Process& process_;
  std::unique_ptr<AttachedStore> attached_store_;
  std::unique_ptr<StoreClient> client_;
  HostSessionOptions options_;
  RegistrationGuard guard_;
  std::unique_ptr<HostSession> session_;
  Timer retry_timer_;
};

}  // namespace cutover::swarm
