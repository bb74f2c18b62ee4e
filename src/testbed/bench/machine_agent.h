#pragma once

#include <absl/status/status.h>

#include <functional>
#include <memory>
#include <optional>

#include "base/random.h"
#include "bench/machine_thread.h"
#include "bench/progress_display.h"
#include "bench/sockets.h"

namespace cutover {

// The part of a run on each machine but the first. It joins the coordinator and passes its requests
// to the local Machine. If the coordinator stays silent, it kills the local nodes before they can
// be fenced, and joins again. It has the thread of its loop, and the references must outlive it.
class MachineAgent {
 public:
  // `done` runs once, when the run is over or cannot be joined.
  MachineAgent(EventLoop& loop, ProgressDisplay& display, const Topology& topology,
               const BenchSettings& settings, std::function<void(const absl::Status&)> done);

 private:
  struct ClockSample {
    Duration round_trip{};
    // The coordinator's clock minus this machine's.
    Duration offset{};
  };

  void Connect();
  void MeasureClock();
  void Join();
  void HandleRequest(const bench::Request& request, const RpcCallback& respond);
  void SendHeartbeat();
  void OnConnectionClosed(const absl::Status& reason);

  EventLoop& loop_;
  ProgressDisplay& display_;
  const BenchSettings& settings_;
  const std::function<void(const absl::Status&)> done_;
  const uint64_t process_nonce_;
  MachineThread machine_thread_;
  RpcConnection machine_;
  std::unique_ptr<RpcConnection> coordinator_;
  std::optional<ClockSample> best_clock_sample_;
  int clock_sample_count_ = 0;
  Random random_{process_nonce_};
  bool has_joined_ = false;
  bool has_ever_joined_ = false;
  TimePoint join_deadline_;
  // When the newest answered heartbeat was sent. The coordinator has heard this machine since.
  TimePoint lease_start_;
  Timer connect_timer_;
  Timer heartbeat_timer_;
  Timer clock_timer_;
};

}  // namespace cutover
