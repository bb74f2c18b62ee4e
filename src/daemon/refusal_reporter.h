#pragma once

#include <functional>
#include <vector>

#include "directory/store/store_client.h"
#include "rpc/rpc_server.h"

namespace cutover {

// Ends the API calls that wait for a write while the directory refuses writes, as it does at its
// quota. They fail with Unknown, since the write is still retried. It has StoreClient's thread.
class RefusalReporter {
 public:
  explicit RefusalReporter(StoreClient& client);

  template <typename Reply>
  void AddCall(const Responder<Reply>& responder) {
    calls_.emplace_back([responder](const absl::Status& error) {
      if (!error.ok()) responder.Send(error);
      return !error.ok() || responder.IsCancelled();
    });
    ScheduleCheck();
  }

 private:
  void ScheduleCheck();
  void CheckDirectory();

  StoreClient& client_;
  // Each sends its argument if that is an error, and returns true once its call has ended.
  std::vector<std::function<bool(const absl::Status&)>> calls_;
  Timer timer_;
};

}  // namespace cutover
