#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "drain/commands/drain_operation.h"
#include "drain/drain_environment.h"

// The calls that report on drains, with StoreClient's rules for threads, handles and callbacks.
// `timeout` is per transaction.
namespace cutover {

// As GetDrainsRequest.
struct DrainSelection {
  uint64_t id = 0;
  bool includes_vms = false;
  bool defers_loss_check = false;
  // For an `id` of 0: selects every drain.
  bool includes_ended = false;
  // See DrainClient::ReportDrain.
  bool marks_losses_as_read = false;
};

SnapshotQuery QueryDrains(const DrainSnapshot& snapshot);
SnapshotQuery QueryHostsWithReports(const std::set<std::string>& names, bool includes_vms = false);

// Reads the hosts, then the drains. Those therefore include each drain that a directive names.
DrainQuery ReadHosts(const std::set<std::string>& names);

// Reads the drains, then the hosts of the drain `id`. For 0, it reads those of the open drains and
// the newest, and those that a cancellation took out of any drain.
DrainQuery ReadDrains(uint64_t id, bool includes_ended = false, bool includes_vms = false);

// GetDrains. It records the result of each completed or cancelled drain that has none,
// so that every later call reports the same losses.
[[nodiscard]] RequestHandle ReadDrainList(const DrainEnvironment& environment,
                                          const DrainSelection& selection, Duration timeout,
                                          ResultCallback<v1::DrainList> done);

// Records the result of each drain that has ended, so that no later loss counts for it. Unless it
// is empty, `host_name` selects the drains of that host. After a failure, the next reader records
// it.
[[nodiscard]] RequestHandle RecordDrainResults(const DrainEnvironment& environment,
                                               const std::string& host_name, Duration timeout,
                                               std::function<void()> done);

// The statuses in a result of ReadDrains, with no check for lost VMs.
absl::StatusOr<v1::DrainList> DeriveDrainList(const DrainSnapshot& snapshot,
                                              const DrainSelection& selection, int64_t now_unix_ms);

}  // namespace cutover
