#pragma once

#include <functional>
#include <string>
#include <thread>

#include "system/core_set.h"
#include "system/thread_priority.h"

namespace cutover {

// Runs `body` on a new thread that has every signal blocked. Throws std::system_error at a limit on
// threads or memory.
std::thread CreateThread(std::string name, ThreadPriority priority, const CoreSet& cores,
                         std::function<void()> body);

}  // namespace cutover
