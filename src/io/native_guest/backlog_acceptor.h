#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "abi.h"
#include "vm/domain.h"

namespace cutover {

// Accepts a native guest's connections, each with the name that the directory has for its sender.
// The guest never waits for that look-up, so it serves its other peers while the directory is down.
// Nothing here migrates: a VM arrives with each listener pending that has a connection.
class BacklogAcceptor {
 public:
  BacklogAcceptor(Domain& domain, DomainOwner& owner);

  // As Domain::Accept. It also returns kWouldBlock while the name is unknown, and then makes
  // `listener` pending again later.
  CallResult Accept(PortNumber listener, abi_connection& output);

 private:
  void StartLookup(VmId vm);
  void NotifyListeners();

  Domain& domain_;
  DomainOwner& owner_;
  absl::flat_hash_map<VmId, std::string> names_;
  RequestHandle lookup_;
  Timer notify_timer_;
};

}  // namespace cutover
