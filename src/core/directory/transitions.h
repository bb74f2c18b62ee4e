#pragma once

#include <cstdint>

#include "base/ids.h"
#include "directory/vm_directory.h"

// The state machine of a VM's record, as pure functions. A record never returns to an earlier
// value, so a compare-and-swap on its bytes applies at most once however often it is repeated.
namespace cutover {

struct TransitionPlan {
  enum class Action : uint8_t {
    kWrite,
    // The transition has applied already, or never will.
    kKeep,
    // The condition is false, and will hold once the requester's last attempt is recorded.
    kWait,
  };

  Action action = Action::kKeep;
  // For kWrite.
  records::VmRecord record;
};

// The record of a VM that is at `owner` at `epoch`, with no attempt in progress.
records::VmRecord CreateIdleRecord(const v1::VmSpec& spec, const HostRef& owner, Epoch epoch);

// True if the record does not yet say that the VM has reached `epoch`, and says nothing later.
bool IsRecordBehind(const records::VmRecord& record, Epoch epoch);

TransitionPlan PlanTransition(const records::VmRecord& record, const TransitionRequest& request,
                              const HostRef& requester);

}  // namespace cutover
