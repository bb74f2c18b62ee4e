#include "daemon/maintenance_command.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <memory>
#include <utility>

#include "base/units.h"
#include "process/process.h"
#include "system/file_descriptor.h"
#include "system/system_error.h"

namespace cutover {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr off_t kMaxOutputBytes = 1000;

// The output goes to a file in memory, since a pipe would break when the daemon exits.
class CommandRun {
 public:
  CommandRun(TimerQueue& timers, const MaintenanceCommand& command, DirectoryStatusCallback done)
      : timers_(timers),
        timeout_(command.timeout),
        deadline_(timers.Now() + timeout_),
        done_(std::move(done)),
        output_(memfd_create("maintenance-output", MFD_CLOEXEC)),
        process_(output_.IsValid()
                     ? StartProcess({.arguments = command.arguments,
                                     .environment = command.environment,
                                     .log_file = fmt::format("/proc/self/fd/{}", output_.Get()),
                                     .lifetime = ProcessLifetime::kDetached,
                                     .cores = command.cores})
                     : MakeSystemError("create a file for its output")),
        timer_(timers, [this] { Poll(); }) {
    timer_.StartAfter(0s);
  }

 private:
  void Poll() {
    if (!process_.ok()) {
      return std::exchange(done_, nullptr)(absl::FailedPreconditionError(
          "did not start: " + std::string(process_.status().message())));
    }
    int status = 0;
    if (waitpid(process_->pid, &status, WNOHANG) == process_->pid) return Finish(status);
    if (timers_.Now() >= deadline_ && !std::exchange(has_timed_out_, true))
      killpg(process_->pid, SIGKILL);
    if (const off_t offset = GetTailOffset(); offset > 0)
      fallocate(output_.Get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, offset);
    timer_.StartAfter(kPollInterval);
  }

  off_t GetTailOffset() const {
    return std::max<off_t>(lseek(output_.Get(), 0, SEEK_END) - kMaxOutputBytes, 0);
  }

  // A record's strings must be UTF-8, and a terminal must not obey them.
  std::string ReadOutput() const {
    std::string text(kMaxOutputBytes, '\0');
    const off_t offset = GetTailOffset();
    text.resize(std::max<ssize_t>(pread(output_.Get(), text.data(), text.size(), offset), 0));
    absl::StripAsciiWhitespace(&text);
    std::ranges::replace_if(
        text, [](char byte) { return byte != '\n' && !absl::ascii_isprint(byte); }, '?');
    return text.empty() ? ", with no output" : (offset > 0 ? ": ..." : ": ") + text;
  }

  // The callback may destroy this object.
  void Finish(int status) {
    absl::Status result;
    if (WIFSIGNALED(status) && has_timed_out_) {
      result = absl::DeadlineExceededError(
          fmt::format("was killed after {}{}", FormatDuration(timeout_), ReadOutput()));
    } else if (WIFSIGNALED(status)) {
      result = absl::CancelledError(
          fmt::format("ended with signal {}{}", WTERMSIG(status), ReadOutput()));
    } else if (WEXITSTATUS(status) != 0) {
      result =
          absl::AbortedError(fmt::format("exited with {}{}", WEXITSTATUS(status), ReadOutput()));
    }
    std::exchange(done_, nullptr)(result);
  }

  TimerQueue& timers_;
  Duration timeout_;
  TimePoint deadline_;
  DirectoryStatusCallback done_;
  FileDescriptor output_;
  absl::StatusOr<ProcessId> process_;
  bool has_timed_out_ = false;
  Timer timer_;
};

}  // namespace

RequestHandle RunMaintenanceCommand(TimerQueue& timers, const MaintenanceCommand& command,
                                    DirectoryStatusCallback done) {
  return std::make_shared<CommandRun>(timers, command, std::move(done));
}

}  // namespace cutover
