#include "process/process.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <iterator>
#include <limits>

#include "etcd/process_identity.h"
#include "system/file_descriptor.h"
#include "system/system_error.h"

namespace cutover {
namespace {

namespace fs = std::filesystem;

// Everything that the child needs, since it may not allocate between vfork and execve.
struct ChildSetup {
  std::vector<char*> arguments;
  std::vector<char*> environment;
  int input = -1;
  int output = -1;
  bool is_tied = false;
  pid_t parent_pid = 0;
  // Written by the child, which shares this memory.
  volatile int error_number = 0;
};

[[noreturn]] void RunChild(ChildSetup& setup) {
  for (int number = 1; number < NSIG; ++number) signal(number, SIG_DFL);
  // The parent may have died before the prctl, and then no signal would come.
  const bool is_orphan =
      setup.is_tied && (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != setup.parent_pid);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  if (!is_orphan && setsid() >= 0 && dup2(setup.input, STDIN_FILENO) >= 0 &&
      dup2(setup.output, STDOUT_FILENO) >= 0 && dup2(setup.output, STDERR_FILENO) >= 0 &&
      close_range(STDERR_FILENO + 1, ~0U, 0) == 0 &&
      sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0) {
    execve(setup.arguments.front(), setup.arguments.data(), setup.environment.data());
  }
  setup.error_number = errno;
  _exit(EXIT_FAILURE);
}

// posix_spawn cannot set a parent-death signal, and fork would copy a large caller's page tables.
[[gnu::noinline]] pid_t Spawn(ChildSetup& setup) {
  sigset_t all_signals;
  sigset_t saved_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &saved_signals);
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (pid == 0) RunChild(setup);
  if (pid < 0) setup.error_number = errno;
  pthread_sigmask(SIG_SETMASK, &saved_signals, nullptr);
  return pid;
}

std::vector<std::string> BuildEnvironment(const std::vector<std::string>& additions) {
  std::vector<std::string> environment = additions;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string text = *entry;
    const std::string prefix = text.substr(0, text.find('=') + 1);
    const bool is_replaced = std::ranges::any_of(
        additions, [&](const std::string& addition) { return addition.starts_with(prefix); });
    // etcd reads ETCD_* variables as flags, and the user's are meant for another cluster.
    if (!is_replaced && !text.starts_with("ETCD_")) environment.push_back(text);
  }
  return environment;
}

std::vector<char*> GetPointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// An invalid descriptor means that the pid no longer names `process`. The start time is checked
// after the descriptor is opened, so the pid cannot be reused in between.
absl::StatusOr<FileDescriptor> OpenProcess(const ProcessId& process) {
  FileDescriptor descriptor(static_cast<int>(syscall(SYS_pidfd_open, process.pid, 0)));
  const int error_number = errno;
  if (process.boot_id != ReadBootId() ||
      ReadProcessStartTicks(process.pid) != process.start_ticks) {
    return FileDescriptor();
  }
  if (!descriptor.IsValid() && error_number != ESRCH) {
    return MakeSystemError(fmt::format("open process {}", process.pid), error_number);
  }
  return descriptor;
}

}  // namespace

absl::StatusOr<fs::path> FindProgram(const std::string& name) {
  std::error_code error;
  if (absl::StrContains(name, '/')) return fs::absolute(name, error);
  std::vector<fs::path> directories = {fs::read_symlink("/proc/self/exe", error).parent_path()};
  const char* search_path = std::getenv("PATH");
  const std::vector<std::string> entries =
      absl::StrSplit(search_path != nullptr ? search_path : "", ':', absl::SkipEmpty());
  directories.insert(directories.end(), entries.begin(), entries.end());
  for (const fs::path& directory : directories) {
    const fs::path candidate = directory / name;
    if (fs::is_regular_file(candidate, error) && access(candidate.c_str(), X_OK) == 0) {
      return fs::absolute(candidate, error);
    }
  }
  return absl::FailedPreconditionError(fmt::format("cannot find the program '{}' in {} or on PATH",
                                                   name, directories.front().string()));
}

absl::StatusOr<ProcessId> StartProcess(const ProcessCommand& command) {
  const FileDescriptor input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const FileDescriptor output(
      open(command.log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!output.IsValid()) return MakeSystemError("open " + command.log_file.string());
  std::vector<std::string> arguments = command.arguments;
  std::vector<std::string> environment = BuildEnvironment(command.environment);
  ChildSetup setup{.arguments = GetPointers(arguments),
                   .environment = GetPointers(environment),
                   .input = input.Get(),
                   .output = output.Get(),
                   .is_tied = command.lifetime == ProcessLifetime::kTiedToThread,
                   .parent_pid = getpid()};
  const CoreSet own_cores = CoreSet::GetCurrent();
  if (command.cores) command.cores->ApplyToThread();
  const pid_t pid = Spawn(setup);
  if (command.cores) own_cores.ApplyToThread();
  if (setup.error_number != 0) {
    if (pid > 0) waitpid(pid, nullptr, 0);
    return MakeSystemError("start " + arguments.front(), setup.error_number);
  }
  return ProcessId{pid, ReadProcessStartTicks(pid).value_or(0), ReadBootId()};
}

absl::StatusOr<std::string> ReadProgramOutput(std::vector<std::string> arguments,
                                              Duration timeout) {
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  if (!output.IsValid()) return MakeSystemError("create a file for the output of " + arguments[0]);
  const fs::path path = fmt::format("/proc/self/fd/{}", output.Get());
  const absl::StatusOr<ProcessId> process =
      StartProcess({.arguments = std::move(arguments), .log_file = path});
  if (!process.ok()) return process.status();
  if (const absl::Status status = WaitForProcessExit(*process, timeout); !status.ok()) {
    SignalProcess(*process, SIGKILL).IgnoreError();
    return status;
  }
  std::ifstream file(path);
  return std::string(std::istreambuf_iterator<char>(file), {});
}

bool IsProcessRunning(const ProcessId& process) {
  return process.boot_id == ReadBootId() && !HasProcessEnded(process.pid, process.start_ticks);
}

absl::Status SignalProcess(const ProcessId& process, int signal_number) {
  const absl::StatusOr<FileDescriptor> descriptor = OpenProcess(process);
  if (!descriptor.ok() || !descriptor->IsValid()) return descriptor.status();
  if (syscall(SYS_pidfd_send_signal, descriptor->Get(), signal_number, nullptr, 0) != 0 &&
      errno != ESRCH) {
    return MakeSystemError(fmt::format("signal process {}", process.pid));
  }
  return absl::OkStatus();
}

absl::Status SignalProcessGroup(const ProcessId& process, int signal_number) {
  if (IsProcessRunning(process) && killpg(process.pid, signal_number) != 0 && errno != ESRCH) {
    return MakeSystemError(fmt::format("signal process group {}", process.pid));
  }
  return absl::OkStatus();
}

absl::Status WaitForProcessExit(const ProcessId& process, Duration timeout) {
  const absl::StatusOr<FileDescriptor> descriptor = OpenProcess(process);
  if (!descriptor.ok() || !descriptor->IsValid()) return descriptor.status();
  pollfd exit_event{.fd = descriptor->Get(), .events = POLLIN};
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  if (TEMP_FAILURE_RETRY(poll(&exit_event, 1, static_cast<int>(timeout_ms))) != 1) {
    return absl::DeadlineExceededError(
        fmt::format("process {} did not exit within {} ms", process.pid, timeout_ms));
  }
  siginfo_t exit_status{};
  waitid(P_PIDFD, descriptor->Get(), &exit_status, WEXITED | WNOHANG);
  return absl::OkStatus();
}

std::optional<size_t> EstimateProcessCapacity(const ProcessId& process) {
  std::error_code error;
  const int64_t thread_count =
      std::distance(fs::directory_iterator(fmt::format("/proc/{}/task", process.pid), error), {});
  int64_t pid_limit = 0;
  int64_t used_count = 0;
  std::ifstream limit_file("/proc/sys/kernel/pid_max");
  // The number after the slash counts the machine's threads.
  std::ifstream load_file("/proc/loadavg");
  load_file.ignore(std::numeric_limits<std::streamsize>::max(), '/');
  if (thread_count == 0 || !(limit_file >> pid_limit) || !(load_file >> used_count)) {
    return std::nullopt;
  }
  return std::max<int64_t>(pid_limit - pid_limit / 20 - used_count, 0) / thread_count;
}

}  // namespace cutover
