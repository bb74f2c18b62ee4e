#include "simulator/scheduler_group.h"

#include <algorithm>

namespace cutover::simulator {

SchedulerGroup::SchedulerGroup(size_t shard_count, size_t thread_count)
    : schedulers_(shard_count + 1), pool_(std::min(shard_count, thread_count)) {
  for (size_t index = 0; index < schedulers_.size(); ++index) {
    schedulers_[index].index_in_group_ = index;
    schedulers_[index].outboxes_.resize(schedulers_.size());
  }
}

Scheduler& SchedulerGroup::GetShard(size_t machine_index) {
  const size_t shard_count = schedulers_.size() - 1;
  return shard_count == 0 ? GetMain() : schedulers_[1 + (machine_index % shard_count)];
}

uint64_t SchedulerGroup::GetEventCount() const {
  uint64_t event_count = 0;
  for (const Scheduler& scheduler : schedulers_) event_count += scheduler.GetEventCount();
  return event_count;
}

bool SchedulerGroup::RunUntil(absl::FunctionRef<bool()> condition, TimePoint deadline) {
  while (!condition()) {
    if (schedulers_.size() == 1) {
      if (!GetMain().RunNextEvent(deadline)) return condition();
    } else {
      if (window_end_ >= deadline) return false;
      RunWindow();
    }
  }
  return true;
}

void SchedulerGroup::RunWindow() {
  window_end_ += kMinLatency;
  GetMain().RunEventsBefore(window_end_);
  due_shards_.clear();
  for (Scheduler& shard : schedulers_) {
    if (shard.GetNextTime() < window_end_) {
      due_shards_.push_back(&shard);
    } else {
      shard.now_ = window_end_;
    }
  }
  if (2 * due_shards_.size() >= schedulers_.size()) {
    RunShardsInParallel();
    return;
  }
  for (Scheduler* shard : due_shards_) shard->RunEventsBefore(window_end_);
}

void SchedulerGroup::RunShardsInParallel() {
  pool_.Run(due_shards_.size(), [this](size_t index) {
    Scheduler& shard = *due_shards_[index];
    shard.is_running_in_parallel_ = true;
    shard.RunEventsBefore(window_end_);
    shard.is_running_in_parallel_ = false;
  });
  pool_.Run(schedulers_.size(), [this](size_t target_index) {
    for (Scheduler* sender : due_shards_) {
      std::vector<Action>& outbox = sender->outboxes_[target_index];
      if (outbox.empty()) continue;
      for (Action& action : outbox) action();
      outbox.clear();
    }
  });
}

}  // namespace cutover::simulator
