#pragma once

#include <memory>

#include "directory/host_session.h"
#include "directory/registration_guard.h"
#include "simulator/testbed.h"

namespace cutover::swarm {

// A second daemon with the name of a live host, on the machine of all its predecessors. It tries to
// register until it is stopped, as cutoverd does. Success would fence that host, and is a
// violation.
class DuplicateDaemon {
 public:
  DuplicateDaemon(simulator::Testbed& testbed, const records::HostRecord& live_host,
                  Mutation mutation);

  void Stop();

 private:
  simulator::Process& process_;
  // Null once stopped.
  std::unique_ptr<AttachedStore> attached_store_;
  std::unique_ptr<StoreClient> client_;
  HostSessionOptions options_;
  RegistrationGuard guard_;
  std::unique_ptr<HostSession> session_;
  Timer retry_timer_;
};

}  // namespace cutover::swarm
