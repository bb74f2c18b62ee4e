#pragma once

#include <memory>

#include "native_guest/runner_process.h"
#include "native_guest/shared_memory.h"

namespace cutover {

// Maps the resident pages of `memory` from `first_address` on into a runner, which would otherwise
// take a page fault for each after a move. It blocks, and ends early if the runner ends or another
// migration begins.
void PrefaultRunner(const std::weak_ptr<RunnerProcess>& weak_process, const SharedMemory& memory,
                    uint64_t first_address);

}  // namespace cutover
