#include "directory/recovery/directory_opener.h"

#include <fmt/format.h>

#include <utility>

#include "directory/recovery/generation.h"
#include "directory/recovery/host_restoration.h"
#include "directory/recovery/name_repair.h"
#include "directory/recovery/recovery.h"

namespace cutover {
namespace {

constexpr const char* kOpenerKey = "/cutover/recovery/opener";
constexpr Duration kRenewalInterval = 200ms;
constexpr Duration kMinPollInterval = 1s;
constexpr int kPollBackoffFactor = 10;
constexpr Duration kMaxPollBackoff = 10s;
constexpr Duration kTakeoverTimeout = 2s;

bool IsEntryAwaited(const KeyValue& entry, const Generation& generation) {
  const absl::StatusOr<HostView> host = DecodeHost(entry);
  return !host.ok() || IsAwaited(*host, generation);
}

}  // namespace

DirectoryOpener::DirectoryOpener(StoreClient& client, Mutation mutation)
    : client_(client),
      mutation_(mutation),
      attachment_watch_(client.GetStore().WatchAttachment([this] { OnAttachmentChange(); })) {
  OnAttachmentChange();
}

void DirectoryOpener::OnAttachmentChange() {
  const Generation generation = client_.GetStore().GetAttachment().generation;
  const GenerationId recovering_id = generation.is_open ? 0 : generation.id;
  if (std::exchange(generation_, recovering_id) == recovering_id) return;
  step_ = nullptr;
  if (generation.is_open) return;
  token_ = fmt::format("{:016x}/{:016x}", generation_, client_.GetRandom().DrawBits());
  key_revision_ = 0;
  awaited_key_.reset();
  min_age_ = generation.is_cold_start ? Duration::zero() : kMinRecoveryDuration;
  step_ = client_.Schedule(Duration::zero(), [this] { ReadKey(); });
}

void DirectoryOpener::Commit(Transaction transaction,
                             void (DirectoryOpener::*on_result)(const TransactionResult&)) {
  transaction.generation = generation_;
  commit_time_ = client_.GetTimers().Now();
  step_ = client_.Commit(std::move(transaction), kNoTimeout,
                         [this, on_result](const absl::StatusOr<TransactionResult>& result) {
                           if (result.ok()) (this->*on_result)(*result);
                         });
}

void DirectoryOpener::ReadKey() {
  Commit({.on_success = {StoreOperation::Get(kOpenerKey)}}, &DirectoryOpener::OnKeyRead);
}

void DirectoryOpener::OnKeyRead(const TransactionResult& result) {
  const KeyValue entry = result.GetEntry(0).value_or(KeyValue());
  const TimePoint now = client_.GetTimers().Now();
  if (std::exchange(key_revision_, entry.revision) != entry.revision) key_change_time_ = now;
  const bool is_held =
      entry.value != token_ && entry.value.starts_with(fmt::format("{:016x}", generation_));
  if (!result.generation.is_open && (!is_held || now - key_change_time_ >= kTakeoverTimeout)) {
    return WriteKey(Compare::RevisionEquals(kOpenerKey, entry.revision));
  }
  const Duration jitter(client_.GetRandom().DrawBelow(kMinPollInterval.count()));
  // Every host polls, while the store is at its busiest.
  const Duration backoff = std::min(kPollBackoffFactor * (now - commit_time_), kMaxPollBackoff);
  step_ = client_.Schedule(kMinPollInterval + jitter + backoff, [this] { ReadKey(); });
}

void DirectoryOpener::WriteKey(Compare condition) {
  Transaction transaction{.compares = {std::move(condition)},
                          .on_success = {StoreOperation::Put(kOpenerKey, token_),
                                         StoreOperation::Get(std::string(kHostRestorationKey))},
                          .on_failure = {StoreOperation::Get(kOpenerKey)}};
  if (awaited_key_) transaction.on_success.push_back(StoreOperation::Get(*awaited_key_));
  Commit(std::move(transaction), &DirectoryOpener::OnKeyWritten);
}

void DirectoryOpener::OnKeyWritten(const TransactionResult& result) {
  if (!result.succeeded) return OnKeyRead(result);
  const std::optional<KeyValue> awaited = awaited_key_ ? result.GetEntry(2) : std::nullopt;
  if (result.generation.is_open || GetAge() < min_age_ ||
      (awaited && IsEntryAwaited(*awaited, result.generation))) {
    return ScheduleRenewal();
  }
  awaited_key_.reset();
  step_ = client_.ReadPrefixThroughLog(
      std::string(kHostKeyPrefix), kNoTimeout,
      [this, generation = result.generation,
       revision = result.GetEntry(1).value_or(KeyValue()).revision](
          const absl::StatusOr<std::vector<KeyValue>>& hosts) {
        hosts.ok() ? OpenIfReported(*hosts, generation, revision) : ScheduleRenewal();
      });
}

void DirectoryOpener::ScheduleRenewal() {
  step_ = client_.Schedule(kRenewalInterval,
                           [this] { WriteKey(Compare::ValueEquals(kOpenerKey, token_)); });
}

void DirectoryOpener::OpenIfReported(const std::vector<KeyValue>& hosts, Generation generation,
                                     Revision restoration_revision) {
  for (const KeyValue& entry : hosts) {
    if (IsEntryAwaited(entry, generation) &&
        !IsMutated(mutation_, Mutation::kLostWhileRecovering)) {
      awaited_key_ = entry.key;
      return ScheduleRenewal();
    }
  }
  generation.is_open = true;
  generation.has_legacy_hosts = IsMutated(mutation_, Mutation::kLostOnlyIfFenced);
  step_ = RepairNames(client_, std::nullopt, kNoTimeout, [this, generation, restoration_revision] {
    WriteOpening(generation, restoration_revision);
  });
}

void DirectoryOpener::WriteOpening(const Generation& generation, Revision restoration_revision) {
  const std::string key(kGenerationKey);
  step_ = client_.Commit({.compares = {Compare::RevisionEquals(key, generation.revision),
                                       Compare::RevisionEquals(std::string(kHostRestorationKey),
                                                               restoration_revision)},
                          .on_success = {StoreOperation::Put(key, EncodeGeneration(generation)),
                                         StoreOperation::Delete(kOpenerKey)},
                          .generation = generation_},
                         kNoTimeout,
                         [this](const absl::StatusOr<TransactionResult>&) { ScheduleRenewal(); });
}

Duration DirectoryOpener::GetAge() const {
  return client_.GetTimers().Now() - client_.GetStore().GetAttachment().start_time;
}

}  // namespace cutover
