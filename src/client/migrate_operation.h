#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>
#include <string>

#include "client/cluster_client.h"
#include "cutover/v1/api.pb.h"

namespace cutover {

struct MigrateOptions {
  // Empty to let the source choose.
  std::string destination;
  bool require_peers = false;
};

struct MigrateResult {
  bool has_moved = false;
  std::string source;
  // The owner and its epoch, from one record; empty and 0 if the directory did not answer.
  std::string host;
  uint64_t epoch = 0;
  // Why the VM did not move.
  std::string reason;
  // Absent if no attempt started, or if the source did not live to report it.
  std::optional<v1::AttemptSummary> attempt;
};

// Moves a VM and waits until the directory has recorded the result. An error means bad input, or
// that the result is unknown.
absl::StatusOr<MigrateResult> MigrateVm(ClusterClient& client, const std::string& name,
                                        const MigrateOptions& options);

}  // namespace cutover
