#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cutover/v1/api.pb.h"
#include "cutover/v1/drain.pb.h"
#include "drain/drain_environment.h"

namespace cutover {

// A host as the directory shows it, for `host list`. Its own DrainAgent may be ahead of this.
struct HostMaintenanceStatus {
  std::string name;
  bool is_removed = false;
  uint64_t directive_generation = 0;
  bool is_cordoned = false;
  bool is_draining = false;
  bool is_safe_to_reboot = false;
  uint32_t vm_count = 0;
  uint64_t used_bytes = 0;
};

// The operator's side of cordons and drains, on the directory alone. It does no I/O and belongs to
// one thread. Each change is a command (see RunCommand). Callbacks run later, and never after the
// destructor.
class DrainClient {
 public:
  template <typename Result>
  using Callback = std::function<void(const absl::StatusOr<Result>&)>;

  // A call is retried while the directory is down, and fails with Unavailable after
  // `retry_timeout`.
  static std::unique_ptr<DrainClient> Create(const DrainEnvironment& environment,
                                             Duration retry_timeout);
  virtual ~DrainClient() = default;

  // drain.proto describes these six.
  virtual void PlanDrain(const v1::StartDrainRequest& request, Callback<v1::DrainPlan> done) = 0;
  virtual void StartDrain(const v1::StartDrainRequest& request,
                          Callback<v1::StartDrainResponse> done) = 0;
  virtual void GetDrains(const v1::GetDrainsRequest& request, Callback<v1::DrainList> done) = 0;
  virtual void ListDrains(const v1::ListDrainsRequest& request, Callback<v1::DrainList> done) = 0;
  virtual void GetDrainReport(const v1::GetDrainReportRequest& request,
                              Callback<v1::DrainReport> done) = 0;
  virtual void UpdateDrains(const v1::UpdateDrainsRequest& request,
                            Callback<v1::UpdateDrainsResponse> done) = 0;

  // GetDrains for a command that waits for the drain and fails if it lost a VM. Until one has had
  // that result, a repeated StartDrain joins the drain.
  virtual void ReportDrain(const v1::GetDrainsRequest& request, Callback<v1::DrainList> done) = 0;

  // Polls, through any outage, until the drain is neither running nor paused. `on_progress` may be
  // null. It makes no check for lost VMs.
  virtual void WaitForDrain(uint64_t id, std::function<void(const v1::DrainStatus&)> on_progress,
                            Callback<v1::DrainStatus> done) = 0;

  // NotFound for an unknown host. Uncordoning a host removes it from its drains. It succeeds once
  // the hosts enforce the change; see IsUnconfirmed.
  virtual void SetCordon(const v1::SetCordonRequest& request,
                         Callback<v1::SetCordonReply> done) = 0;
  virtual void RemoveHosts(const v1::RemoveHostsRequest& request,
                           Callback<v1::RemoveHostsReply> done) = 0;

  // See RecordDrainResults. Call it after a host has become drained or fenced, or has left a drain.
  virtual void RecordResults(const std::string& host_name, std::function<void()> done) = 0;

  // Every registered host, in ascending order of name.
  virtual void ListHosts(Callback<std::vector<HostMaintenanceStatus>> done) = 0;
};

v1::SetCordonRequest CreateCordonRequest(const std::vector<std::string>& hosts, bool is_cordoned);

// True unless the drain is running or paused.
bool HasEnded(const v1::DrainStatus& status);

}  // namespace cutover
