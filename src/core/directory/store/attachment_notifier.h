#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "directory/store/key_value_store.h"

namespace cutover {

// One thread's Attachment and its subscribers, for an implementation of KeyValueStore.
class AttachmentNotifier {
 public:
  const Attachment& GetAttachment() const { return attachment_; }

  [[nodiscard]] RequestHandle Subscribe(const std::function<void()>& on_change) {
    std::erase_if(subscribers_, [](const auto& subscriber) { return subscriber.expired(); });
    auto callback = std::make_shared<std::function<void()>>(on_change);
    subscribers_.push_back(callback);
    return callback;
  }

  void SetAttachment(const Attachment& attachment) {
    if (attachment == attachment_) return;
    attachment_ = attachment;
    // A copy, because a callback may subscribe.
    for (const auto& subscriber : std::vector(subscribers_)) {
      if (const auto callback = subscriber.lock()) (*callback)();
    }
  }

 private:
  Attachment attachment_{.generation = {.is_open = false}, .is_attached = false};
  std::vector<std::weak_ptr<std::function<void()>>> subscribers_;
};

}  // namespace cutover
