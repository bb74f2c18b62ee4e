#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cutover/v1/api.pb.h"
#include "drain/drain_environment.h"
#include "drain/scheduler/rebalance_planner.h"

namespace cutover {

// Places new VMs and plans relocations, on the directory and on probes of the hosts that it
// chooses. It has DrainClient's rules for threads and callbacks, and never probes
// environment.requester.
class PlacementClient {
 public:
  // A host that has not answered a probe is left out for `silence_lifetime`.
  PlacementClient(DrainEnvironment environment, Duration retry_timeout,
                  Duration silence_lifetime = 10s);

  void PlaceVm(const v1::PlaceVmRequest& request, ResultCallback<v1::PlaceVmReply> done);
  // DrainAgent::RunRelocations carries the plan out.
  void PlanRebalance(ResultCallback<std::shared_ptr<const RebalancePlan>> done);

  // The relocations that make room for all of a draining host's `vms`, on a bounded page of the
  // fleet. Empty if they fit there already, or cannot be made to, in which case the next call takes
  // the next page. In a fleet of several pages the first one begins at the requester, so that
  // blocked hosts do not all make the same room.
  void PlanRoom(std::vector<v1::VmSpec> vms, ResultCallback<std::vector<Relocation>> done);

 private:
  using SnapshotPointer = std::shared_ptr<DrainSnapshot>;
  using SnapshotCallback = ResultCallback<SnapshotPointer>;
  struct Survey;

  // Concurrent calls share a read, and in a large fleet also its result for a short time.
  void ReadHosts(SnapshotCallback done);
  void StartHostRead();
  // Repeats `plan`, which returns the hosts that its result depends on, until they have all
  // answered a probe. Each host that has not is marked in `snapshot` as unreachable.
  void PlanWithLiveHosts(const SnapshotPointer& snapshot,
                         std::function<std::set<std::string>()> plan, std::function<void()> done);
  void AdvanceSurvey(const std::shared_ptr<Survey>& survey);
  void SendProbes(const std::shared_ptr<Survey>& survey);

  DrainEnvironment environment_;
  Duration timeout_;
  Duration silence_lifetime_;
  SnapshotPointer hosts_;
  TimePoint hosts_expiry_time_;
  RequestHandle host_read_;
  // The calls that wait for the next read.
  std::vector<SnapshotCallback> host_waiters_;
  // By host name and incarnation: until when it counts as unreachable without another probe.
  std::map<std::pair<std::string, uint64_t>, TimePoint> silent_hosts_;
  std::optional<std::string> room_page_start_;
  std::map<uint64_t, RequestHandle> calls_;
  uint64_t next_call_id_ = 0;
};

}  // namespace cutover
