#include "directory/recovery/attached_store.h"

#include <algorithm>
#include <utility>

#include "directory/recovery/generation.h"

namespace cutover {
namespace {

// For each of a try's two waits: for the attachment, and for the confirmation of its result.
constexpr Duration kWaitTimeout = 5s;

}  // namespace

// A request that follows the attachment. Neither method may run a caller's callback.
class AttachedStore::Subscriber {
 public:
  explicit Subscriber(AttachedStore& owner) : owner_(owner), id_(owner.next_subscriber_id_++) {
    owner_.subscribers_.emplace(id_, this);
  }
  Subscriber(const Subscriber&) = delete;
  Subscriber& operator=(const Subscriber&) = delete;
  virtual ~Subscriber() { owner_.subscribers_.erase(id_); }

  virtual void OnAttached() = 0;
  virtual void OnDetached() = 0;

 protected:
  AttachedStore& GetOwner() const { return owner_; }

 private:
  AttachedStore& owner_;
  uint64_t id_;
};

class AttachedStore::Call final : public Subscriber, public std::enable_shared_from_this<Call> {
 public:
  Call(AttachedStore& owner, Transaction transaction, CommitCallback done)
      : Subscriber(owner),
        transaction_(std::move(transaction)),
        done_(std::move(done)),
        timer_(owner.timers_,
               [this] { Finish(error_.ok() ? GetOwner().CreateDetachedError() : error_); }) {}

  void Start() {
    if (Transaction{.on_success = transaction_.on_failure}.HasWrite()) {
      return FailSoon(absl::InvalidArgumentError("a transaction has a write in on_failure"));
    }
    if (GetOwner().IsAttached()) return OnAttached();
    // One copy waits, so that the attachment does not release all of them.
    if (transaction_.outstanding_since) return FailSoon(GetOwner().CreateDetachedError());
    timer_.StartAfter(kWaitTimeout);
    if (GetOwner().request_) return;
    // The stream does not say why it is closed, but the error of a read does.
    request_ =
        GetOwner().store_.Commit({.on_success = {StoreOperation::Get(std::string(kGenerationKey))},
                                  .is_retry = transaction_.is_retry},
                                 [this](const absl::StatusOr<TransactionResult>& result) {
                                   if (!result.ok()) Finish(result.status());
                                 });
  }

  void OnAttached() override {
    if (!error_.ok() || !done_) return;
    const GenerationId id = GetOwner().GetGenerationId();
    if (transaction_.generation != 0 && transaction_.generation != id) {
      return FailSoon(CreateGenerationChangeError());
    }
    timer_.Stop();
    if (transaction_.HasWrite()) {
      transaction_.compares.push_back(
          Compare::ValueEquals(std::string(kGenerationIdKey), EncodeGenerationId(id)));
    }
    const StoreOperation get = StoreOperation::Get(std::string(kGenerationKey));
    is_plain_read_ = transaction_.IsPlainRead();
    transaction_.on_success.push_back(get);
    if (!is_plain_read_) transaction_.on_failure.push_back(get);
    min_revision_ = GetOwner().highest_revision_;
    request_ = GetOwner().store_.Commit(
        std::move(transaction_), [this](absl::StatusOr<TransactionResult> result) {
          result.ok() ? OnResult(*std::move(result)) : Finish(result.status());
        });
  }

  void OnDetached() override {
    if (error_.ok() && done_) FailSoon(GetOwner().CreateDetachedError());
  }

 private:
  void OnResult(TransactionResult result) {
    AttachedStore& owner = GetOwner();
    result.generation =
        DecodeGeneration(result.GetEntry(result.results.size() - 1)).value_or(Generation());
    result.results.pop_back();
    const bool is_same_generation = result.generation.id == owner.GetGenerationId();
    if (!is_plain_read_ && (!is_same_generation || result.revision < min_revision_)) {
      return owner.RequestAttachment(/*has_lost_writes=*/is_same_generation);
    }
    if (!is_same_generation) {
      owner.VerifyGeneration();
      return Finish(absl::UnavailableError("an etcd member answered from another generation"));
    }
    owner.highest_revision_ = std::max(owner.highest_revision_, result.revision);
    timer_.StartAfter(kWaitTimeout);
    owner.RunAfterConfirmation(
        [&owner, weak = weak_from_this(), result = std::move(result)]() mutable {
          owner.UpdateGeneration(result.generation);
          if (const std::shared_ptr<Call> call = weak.lock()) call->Finish(std::move(result));
        });
  }

  void FailSoon(absl::Status error) {
    error_ = std::move(error);
    request_ = nullptr;
    timer_.StartAfter(Duration::zero());
  }

  void Finish(absl::StatusOr<TransactionResult> result) {
    timer_.Stop();
    if (done_) std::exchange(done_, nullptr)(std::move(result));
  }

  Transaction transaction_;
  CommitCallback done_;
  bool is_plain_read_ = false;
  // A result from the log with a lower revision proves that the store has lost writes.
  Revision min_revision_ = 0;
  absl::Status error_;
  Timer timer_;
  RequestHandle request_;
};

class AttachedStore::KeySubscription final : public Subscriber {
 public:
  KeySubscription(AttachedStore& owner, std::string key, WatchCallback on_change)
      : Subscriber(owner),
        key_(std::move(key)),
        on_change_(std::make_shared<WatchCallback>(std::move(on_change))) {
    if (owner.IsAttached()) OnAttached();
  }

  void OnAttached() override {
    watch_ = GetOwner().store_.Watch(key_, [this](const std::optional<KeyValue>& entry) {
      GetOwner().RunAfterConfirmation([weak = std::weak_ptr(on_change_), entry] {
        if (const auto on_change = weak.lock()) (*on_change)(entry);
      });
    });
  }

  void OnDetached() override { watch_ = nullptr; }

 private:
  std::string key_;
  std::shared_ptr<WatchCallback> on_change_;
  RequestHandle watch_;
};

AttachedStore::AttachedStore(KeyValueStore& store, std::unique_ptr<ContinuityStream> stream,
                             TimerQueue& timers, uint64_t seed, AttachmentOptions options)
    : store_(store),
      stream_(std::move(stream)),
      timers_(timers),
      options_(std::move(options)),
      confirmation_timer_(timers, [this] { RequestConfirmation(); }),
      unattached_client_(store, timers, seed),
      attached_client_(*this, timers, unattached_client_.GetRandom().DrawBits()) {
  stream_->Start([this](bool is_open) { OnStreamChange(is_open); });
}

AttachedStore::~AttachedStore() = default;

RequestHandle AttachedStore::Commit(Transaction transaction, CommitCallback done) {
  if (transaction.bypasses_attachment)
    return store_.Commit(std::move(transaction), std::move(done));
  const auto call = std::make_shared<Call>(*this, std::move(transaction), std::move(done));
  call->Start();
  return call;
}

RequestHandle AttachedStore::Watch(std::string key, WatchCallback on_change) {
  return std::make_shared<KeySubscription>(*this, std::move(key), std::move(on_change));
}

absl::Status AttachedStore::CreateDetachedError() const {
  if (request_ && !request_->GetRefusal().ok()) return request_->GetRefusal();
  return absl::UnavailableError(
      request_ ? "this host is finding out whether etcd was restored while it had no connection"
               : "no etcd member is answering");
}

void AttachedStore::OnStreamChange(bool is_open) {
  if (is_open) return RequestAttachment(/*has_lost_writes=*/false);
  request_.reset();
  Detach();
}

void AttachedStore::RequestAttachment(bool has_lost_writes) {
  request_.emplace(
      unattached_client_, options_,
      AttachmentRequest::History{GetGenerationId(), highest_revision_, has_lost_writes},
      [this](Generation generation, bool is_founder) { Attach(generation, is_founder); });
  Detach();
}

void AttachedStore::Attach(Generation generation, bool is_founder) {
  request_.reset();
  Attachment attachment = GetAttachment();
  if (generation.id != attachment.generation.id) {
    attachment.generation = generation;
    attachment.start_time = timers_.Now();
    highest_revision_ = 0;
  }
  attachment.is_attached = true;
  // Those that a callback of Publish adds have started by themselves.
  const uint64_t end_id = next_subscriber_id_;
  Publish(attachment);
  for (const auto& [id, subscriber] : subscribers_) {
    if (id < end_id) subscriber->OnAttached();
  }
  generation_watch_ =
      store_.Watch(std::string(kGenerationKey),
                   [this](const std::optional<KeyValue>& entry) { OnGenerationEntry(entry); });
  voucher_.emplace(attached_client_, is_founder);
}

void AttachedStore::Detach() {
  if (!IsAttached()) return;
  ++detachment_count_;
  unconfirmed_actions_.clear();
  confirmation_timer_.Stop();
  generation_watch_ = verification_ = nullptr;
  voucher_.reset();
  for (const auto& [id, subscriber] : subscribers_) subscriber->OnDetached();
  Attachment attachment = GetAttachment();
  attachment.is_attached = false;
  Publish(attachment);
}

void AttachedStore::Publish(const Attachment& attachment) {
  if (options_.on_change) options_.on_change(attachment);
  notifier_.SetAttachment(attachment);
}

// Only a result from the log detaches the store, since the entry is a hint. A repeated entry
// follows a reconnection, after which an idle host would not notice lost writes otherwise.
void AttachedStore::OnGenerationEntry(const std::optional<KeyValue>& entry) {
  const Generation generation = DecodeGeneration(entry).value_or(Generation());
  if (generation.id != GetGenerationId() ||
      generation.revision <= GetAttachment().generation.revision) {
    return VerifyGeneration();
  }
  RunAfterConfirmation([this, generation] { UpdateGeneration(generation); });
}

void AttachedStore::UpdateGeneration(const Generation& generation) {
  Attachment attachment = GetAttachment();
  if (generation.revision <= attachment.generation.revision) return;
  const bool has_new_state = generation.is_open != attachment.generation.is_open;
  attachment.generation = generation;
  has_new_state ? Publish(attachment) : notifier_.SetAttachment(attachment);
}

void AttachedStore::VerifyGeneration() {
  Transaction transaction;
  transaction.RequireLog();
  verification_ =
      attached_client_.Commit(std::move(transaction), kNoTimeout, [](const auto& /*result*/) {});
}

// The timer lets all results of one batch share a confirmation.
void AttachedStore::RunAfterConfirmation(std::function<void()> action) {
  unconfirmed_actions_.push_back(std::move(action));
  confirmation_timer_.StartNoLaterThan(timers_.Now());
}

void AttachedStore::RequestConfirmation() {
  auto run_actions = [this, detachment_count = detachment_count_,
                      actions = std::exchange(unconfirmed_actions_, {})] {
    if (detachment_count != detachment_count_) return;
    for (const std::function<void()>& action : actions) action();
  };
  if (IsMutated(options_.mutation, Mutation::kActWithoutStreamCheck)) return run_actions();
  stream_->Confirm(std::move(run_actions));
}

}  // namespace cutover
