#pragma once

#include <optional>
#include <span>
#include <string>

#include "simulator/testbed.h"
#include "swarm/guest_model.h"

// What must become true once the faults have ended. Each returns what is not yet true, if anything.
namespace cutover::swarm {

using Blocker = std::optional<std::string>;

// Each VM is recorded as running on exactly one host, or as lost or destroyed and on none. Hosts
// hold nothing else. A loss that no death explains is a violation at once.
Blocker FindUnsettledVm(simulator::Testbed& testbed, std::span<const VmId> vms);

// Every call has completed, every timer, wake-up and interrupt has been delivered, and no port is
// bound to a VM that is gone.
Blocker FindUnfinishedWork(simulator::Testbed& testbed, VmId vm, const GuestModel& model);

bool IsLostOrDestroyed(simulator::World& world, VmId vm);

}  // namespace cutover::swarm
