#include "directory/recovery/host_restoration.h"

#include <memory>
#include <utility>

#include "directory/recovery/generation.h"

namespace cutover {
namespace {

class HostRestoration {
 public:
  HostRestoration(StoreClient& client, const std::string& host_name, HostRestorationPlan plan,
                  std::function<void()> done)
      : client_(client),
        key_(GetHostKey(host_name)),
        generation_(client.GetGenerationId()),
        plan_(std::move(plan)),
        done_(std::move(done)) {
    Commit({});
  }

 private:
  void Commit(Transaction transaction) {
    transaction.generation = generation_;
    transaction.on_success.push_back(StoreOperation::Get(key_));
    transaction.on_failure.push_back(StoreOperation::Get(key_));
    step_ = client_.Commit(std::move(transaction), kNoTimeout,
                           [this](const absl::StatusOr<TransactionResult>& result) {
                             if (result.ok()) OnResult(*result);
                           });
  }

  void OnResult(const TransactionResult& result) {
    const std::optional<KeyValue> entry = result.GetEntry(result.results.size() - 1);
    std::optional<HostView> stored;
    if (entry) {
      absl::StatusOr<HostView> decoded = DecodeHost(*entry);
      if (!decoded.ok()) return std::exchange(done_, nullptr)();
      stored = *std::move(decoded);
    }
    const std::optional<HostView> planned = plan_(stored);
    if (!planned) return std::exchange(done_, nullptr)();
    const std::string generation_key(kGenerationKey);
    Transaction write{
        .compares = {Compare::RevisionEquals(key_, entry ? entry->revision : 0),
                     Compare::RevisionEquals(generation_key, result.generation.revision)},
        .on_success = {StoreOperation::Put(key_, EncodeHost(*planned)),
                       StoreOperation::Put(std::string(kHostRestorationKey), "")}};
    if (stored && planned->GetRef().incarnation < stored->GetRef().incarnation) {
      // Only a new generation ends the claims, links and pending writes of the higher incarnation.
      write.on_success.push_back(StoreOperation::Delete(generation_key));
      write.on_success.push_back(StoreOperation::Delete(std::string(kGenerationIdKey)));
    } else if (result.generation.is_open) {
      write.on_success.push_back(StoreOperation::Put(
          generation_key, EncodeGeneration({.id = generation_, .is_open = false})));
    }
    Commit(std::move(write));
  }

  StoreClient& client_;
  std::string key_;
  GenerationId generation_;
  HostRestorationPlan plan_;
  std::function<void()> done_;
  RequestHandle step_;
};

}  // namespace

bool HasPendingSuccessor(const HostView& host, const Attachment& attachment, TimePoint now) {
  return host.record.is_name_requested() && !host.is_fenced &&
         host.record.reported_generation() != attachment.generation.id &&
         now < attachment.start_time + kMaxSuccessorDelay + kMinRecoveryDuration;
}

RequestHandle RestoreHostRecord(StoreClient& client, const std::string& host_name,
                                HostRestorationPlan plan, std::function<void()> done) {
  return std::make_shared<HostRestoration>(client, host_name, std::move(plan), std::move(done));
}

}  // namespace cutover
