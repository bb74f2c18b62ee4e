#pragma once

#include <absl/status/status.h>

#include <filesystem>
#include <string>

#include "cluster/cluster_directory.h"

// What a local host does in a rollout. The hosts share a machine, so each has a file for a boot id.
namespace cutover {

// Makes `cutover cluster patch HOST` the host's maintenance.command.
absl::Status WriteMaintenanceFiles(const ClusterDirectory& directory, const std::string& host_name,
                                   const std::filesystem::path& cutover_program);

// Makes PatchLocalHost run `program`, which is an absolute path.
absl::Status SetMaintenanceProgram(const ClusterDirectory& directory, const std::string& host_name,
                                   const std::filesystem::path& program);

absl::Status WriteNewBootId(const ClusterDirectory& directory, const std::string& host_name);

// Runs the host's program, if it has one, and then reboots the host. Like a unit of systemd, it
// continues if the daemon dies.
absl::Status PatchLocalHost(const std::filesystem::path& cluster_directory,
                            const std::string& host_name);

}  // namespace cutover
