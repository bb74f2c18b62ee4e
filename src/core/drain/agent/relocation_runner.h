#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "base/random.h"
#include "base/timer.h"
#include "cutover/internal/scheduler.pb.h"
#include "drain/agent/local_vms.h"
#include "drain/agent/relocation.h"

namespace cutover {

// Asks other hosts to run relocations, a few at a time on each link. Destroying it starts no
// further one, and those that have started run to their end. It belongs to the host's thread.
class RelocationRunner {
 public:
  // No relocation starts while `may_start` returns false. `on_end` runs after each one's end, and
  // once if there is none. It may destroy the runner.
  RelocationRunner(TimerQueue& timers, Random& random, LocalVms& vms,
                   const std::vector<Relocation>& relocations, std::function<bool()> may_start,
                   std::function<void()> on_end);

  void OnReply(const records::RelocationReply& reply);

  bool HasEnded(size_t index) const { return tasks_[index].state == State::kEnded; }
  bool HaveAllEnded() const;
  // As in RelocationCallback.
  std::vector<std::string> ListFailureReasons() const;

 private:
  enum class State : uint8_t { kWaiting, kRunning, kEnded };

  struct Task {
    Relocation relocation;
    uint64_t id = 0;
    State state = State::kWaiting;
    TimePoint request_time;
    TimePoint reply_time;
    std::string failure_reason;
  };

  void Advance();
  void FailSilentSources(TimePoint now);
  void RepeatRequests(TimePoint now);
  void StartTasks(TimePoint now);
  void SendRequest(Task& task, TimePoint now);

  TimerQueue& timers_;
  LocalVms& vms_;
  std::function<bool()> may_start_;
  std::function<void()> on_end_;
  std::vector<Task> tasks_;
  // Indexes into `tasks_`: by id, and of the running ones in the order of their last requests.
  absl::flat_hash_map<uint64_t, size_t> indexes_by_id_;
  std::deque<size_t> request_queue_;
  // How many more requests the present pass may send.
  int request_budget_ = 0;
  bool has_new_end_ = false;
  Timer timer_{timers_, [this] { Advance(); }};
};

}  // namespace cutover
