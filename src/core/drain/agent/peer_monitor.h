#pragma once

#include <functional>
#include <vector>

#include "base/timer.h"
#include "cutover/internal/drain_records.pb.h"
#include "drain/agent/local_vms.h"

namespace cutover {

// Samples which of a host's VMs exchange operations, for the plans that read its report. It belongs
// to the host's thread.
class PeerMonitor {
 public:
  // `on_change` runs when the report should be written again.
  PeerMonitor(TimerQueue& timers, const LocalVms& vms, std::function<void()> on_change);

  // Call it when the host's VMs have changed. A host with fewer than two takes no samples.
  void SetVmCount(size_t vm_count);

  // Adds the peers of the VMs that `report` lists.
  void FillReport(records::HostReport& report) const;

 private:
  struct Edge {
    VmId first{};
    VmId second{};
    uint32_t weight = 0;

    bool operator==(const Edge&) const = default;
  };

  void TakeSample();

  TimerQueue& timers_;
  const LocalVms& vms_;
  std::function<void()> on_change_;
  size_t vm_count_ = 0;
  std::vector<Edge> edges_;
  TimePoint change_time_;
  Timer timer_{timers_, [this] { TakeSample(); }};
};

}  // namespace cutover
