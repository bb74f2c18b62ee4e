#include "etcd/shared_attachment.h"

#include <random>
#include <string>
#include <utility>

#include "base/check.h"
#include "etcd/member_streams.h"

namespace cutover {

// The executor keeps the order of results and of changes of the attachment.
class SharedAttachment::ThreadStore final : public KeyValueStore {
 public:
  ThreadStore(SharedAttachment& owner, EtcdClient::Executor executor)
      : owner_(owner), executor_(std::move(executor)) {
    const std::lock_guard lock(owner_.mutex_);
    notifier_.SetAttachment(owner_.attachment_);
    owner_.subscribers_[this] = executor_.Bind<Attachment>(std::weak_ptr(on_attachment_));
  }
  ThreadStore(const ThreadStore&) = delete;
  ThreadStore& operator=(const ThreadStore&) = delete;
  ~ThreadStore() override {
    const std::lock_guard lock(owner_.mutex_);
    owner_.subscribers_.erase(this);
  }

  RequestHandle Commit(Transaction transaction, CommitCallback done) override {
    return Forward<absl::StatusOr<TransactionResult>>(
        std::move(done),
        [transaction = std::move(transaction)](AttachedStore& store, auto report) mutable {
          return store.Commit(std::move(transaction), std::move(report));
        });
  }

  RequestHandle Watch(std::string key, WatchCallback on_change) override {
    return Forward<std::optional<KeyValue>>(
        std::move(on_change), [key = std::move(key)](AttachedStore& store, auto report) {
          return store.Watch(key, std::move(report));
        });
  }

  Attachment GetAttachment() const override { return notifier_.GetAttachment(); }
  RequestHandle WatchAttachment(const std::function<void()>& on_change) override {
    return notifier_.Subscribe(on_change);
  }

 private:
  // Runs `start(store, report)` on the loop, and keeps its request until the handle is dropped.
  template <typename Argument, typename Callback, typename Start>
  RequestHandle Forward(Callback callback, Start start) {
    const auto cancel = [loop = owner_.loop_, &owner = owner_](Callback* address) {
      // Posted before the address can be reused by another request.
      loop->Post([&owner, address] { owner.requests_.erase(address); });
      std::default_delete<Callback>()(address);
    };
    const std::shared_ptr<Callback> handle(
        std::make_unique<Callback>(std::move(callback)).release(), cancel);
    owner_.loop_->Post([&owner = owner_, address = handle.get(), start = std::move(start),
                        report = executor_.Bind<Argument, Callback>(handle)]() mutable {
      CUTOVER_CHECK(owner.attached_store_ != nullptr);
      owner.requests_[address] = start(*owner.attached_store_, std::move(report));
    });
    return handle;
  }

  SharedAttachment& owner_;
  AttachmentNotifier notifier_;
  std::shared_ptr<std::function<void(Attachment)>> on_attachment_ =
      std::make_shared<std::function<void(Attachment)>>(
          [this](const Attachment& attachment) { notifier_.SetAttachment(attachment); });
  StoreExecutor executor_;
};

SharedAttachment::SharedAttachment(std::shared_ptr<CompletionLoop> loop, StoreBackend& backend,
                                   AttachmentOptions options)
    : loop_(std::move(loop)),
      backend_(backend),
      options_(std::move(options)),
      unattached_store_(loop_, backend,
                        [this](std::function<void()> task) { loop_->Post(std::move(task)); }) {}

void SharedAttachment::Start() {
  if (attached_store_ != nullptr) return;
  std::random_device entropy;
  attached_store_ = std::make_unique<AttachedStore>(
      unattached_store_, std::make_unique<MemberStreams>(*loop_, backend_.GetMembers()),
      loop_->GetTimers(), std::uniform_int_distribution<uint64_t>()(entropy), options_);
  subscription_ = attached_store_->WatchAttachment([this] { PublishAttachment(); });
}

std::unique_ptr<KeyValueStore> SharedAttachment::CreateStore(EtcdClient::Executor executor) {
  return std::make_unique<ThreadStore>(*this, std::move(executor));
}

void SharedAttachment::PublishAttachment() {
  const std::lock_guard lock(mutex_);
  attachment_ = attached_store_->GetAttachment();
  for (const auto& [store, report] : subscribers_) report(attachment_);
}

}  // namespace cutover
