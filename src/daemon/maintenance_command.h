#pragma once

#include <string>
#include <vector>

#include "directory/store/store_client.h"
#include "system/core_set.h"

namespace cutover {

struct MaintenanceCommand {
  std::vector<std::string> arguments;
  // NAME=VALUE entries added to the daemon's environment.
  std::vector<std::string> environment;
  // Those of the daemon before it pinned its threads.
  CoreSet cores;
  // Its whole process group is killed after this long.
  Duration timeout{};
};

// Runs `command` in a session of its own. An error continues the sentence "The command ...", and
// ends with the last of its output. Dropping the handle leaves it running, since it may be what
// restarts the daemon. `done` runs later, on the thread of `timers`, and may drop the handle.
// The error is FailedPrecondition if it did not start, Aborted for an exit status other than 0,
// DeadlineExceeded after `timeout`, and Cancelled for any other signal.
[[nodiscard]] RequestHandle RunMaintenanceCommand(TimerQueue& timers,
                                                  const MaintenanceCommand& command,
                                                  DirectoryStatusCallback done);

}  // namespace cutover
