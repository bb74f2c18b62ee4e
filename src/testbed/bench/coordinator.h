#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <optional>

#include "bench/machine_roster.h"
#include "bench/machine_thread.h"
#include "bench/process_fleet.h"
#include "bench/progress_display.h"
#include "runner/scenario_runner.h"

namespace cutover {

// The first machine's part of a run: it brings every machine up, and connects a ScenarioRunner to
// them. It has the thread of its loop, and the references must outlive it.
class Coordinator {
 public:
  Coordinator(EventLoop& loop, ProgressDisplay& display, const Topology& topology,
              const BenchSettings& settings);

  // `done` receives the runner once every node is up.
  void Start(std::function<void(const absl::StatusOr<ScenarioRunner*>&)> done);

  // Adds what the runner does not know, such as hosts that crashed and machines that were lost.
  void CompleteReport(Report& report) const;

  // Releases the other machines.
  void Finish(const absl::Status& status) { roster_.Finish(status); }

 private:
  absl::Status CreateRunner();
  void HandleRequest(const bench::Request& request, const RpcCallback& respond);
  void OnHostExit(const bench::HostExit& exit);
  void OnMachineLost(uint32_t machine_index, TimePoint time);
  void OnMachineReturned(uint32_t machine_index);
  void RefreshStatus();

  EventLoop& loop_;
  ProgressDisplay& display_;
  const Topology& topology_;
  const BenchSettings& settings_;
  MachineThread machine_;
  MachineRoster roster_;
  std::unique_ptr<EtcdClient> etcd_;
  std::unique_ptr<KeyValueStore> store_;
  std::unique_ptr<ProcessFleet> fleet_;
  std::unique_ptr<ScenarioRunner> runner_;
  std::function<void(const absl::StatusOr<ScenarioRunner*>&)> on_started_;
  // Those that exited before the runner existed.
  std::vector<uint32_t> early_exits_;
  std::vector<std::string> errors_;
  std::vector<std::string> notes_;
  Timer status_timer_;
};

}  // namespace cutover
