#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "verify/run_facts.h"
#include "verify/vm_history.h"

// P4. Dual execution is decided from epochs, steps and which incarnations survived, with no clock.

namespace cutover {

// Describes how two hosts ran the VM at once, if they did. Every callback of a program is a
// numbered step, so two hosts that ran the same step forked its execution. That is allowed only for
// the gated steps of a host that died.
std::optional<std::string> FindDualExecution(const Topology& topology, const VmHistory& history);

enum class VmOutcome : uint8_t {
  kRunning,
  // Its only current copy was on a killed host.
  kLost,
  // That host did not survive, but no fault killed it.
  kLostUnexplained,
  kLostWithLiveCopy,
};

VmOutcome GetVmOutcome(const RunRecord& record, const RunFacts& facts, VmIndex vm,
                       const VmHistory& history);

}  // namespace cutover
