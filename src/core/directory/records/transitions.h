#pragma once

#include <cstdint>

#include "base/ids.h"
#include "base/mutation.h"
#include "directory/records/vm_directory.h"

// The state machine of a VM's record, as pure functions. Each plan is safe at any later time in
// its generation, so a compare-and-swap on the record's bytes may be repeated.
namespace cutover {

struct TransitionPlan {
  enum class Action : uint8_t {
    kWrite,
    // The transition has applied already, or never will.
    kKeep,
    // The condition is false until the requester's last attempt is recorded, or until the other
    // side of the handoff has claimed its copy.
    kWait,
  };

  Action action = Action::kKeep;
  // For kWrite.
  records::VmRecord record;
};

// The record of a VM that is at `owner` at `epoch`, with no attempt in progress. It has the
// owner's claim in `generation`.
records::VmRecord CreateIdleRecord(const v1::VmSpec& spec, const HostRef& owner, Epoch epoch,
                                   GenerationId generation);

// True if the record does not yet say that the VM has reached `epoch`, and says nothing later.
bool IsRecordBehind(const records::VmRecord& record, Epoch epoch);

// `record` is empty if the directory has none.
TransitionPlan PlanTransition(const records::VmRecord& record, const TransitionRequest& request,
                              const HostRef& requester, GenerationId generation,
                              Mutation mutation = Mutation::kNone);

}  // namespace cutover
