#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "drain/commands/drain_client.h"

namespace cutover {

// One call of DrainClient::WaitForDrain. Besides polling, it watches one unfinished host at a time,
// so it sees the end of the drain at once. `done` may destroy it.
class DrainWaiter {
 public:
  using StatusReader = std::function<RequestHandle(DrainClient::Callback<v1::DrainList> on_status)>;

  DrainWaiter(StoreClient& store, StatusReader read_status,
              std::function<void(const v1::DrainStatus&)> on_progress,
              DrainClient::Callback<v1::DrainStatus> done);

 private:
  void Poll();
  void FinishPoll(const absl::StatusOr<v1::DrainList>& list);
  void WatchUnfinishedHost(const v1::DrainStatus& status);

  StoreClient& store_;
  StatusReader read_status_;
  std::function<void(const v1::DrainStatus&)> on_progress_;
  DrainClient::Callback<v1::DrainStatus> done_;
  Timer timer_;
  RequestHandle poll_;
  bool is_poll_due_ = false;
  std::string watched_host_;
  RequestHandle watch_;
};

}  // namespace cutover
