#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "system/core_set.h"

namespace cutover {

enum class ProcessLifetime : uint8_t {
  kDetached,
  // The kernel kills the process when the thread that started it ends, however it ends.
  kTiedToThread,
};

struct ProcessCommand {
  // The first is the path of the program.
  std::vector<std::string> arguments;
  // NAME=VALUE entries added to the caller's environment.
  std::vector<std::string> environment;
  // Standard output and standard error are appended here.
  std::filesystem::path log_file;
  ProcessLifetime lifetime = ProcessLifetime::kTiedToThread;
  // Absent means those of the calling thread.
  std::optional<CoreSet> cores = std::nullopt;
};

// Names one process for all time, so a reused pid is never signalled.
struct ProcessId {
  int pid = 0;
  uint64_t start_ticks = 0;
  std::string boot_id;
};

// Returns `name` as an absolute path if it has a slash. Otherwise searches this executable's
// directory and then PATH.
absl::StatusOr<std::filesystem::path> FindProgram(const std::string& name);

// The process has its own session, default signal handling, and none of the caller's descriptors.
absl::StatusOr<ProcessId> StartProcess(const ProcessCommand& command);

// Runs a program to its end, and returns what it wrote to standard output and standard error.
absl::StatusOr<std::string> ReadProgramOutput(std::vector<std::string> arguments, Duration timeout);

// A stopped process counts as running.
bool IsProcessRunning(const ProcessId& process);

// Does nothing if the process has ended.
absl::Status SignalProcess(const ProcessId& process, int signal_number);
// Also signals its descendants, such as a host's runners. `process` is from StartProcess.
absl::Status SignalProcessGroup(const ProcessId& process, int signal_number);

// Waits until no thread of the process is left, and reaps it if it is the caller's child.
absl::Status WaitForProcessExit(const ProcessId& process, Duration timeout);

// How many more processes with as many threads as `process` fit under kernel.pid_max, leaving a
// twentieth of it to the rest of the machine. Nullopt if /proc does not say.
std::optional<size_t> EstimateProcessCapacity(const ProcessId& process);

}  // namespace cutover
