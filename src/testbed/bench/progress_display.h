#pragma once

#include <string>

#include "base/clock.h"

namespace cutover {

// Writes a run's progress to standard error. On a terminal, the status is one line that is redrawn;
// elsewhere it is printed as plain lines, and less often.
class ProgressDisplay {
 public:
  explicit ProgressDisplay(const Clock& clock);
  ~ProgressDisplay() { SetStatus(""); }

  // Prints `line` after the time since the start.
  void Log(const std::string& line);
  // An empty `status` clears it.
  void SetStatus(const std::string& status);

  Duration GetRefreshInterval() const { return is_terminal_ ? Duration(250ms) : Duration(2s); }

 private:
  const Clock& clock_;
  const TimePoint start_time_;
  const bool is_terminal_;
  std::string status_;
};

}  // namespace cutover
