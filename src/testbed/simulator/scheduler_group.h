#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <vector>

#include "simulator/scheduler.h"
#include "simulator/task_pool.h"

namespace cutover::simulator {

// A main scheduler, and shards that run in windows of kMinLatency, within which no event can affect
// another scheduler. The main scheduler runs alone before the shards, so its events may touch any
// state. The shards run in parallel if many have events in the window, which is on the hosts'
// ticks.
//
// The order of events depends on `shard_count` but not on `thread_count`. With no shards,
// everything runs on the main scheduler, one event at a time.
class SchedulerGroup {
 public:
  SchedulerGroup(size_t shard_count, size_t thread_count);

  Scheduler& GetMain() { return schedulers_.front(); }
  Scheduler& GetShard(size_t machine_index);
  uint64_t GetEventCount() const;

  // Returns false if virtual time reaches `deadline` first.
  bool RunUntil(absl::FunctionRef<bool()> condition, TimePoint deadline);

 private:
  void RunWindow();
  void RunShardsInParallel();

  std::deque<Scheduler> schedulers_;
  TimePoint window_end_ = kStartTime;
  std::vector<Scheduler*> due_shards_;
  TaskPool pool_;
};

}  // namespace cutover::simulator
