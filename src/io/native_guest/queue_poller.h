#pragma once

#include <functional>
#include <map>

#include "event_loop/event_loop.h"

namespace cutover {

// While the host loop batches, it reads the guests' queues once a dispatch, and they ring the
// doorbell only for synchronous calls. It costs a system call on each side, and ends the loop's
// sleep (journal/native-guests.md).
class QueuePoller {
 public:
  explicit QueuePoller(EventLoop& loop);

  bool IsPolling() const { return is_polling_; }

  // `poll` runs in each dispatch while IsPolling, and once after that has become false.
  void Add(const void* key, std::function<void()> poll) { callbacks_[key] = std::move(poll); }
  void Remove(const void* key) { callbacks_.erase(key); }

 private:
  void OnDispatch();

  EventLoop& loop_;
  std::map<const void*, std::function<void()>> callbacks_;
  bool is_polling_ = false;
  // Readable while polling, so that it ends the first wait that is not batched.
  FileDescriptor event_;
  FdWatch watch_;
};

}  // namespace cutover
