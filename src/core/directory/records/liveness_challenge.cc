#include "directory/records/liveness_challenge.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "directory/records/schema.h"
#include "directory/recovery/generation.h"

namespace cutover {
namespace {

// The watch answers a challenge. The read moves an idle host away from a silent member, and tells
// it of an outage. Its cost to etcd grows with the fleet (journal/idle-hosts.md).
constexpr Duration kMeanPollInterval = 10s;

std::string GetChallengeKey(const HostRef& host) {
  return fmt::format("{}challenges/{}", kKeyPrefix, host.name);
}

Revision GetRevision(const std::optional<KeyValue>& entry) { return entry ? entry->revision : 0; }

class ChallengeResponder {
 public:
  ChallengeResponder(StoreClient& client, const HostRef& self)
      : client_(client),
        key_(GetChallengeKey(self)),
        guard_(RequireUnfenced(self)),
        watch_(client.GetStore().Watch(
            key_, [this](const std::optional<KeyValue>& entry) { AnswerChallenge(entry); })) {
    SchedulePoll();
  }

 private:
  void SchedulePoll() {
    const Duration jitter(client_.GetRandom().DrawBelow(kMeanPollInterval.count()));
    poll_ = client_.Schedule((kMeanPollInterval / 2) + jitter,
                             [this] { ReadKey(/*bypasses_attachment=*/true); });
  }

  // A challenge needs no confirmation that the store has lost no write, and every host polls. Only
  // a read with that confirmation makes the host notice a generation that its watch has missed.
  void ReadKey(bool bypasses_attachment) {
    const auto finish = [this,
                         bypasses_attachment](const absl::StatusOr<TransactionResult>& result) {
      if (result.ok()) AnswerChallenge(result->GetEntry(0));
      if (result.ok() && bypasses_attachment &&
          DecodeGeneration(result->GetEntry(1)).value_or(Generation()) !=
              client_.GetStore().GetAttachment().generation) {
        return ReadKey(/*bypasses_attachment=*/false);
      }
      SchedulePoll();
    };
    poll_ = client_.Commit({.on_success = {StoreOperation::Get(key_),
                                           StoreOperation::Get(std::string(kGenerationKey))},
                            .bypasses_attachment = bypasses_attachment},
                           kNoTimeout, finish);
  }

  // A late copy of the deletion also shows that this host ran, so it compares no revision. A daemon
  // that waits for its name must not answer for the one that has it.
  void AnswerChallenge(const std::optional<KeyValue>& entry) {
    if (!entry || answer_ != nullptr) return;
    answer_ = client_.Commit({.compares = {guard_}, .on_success = {StoreOperation::Delete(key_)}},
                             kNoTimeout, [this](const absl::StatusOr<TransactionResult>&) {
                               const RequestHandle finished = std::exchange(answer_, nullptr);
                             });
  }

  StoreClient& client_;
  std::string key_;
  Compare guard_;
  RequestHandle watch_;
  RequestHandle poll_;
  RequestHandle answer_;
};

ChallengeState DecodeState(const Challenge& challenge, const TransactionResult& result) {
  using Verdict = ChallengeState::Verdict;
  // A successor's writes say nothing about this incarnation.
  if (IsIncarnationFenced(result.GetEntry(0), challenge.host.incarnation)) {
    return {Verdict::kAlreadyFenced, result.GetEntry(0)};
  }
  // Another value was written after a deletion.
  const std::optional<KeyValue> entry = result.GetEntry(1);
  if (!entry || entry->value != challenge.value ||
      GetRevision(result.GetEntry(2)) != challenge.activity_revision) {
    return {Verdict::kAnswered};
  }
  return {Verdict::kSilent,
          result.GetEntry(0),
          {{StoreOperation::Get(entry->key), entry->revision},
           {StoreOperation::Get(challenge.activity_key), challenge.activity_revision}}};
}

}  // namespace

RequestHandle AnswerChallenges(StoreClient& client, const HostRef& self) {
  return std::make_shared<ChallengeResponder>(client, self);
}

absl::Status CreateFenceRefusal(std::string_view host_name, std::string_view evidence) {
  return absl::FailedPreconditionError(fmt::format(
      "host {} still answers {}: drain it or power it off before fencing it", host_name, evidence));
}

// An unanswered challenge is written again, so that no earlier backup has its revision.
RequestHandle StartChallenge(StoreClient& client, const HostRef& host,
                             const std::string& activity_key, Duration timeout,
                             ResultCallback<Challenge> done) {
  const auto step = std::make_shared<RequestHandle>();
  const auto update = [value = fmt::format("{:016x}", client.GetRandom().DrawBits())](
                          const std::optional<KeyValue>& entry) {
    return StoreClient::KeyUpdate::Put(entry ? entry->value : value);
  };
  const auto write_key = [=, &client, &next = *step,
                          done = std::move(done)](const absl::StatusOr<TransactionResult>& read) {
    if (!read.ok()) return done(read.status());
    next = client.UpdateKey(
        GetChallengeKey(host), {}, update, timeout,
        [=, revision = GetRevision(read->GetEntry(0)),
         generation = read->generation.id](const absl::StatusOr<std::optional<KeyValue>>& entry) {
          if (!entry.ok()) return done(entry.status());
          done(Challenge{host, entry->value_or(KeyValue()).value, activity_key, revision,
                         generation});
        });
  };
  *step = client.Commit({.on_success = {StoreOperation::Get(activity_key)}}, timeout, write_key);
  return step;
}

RequestHandle ReadChallenge(StoreClient& client, const Challenge& challenge, Duration timeout,
                            ResultCallback<ChallengeState> done) {
  return client.Commit(
      {.on_success = {StoreOperation::Get(GetHostKey(challenge.host.name)),
                      StoreOperation::Get(GetChallengeKey(challenge.host)),
                      StoreOperation::Get(challenge.activity_key)},
       .generation = challenge.generation},
      timeout,
      [challenge, done = std::move(done)](const absl::StatusOr<TransactionResult>& result) {
        result.ok() ? done(DecodeState(challenge, *result)) : done(result.status());
      });
}

}  // namespace cutover
