#include "directory/liveness_challenge.h"

#include <fmt/format.h>

#include <memory>
#include <utility>

#include "directory/schema.h"

namespace cutover {
namespace {

constexpr Duration kPollInterval = 100ms;

std::string GetChallengeKey(const HostRef& host) {
  return fmt::format("{}challenges/{}", kKeyPrefix, host.name);
}

class Challenge {
 public:
  Challenge(StoreClient& client, HostRef host, std::string activity_key, Duration duration,
            Duration timeout, ResultCallback<bool> done)
      : client_(client),
        host_(std::move(host)),
        activity_key_(std::move(activity_key)),
        timeout_(timeout),
        done_(std::move(done)) {
    // A late copy of this write only causes another answer.
    step_ =
        client_.Commit({.on_success = {StoreOperation::Get(activity_key_),
                                       StoreOperation::Put(GetChallengeKey(host_), "")}},
                       timeout_, [this, duration](const absl::StatusOr<TransactionResult>& result) {
                         if (!result.ok()) return Finish(result.status());
                         initial_activity_ = result->GetEntry(0);
                         deadline_ = client_.GetTimers().Now() + duration;
                         ReadKeys();
                       });
  }

 private:
  void ReadKeys() {
    const bool is_last_read = client_.GetTimers().Now() >= deadline_;
    step_ = client_.Commit({.on_success = {StoreOperation::Get(GetHostKey(host_.name)),
                                           StoreOperation::Get(GetChallengeKey(host_)),
                                           StoreOperation::Get(activity_key_)}},
                           timeout_,
                           [this, is_last_read](const absl::StatusOr<TransactionResult>& result) {
                             if (!result.ok()) return Finish(result.status());
                             // A successor's writes say nothing about this incarnation.
                             if (IsIncarnationFenced(result->GetEntry(0), host_.incarnation))
                               return Finish(false);
                             if (!result->GetEntry(1) || result->GetEntry(2) != initial_activity_)
                               return Finish(true);
                             if (is_last_read) return Finish(false);
                             step_ = client_.Schedule(kPollInterval, [this] { ReadKeys(); });
                           });
  }

  void Finish(const absl::StatusOr<bool>& result) { std::exchange(done_, nullptr)(result); }

  StoreClient& client_;
  HostRef host_;
  std::string activity_key_;
  Duration timeout_;
  ResultCallback<bool> done_;
  std::optional<KeyValue> initial_activity_;
  TimePoint deadline_;
  RequestHandle step_;
};

}  // namespace

RequestHandle AnswerChallenges(StoreClient& client, const HostRef& self) {
  return client.GetStore().Watch(
      GetChallengeKey(self),
      [&client, answer = std::make_shared<RequestHandle>()](const std::optional<KeyValue>& entry) {
        if (!entry) return;
        *answer = client.Commit({.compares = {Compare::RevisionEquals(entry->key, entry->revision)},
                                 .on_success = {StoreOperation::Delete(entry->key)}},
                                kNoTimeout, [](const absl::StatusOr<TransactionResult>&) {});
      });
}

RequestHandle ChallengeHost(StoreClient& client, const HostRef& host, std::string activity_key,
                            Duration duration, Duration timeout, ResultCallback<bool> done) {
  return std::make_shared<Challenge>(client, host, std::move(activity_key), duration, timeout,
                                     std::move(done));
}

}  // namespace cutover
