#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "directory/recovery/attached_store.h"
#include "etcd/etcd_store.h"

namespace cutover {

// The one AttachedStore of a process, which runs on the loop's thread and serves the stores of all
// other threads. It must be destroyed after the loop has stopped.
class SharedAttachment {
 public:
  SharedAttachment(std::shared_ptr<CompletionLoop> loop, StoreBackend& backend,
                   AttachmentOptions options);

  // On the loop's thread, before any store's first request. Later calls do nothing.
  void Start();

  // Thread-safe. See EtcdClient::CreateStore.
  std::unique_ptr<KeyValueStore> CreateStore(EtcdClient::Executor executor);

 private:
  class ThreadStore;

  void PublishAttachment();

  std::shared_ptr<CompletionLoop> loop_;
  StoreBackend& backend_;
  AttachmentOptions options_;
  // Its results are posted, since the backend does not allow calls from its callbacks.
  EtcdStore unattached_store_;
  std::unique_ptr<AttachedStore> attached_store_;
  RequestHandle subscription_;
  // By the address of the caller's handle.
  std::map<const void*, RequestHandle> requests_;

  std::mutex mutex_;
  Attachment attachment_ = AttachmentNotifier().GetAttachment();
  std::map<const ThreadStore*, std::function<void(Attachment)>> subscribers_;
};

}  // namespace cutover
