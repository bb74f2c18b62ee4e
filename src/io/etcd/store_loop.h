#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/timer.h"
#include "directory/store/key_value_store.h"
#include "etcd/etcd_client.h"

namespace cutover {

// A store and its timers for a thread that has no event loop. Callbacks run within RunUntil. It
// must not outlive `etcd`, and must outlive the handles of its store.
class StoreLoop {
 public:
  explicit StoreLoop(EtcdClient& etcd);

  KeyValueStore& GetStore() { return *store_; }
  TimerQueue& GetTimers() { return timers_; }

  // Tests `is_done` whenever callbacks have run.
  void RunUntil(const std::function<bool()>& is_done);

 private:
  SteadyClock clock_;
  TimerQueue timers_{clock_};
  std::mutex mutex_;
  std::condition_variable task_posted_;
  std::vector<std::function<void()>> tasks_;
  // Last, so that its executor is not called once the queue is gone.
  std::unique_ptr<KeyValueStore> store_;
};

}  // namespace cutover
