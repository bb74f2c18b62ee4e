#pragma once

#include "scenario/scenario.h"

namespace cutover {

inline bool IsLinkFault(const ScenarioFault& fault) {
  return fault.action != FaultAction::kKill && fault.action != FaultAction::kPause;
}

// Whether `role` is the fault's target, or the other end of its links.
inline bool HasFaultRole(const ScenarioFault& fault, FaultRole role) {
  return fault.target.role == role || (fault.between.has_value() && fault.between->role == role);
}

}  // namespace cutover
