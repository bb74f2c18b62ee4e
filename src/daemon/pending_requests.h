#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "directory/store/request_handle.h"

namespace cutover {

// Holds the handles of directory requests until they end. Its destructor cancels the rest.
class PendingRequests {
 public:
  // `start(callback)` returns the handle of a request that later calls `callback(result)` once,
  // which calls `done(result)`.
  template <typename Start, typename Done>
  void Run(const Start& start, Done done) {
    const uint64_t id = next_id_++;
    handles_[id] = start([this, id, done = std::move(done)](const auto& result) {
      const auto handle = handles_.extract(id);
      done(result);
    });
  }

 private:
  std::map<uint64_t, RequestHandle> handles_;
  uint64_t next_id_ = 0;
};

}  // namespace cutover
