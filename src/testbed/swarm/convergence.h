#pragma once

#include <optional>
#include <span>
#include <string>

#include "simulator/testbed.h"
#include "swarm/guest_model.h"
#include "swarm/loss_oracle.h"

// What must become true once the faults have ended. Each returns what is not yet true, if anything.
namespace cutover::swarm {

using Blocker = std::optional<std::string>;

// Each VM is recorded as running on exactly one host, or as lost or destroyed and on none. Hosts
// hold nothing else.
Blocker FindUnsettledVm(simulator::Testbed& testbed, const LossOracle& losses,
                        std::span<const VmId> vms);

// Every call has completed, every timer, wake-up and interrupt has been delivered, and no port is
// bound to a VM that is gone.
Blocker FindUnfinishedWork(simulator::Testbed& testbed, VmId vm, const GuestModel& model);

}  // namespace cutover::swarm
