#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "directory/recovery/attachment_request.h"
#include "directory/store/attachment_notifier.h"
#include "directory/store/continuity_stream.h"
#include "directory/store/store_client.h"

namespace cutover {

// A store whose callers never act across a restore. It adds a compare of the generation to each
// write, and passes on a result or a watched entry only after the continuity stream has answered a
// later request. While it is not attached, both wait. journal/directory-generations.md has the
// argument.
//
// A host process has one. It belongs to the thread of `timers`, and must outlive its handles.
class AttachedStore final : public KeyValueStore {
 public:
  // Starts `stream`. `seed` must differ between processes, since nonces are drawn from it.
  AttachedStore(KeyValueStore& store, std::unique_ptr<ContinuityStream> stream, TimerQueue& timers,
                uint64_t seed, AttachmentOptions options);
  AttachedStore(const AttachedStore&) = delete;
  AttachedStore& operator=(const AttachedStore&) = delete;
  ~AttachedStore() override;

  // InvalidArgument if `on_failure` has a write, which another generation would run.
  RequestHandle Commit(Transaction transaction, CommitCallback done) override;
  RequestHandle Watch(std::string key, WatchCallback on_change) override;
  Attachment GetAttachment() const override { return notifier_.GetAttachment(); }
  RequestHandle WatchAttachment(const std::function<void()>& on_change) override {
    return notifier_.Subscribe(on_change);
  }

 private:
  class Subscriber;
  class Call;
  class KeySubscription;

  bool IsAttached() const { return notifier_.GetAttachment().is_attached; }
  GenerationId GetGenerationId() const { return notifier_.GetAttachment().generation.id; }
  absl::Status CreateDetachedError() const;

  void OnStreamChange(bool is_open);
  void RequestAttachment(bool has_lost_writes);
  void Attach(Generation generation, bool is_founder);
  void Detach();
  void Publish(const Attachment& attachment);
  void OnGenerationEntry(const std::optional<KeyValue>& entry);
  void UpdateGeneration(const Generation& generation);
  void VerifyGeneration();
  // `action` is dropped if the store detaches first.
  void RunAfterConfirmation(std::function<void()> action);
  void RequestConfirmation();

  KeyValueStore& store_;
  std::unique_ptr<ContinuityStream> stream_;
  TimerQueue& timers_;
  AttachmentOptions options_;
  AttachmentNotifier notifier_;
  uint64_t detachment_count_ = 0;
  // The highest in the present generation.
  Revision highest_revision_ = 0;
  // In order of creation.
  std::map<uint64_t, Subscriber*> subscribers_;
  uint64_t next_subscriber_id_ = 0;
  std::vector<std::function<void()>> unconfirmed_actions_;
  Timer confirmation_timer_;

  StoreClient unattached_client_;
  StoreClient attached_client_;
  std::optional<AttachmentRequest> request_;
  std::optional<Voucher> voucher_;
  RequestHandle generation_watch_;
  RequestHandle verification_;
};

}  // namespace cutover
