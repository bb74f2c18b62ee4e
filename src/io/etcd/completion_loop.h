#pragma once

#include <grpcpp/alarm.h>
#include <grpcpp/client_context.h>
#include <grpcpp/completion_queue.h>

#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <vector>

#include "base/timer.h"

namespace cutover {

// A thread that runs gRPC completions, timers and posted tasks. Post and Stop are thread-safe; all
// else belongs to that thread until Stop has returned.
class CompletionLoop {
 public:
  CompletionLoop();
  CompletionLoop(const CompletionLoop&) = delete;
  CompletionLoop& operator=(const CompletionLoop&) = delete;
  ~CompletionLoop() { Stop(); }

  // Does nothing after Stop.
  void Post(std::function<void()> task);

  // Cancels the calls in progress without running their callbacks, and joins the thread.
  void Stop();

  // The tag of one asynchronous operation on `context`, which stays alive until it completes.
  void* CreateTag(std::shared_ptr<grpc::ClientContext> context, std::function<void(bool)> done);

  grpc::CompletionQueue* GetQueue() { return &queue_; }
  TimerQueue& GetTimers() { return timers_; }

 private:
  struct Operation {
    std::shared_ptr<grpc::ClientContext> context;
    std::function<void(bool)> done;
  };

  void Run();
  void WakeLocked();
  // Returns false once Stop has been called.
  bool RunPostedTasks();
  void CancelOperations();

  SteadyClock clock_;
  TimerQueue timers_{clock_};
  grpc::CompletionQueue queue_;
  std::unordered_map<void*, std::unique_ptr<Operation>> operations_;

  std::mutex mutex_;
  grpc::Alarm wake_alarm_;
  std::vector<std::function<void()>> tasks_;
  bool is_wake_pending_ = false;
  bool is_stopped_ = false;

  std::thread thread_;
};

}  // namespace cutover
