#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <utility>

#include "etcd/etcd_client.h"

namespace cutover {

// Carries results from the loop's thread to that of one store, until it is destroyed.
class StoreExecutor {
 public:
  explicit StoreExecutor(EtcdClient::Executor executor) { shared_->executor = std::move(executor); }
  StoreExecutor(const StoreExecutor&) = delete;
  StoreExecutor& operator=(const StoreExecutor&) = delete;
  ~StoreExecutor() {
    const std::lock_guard lock(shared_->mutex);
    shared_->executor = nullptr;
  }

  // A callback for the loop's thread that runs `callback` through the executor, if it still exists.
  // The loop never locks `callback`, so the caller's captures are destroyed on the caller's thread.
  template <typename Argument, typename Callback>
  std::function<void(Argument)> Bind(std::weak_ptr<Callback> callback) const {
    return [shared = shared_, callback = std::move(callback)](Argument argument) {
      const std::lock_guard lock(shared->mutex);
      if (!shared->executor || callback.expired()) return;
      shared->executor([callback, argument = std::move(argument)]() mutable {
        if (const auto locked = callback.lock()) (*locked)(std::move(argument));
      });
    };
  }

 private:
  // Outlives the store in the requests that are still on the loop.
  struct SharedExecutor {
    std::mutex mutex;
    EtcdClient::Executor executor;
  };

  std::shared_ptr<SharedExecutor> shared_ = std::make_shared<SharedExecutor>();
};

}  // namespace cutover
