#pragma once

#include <cstddef>
#include <functional>
#include <string>
#include <vector>

#include "directory/records/schema.h"
#include "directory/store/store_client.h"

namespace cutover {

inline constexpr size_t kSuccessorCount = 3;

// Makes the hosts that precede `name` in the ring read its record. `done` runs also after an error.
[[nodiscard]] RequestHandle SignalPredecessors(StoreClient& client, const std::string& name,
                                               Duration timeout, std::function<void()> done);

// Keeps a copy of the records of the hosts that follow this one in the order of their ids. Those
// are hashes, so the hosts of one rack are known in others. After a restore, the copies name hosts
// that the backup lacks and that cannot speak for themselves.
class HostRing {
 public:
  // `on_change`, unless null, runs after each read of the successors' records.
  HostRing(StoreClient& client, HostRef self, std::function<void()> on_change = nullptr);

  // Adds this host and its known successors to the ring's index, and makes its predecessors read
  // its record. Until then, the copies do not change in a new generation.
  void Join();

  // Also the last few that have left the ring because they are fenced.
  const std::vector<HostView>& GetSuccessors() const { return successors_; }

 private:
  void Commit(Transaction transaction, RequestHandle& step,
              std::function<void(const TransactionResult&)> done);
  void ReadSuccessors();
  void ReadRecords(const std::vector<std::string>& names);
  void OnRecords(const TransactionResult& result);

  StoreClient& client_;
  HostRef self_;
  std::function<void()> on_change_;
  // In which it last joined.
  GenerationId generation_ = 0;
  std::vector<HostView> successors_;
  RequestHandle join_;
  RequestHandle signal_;
  RequestHandle read_;
  RequestHandle watch_;
  Timer refresh_timer_;
};

}  // namespace cutover
