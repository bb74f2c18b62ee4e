#include "bench/progress_display.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <string_view>

namespace cutover {
namespace {

constexpr std::string_view kClearLine = "\r\x1b[K";

// Unlike fmt::print, it does not throw when the reader of a pipe has gone.
void WriteToStandardError(const std::string& text) { std::fputs(text.c_str(), stderr); }

}  // namespace

ProgressDisplay::ProgressDisplay(const Clock& clock)
    : clock_(clock), start_time_(clock.Now()), is_terminal_(isatty(STDERR_FILENO) == 1) {}

void ProgressDisplay::Log(const std::string& line) {
  const std::string text =
      fmt::format("[{:6.1f}s] {}\n", ToSeconds(clock_.Now() - start_time_), line);
  WriteToStandardError(is_terminal_ ? fmt::format("{}{}{}", kClearLine, text, status_) : text);
}

void ProgressDisplay::SetStatus(const std::string& status) {
  if (status == status_) return;
  status_ = status;
  if (is_terminal_) {
    WriteToStandardError(fmt::format("{}{}", kClearLine, status));
  } else if (!status.empty()) {
    Log(status);
  }
}

}  // namespace cutover
