#include "cluster/local_maintenance.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <thread>

#include "base/atomic_file.h"
#include "base/check.h"
#include "client/random_id.h"
#include "cluster/local_cluster.h"
#include "daemon/patch_marker.h"
#include "system/system_error.h"

namespace cutover {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kBootIdName = "boot-id";
constexpr std::string_view kProgramName = "maintenance-program";
constexpr Duration kPollInterval = 10ms;

// The program stays in this process group, so that the daemon's timeout ends both.
absl::Status RunProgram(const ClusterDirectory& directory, std::string program,
                        std::string host_name) {
  const std::array<char*, 3> arguments = {program.data(), host_name.data(), nullptr};
  pid_t pid = 0;
  if (const int error =
          posix_spawn(&pid, program.c_str(), nullptr, nullptr, arguments.data(), environ))
    return MakeSystemError("start " + program, error);
  int status = 0;
  while (waitpid(pid, &status, WNOHANG) == 0) {
    if (std::error_code error;
        directory.IsMarkedStopped() || !fs::exists(directory.GetRoot(), error))
      kill(getsid(0) == getpid() ? 0 : pid, SIGKILL);
    std::this_thread::sleep_for(kPollInterval);
  }
  if (status == 0) return absl::OkStatus();
  return absl::AbortedError(
      WIFEXITED(status) ? fmt::format("{} exited with {}", program, WEXITSTATUS(status))
                        : fmt::format("{} ended with signal {}", program, WTERMSIG(status)));
}

}  // namespace

absl::Status WriteMaintenanceFiles(const ClusterDirectory& directory, const std::string& host_name,
                                   const fs::path& cutover_program) {
  CUTOVER_RETURN_IF_ERROR(WriteNewBootId(directory, host_name));
  return WriteFileAtomically(
      directory.GetNodeDirectory(host_name) / kMaintenanceFileName,
      FormatMaintenanceTable({.command = {cutover_program, "cluster", "patch", "--cluster",
                                          directory.GetRoot(), host_name},
                              .boot_id_file = std::string(kBootIdName),
                              .marker_file = host_name + ".patching"}));
}

absl::Status SetMaintenanceProgram(const ClusterDirectory& directory, const std::string& host_name,
                                   const fs::path& program) {
  return WriteFileAtomically(directory.GetNodeDirectory(host_name) / kProgramName,
                             program.string());
}

absl::Status WriteNewBootId(const ClusterDirectory& directory, const std::string& host_name) {
  return WriteFileAtomically(directory.GetNodeDirectory(host_name) / kBootIdName,
                             fmt::format("{:016x}\n", DrawRandomId()));
}

absl::Status PatchLocalHost(const fs::path& cluster_directory, const std::string& host_name) {
  const absl::StatusOr<std::unique_ptr<LocalCluster>> cluster =
      LocalCluster::Open(cluster_directory);
  if (!cluster.ok()) return cluster.status();
  if (std::ranges::count((*cluster)->GetHostNames(), host_name) == 0) {
    return absl::NotFoundError(
        fmt::format("the cluster in {} has no host '{}'", cluster_directory.string(), host_name));
  }
  const ClusterDirectory directory(cluster_directory);
  // A person who runs this has no marker.
  const char* const marker_file = std::getenv("CUTOVER_MARKER_FILE");
  const auto record_event = [&](std::string_view event) {
    return marker_file == nullptr ? absl::OkStatus() : PatchMarker(marker_file).AppendEvent(event);
  };
  CUTOVER_RETURN_IF_ERROR(record_event(PatchMarker::kStarted));
  std::string program;
  std::ifstream file(directory.GetNodeDirectory(host_name) / kProgramName);
  if (std::getline(file, program, '\0'))
    CUTOVER_RETURN_IF_ERROR(RunProgram(directory, program, host_name));
  CUTOVER_RETURN_IF_ERROR(record_event(PatchMarker::kDone));
  return (*cluster)->RebootHost(host_name);
}

}  // namespace cutover
