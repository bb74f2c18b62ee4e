#include "directory/recovery/attachment_request.h"

#include <algorithm>
#include <cmath>
#include <string_view>
#include <utility>

#include "directory/recovery/generation.h"

namespace cutover {
namespace {

// Both prefixes are followed by the name of the host that asks.
constexpr std::string_view kRequestPrefix = "/cutover/attachments/requests/";
constexpr std::string_view kAnswerPrefix = "/cutover/attachments/answers/";
// Each poll writes it.
constexpr const char* kSignalKey = "/cutover/attachments/signal";
// Exists while some request has had no answer from a listener.
constexpr const char* kBroadcastKey = "/cutover/attachments/broadcast";
// Written with each batch of answers.
constexpr const char* kProgressKey = "/cutover/attachments/progress";

constexpr Duration kPollInterval = 250ms;
// While a voucher answers other requests, the interval doubles up to this, so that the polls of a
// large fleet leave the store to the answers. The answer's watch ends the wait.
constexpr Duration kMaxQueuedPollInterval = 8s;
// Even a cold start polls this often, since another host may be starting at the same moment.
constexpr int kColdStartPollCount = 3;
constexpr Duration kMaxFallbackDelay = 300ms;
constexpr double kMaxFleetSize = 4096;
// Between two rounds of one voucher, so that requests share a transaction.
constexpr Duration kRoundInterval = 5ms;
constexpr int64_t kRequestsPerRound = 512;

std::string EncodeAttachment(uint64_t nonce, GenerationId generation) {
  records::AttachmentRecord record;
  record.set_format_version(kRecordFormatVersion);
  record.set_nonce(nonce);
  record.set_generation(generation);
  return record.SerializeAsString();
}

std::string GetAnswerKey(std::string_view host_name) {
  return std::string(kAnswerPrefix).append(host_name);
}

// The density grows exponentially, so that few hosts precede the first one's write in a fleet of
// any size.
Duration DrawFallbackDelay(Random& random) {
  const double uniform = 1 - random.DrawFraction();
  const double share = std::max(0.0, 1 + (std::log(uniform) / std::log(kMaxFleetSize)));
  return std::chrono::duration_cast<Duration>(kMaxFallbackDelay * share);
}

}  // namespace

AttachmentRequest::AttachmentRequest(StoreClient& client, const AttachmentOptions& options,
                                     History history, Callback done)
    : client_(client),
      options_(options),
      history_(history),
      done_(std::move(done)),
      nonce_(client.GetRandom().DrawBits() | 1U),
      answer_watch_(client.GetStore().Watch(
          GetAnswerKey(options.host_name),
          [this](const std::optional<KeyValue>& entry) { AcceptAnswer(entry); })) {
  Poll();
}

const absl::Status& AttachmentRequest::GetRefusal() const {
  return format_error_.ok() ? client_.GetRefusalCause() : format_error_;
}

// Each poll writes the nonce again, since a late write or a namesake may have replaced it.
void AttachmentRequest::Poll() {
  step_ = client_.Commit(
      {.on_success = {StoreOperation::Get(std::string(kGenerationKey)),
                      StoreOperation::Get(std::string(kGenerationIdKey)),
                      StoreOperation::Get(GetAnswerKey(options_.host_name)),
                      StoreOperation::Get(kProgressKey), StoreOperation::Get(kBroadcastKey),
                      StoreOperation::Put(std::string(kRequestPrefix) + options_.host_name,
                                          EncodeAttachment(nonce_, 0)),
                      StoreOperation::Put(kSignalKey, "")}},
      kNoTimeout, [this](const absl::StatusOr<TransactionResult>& result) {
        result.ok() ? OnPollResult(*result) : SchedulePoll();
      });
}

void AttachmentRequest::SchedulePoll() {
  step_ = client_.Schedule(kPollInterval, [this] {
    if (!is_broadcast_pending_) {
      broadcast_ =
          client_.Commit({.compares = {Compare::RevisionEquals(kBroadcastKey, 0),
                                       Compare::RevisionEquals(kProgressKey, progress_revision_)},
                          .on_success = {StoreOperation::Put(kBroadcastKey, "")}},
                         kNoTimeout, [](const auto& /*result*/) {});
    }
    Poll();
  });
}

void AttachmentRequest::OnPollResult(const TransactionResult& result) {
  const absl::StatusOr<Generation> decoded = DecodeGeneration(result.GetEntry(0));
  format_error_ =
      absl::IsFailedPrecondition(decoded.status()) ? decoded.status() : absl::OkStatus();
  if (!format_error_.ok()) return SchedulePoll();
  const Generation stored = decoded.value_or(Generation());
  // A queue of requests is no silence: each new generation would only lengthen it.
  const Revision progress_revision = result.GetEntry(3).value_or(KeyValue()).revision;
  const bool is_queued =
      std::exchange(progress_revision_, progress_revision) != progress_revision && poll_count_ > 0;
  is_broadcast_pending_ = result.GetEntry(4).has_value();
  poll_count_ = stored.id == stored_generation_.id && !is_queued ? poll_count_ + 1 : 1;
  stored_generation_ = stored;
  if (stored.id == nonce_) return std::exchange(done_, nullptr)(stored, /*is_founder=*/true);
  const bool is_last_generation = stored.id == history_.generation;
  history_.has_lost_writes |= is_last_generation && result.revision < history_.revision;
  if (IsMutated(options_.mutation, Mutation::kAttachWithoutVoucher) && stored.id != 0 &&
      !history_.has_lost_writes) {
    return std::exchange(done_, nullptr)(stored, /*is_founder=*/false);
  }
  if (AcceptAnswer(result.GetEntry(2))) return;

  const Revision id_revision = result.GetEntry(1).value_or(KeyValue()).revision;
  const Duration timeout = history_.generation == 0 ? kFirstVoucherTimeout : kVoucherTimeout;
  const bool is_due = stored.id == 0 || (is_last_generation && history_.has_lost_writes) ||
                      (poll_count_ - 1) * kPollInterval >= timeout;
  if (options_.is_cold_start && history_.generation == 0 &&
      (is_due || poll_count_ == kColdStartPollCount)) {
    return CheckColdStart(id_revision, is_due);
  }
  if (is_due) return StartGeneration(id_revision, {.id = nonce_, .is_open = false});
  if (!is_queued) return SchedulePoll();
  queued_interval_ =
      std::clamp<Duration>(2 * queued_interval_, 4 * kPollInterval, kMaxQueuedPollInterval);
  const Duration jitter(client_.GetRandom().DrawBelow(queued_interval_.count()));
  step_ = client_.Schedule((queued_interval_ / 2) + jitter, [this] { Poll(); });
}

bool AttachmentRequest::AcceptAnswer(const std::optional<KeyValue>& entry) {
  if (!entry || poll_count_ == 0) return false;
  const auto answer = ParseRecord<records::AttachmentRecord>(entry->key, entry->value);
  if (!answer.ok() || answer->nonce() != nonce_ || answer->generation() == 0) return false;
  if (history_.has_lost_writes && answer->generation() == history_.generation) return false;
  const Generation generation = answer->generation() == stored_generation_.id
                                    ? stored_generation_
                                    : Generation{.id = answer->generation(), .is_open = false};
  std::exchange(done_, nullptr)(generation, /*is_founder=*/false);
  return true;
}

void AttachmentRequest::CheckColdStart(Revision id_revision, bool is_due) {
  step_ = client_.ReadPrefixThroughLog(
      std::string(kHostKeyPrefix), kNoTimeout,
      [this, id_revision, is_due](const absl::StatusOr<std::vector<KeyValue>>& entries) {
        const absl::StatusOr<std::vector<HostView>> hosts =
            entries.ok() ? DecodeHosts(*entries) : entries.status();
        const bool is_cold_start = hosts.ok() && options_.is_cold_start(*hosts);
        if (!is_cold_start && !is_due) return SchedulePoll();
        StartGeneration(id_revision, {.id = nonce_,
                                      .is_open = is_cold_start && hosts->empty(),
                                      .is_cold_start = is_cold_start});
      });
}

// The next poll shows the outcome, whichever copy of the transaction applied.
void AttachmentRequest::StartGeneration(Revision id_revision, const Generation& generation) {
  const std::string id_key(kGenerationIdKey);
  step_ =
      client_.Commit({.compares = {Compare::RevisionEquals(id_key, id_revision)},
                      .on_success = {StoreOperation::Put(id_key, EncodeGenerationId(generation.id)),
                                     StoreOperation::Put(std::string(kGenerationKey),
                                                         EncodeGeneration(generation))}},
                     kNoTimeout, [this](const auto& /*result*/) { Poll(); });
}

Voucher::Voucher(StoreClient& client, bool is_listener)
    : client_(client),
      fallback_timer_(client.GetTimers(), [this] { ReadRequests(); }),
      token_(std::to_string(client.GetRandom().DrawBits())),
      broadcast_watch_(client.GetStore().Watch(
          kBroadcastKey, [this](const std::optional<KeyValue>& entry) { OnBroadcast(entry); })) {
  if (is_listener) Listen();
}

void Voucher::Listen() {
  if (signal_watch_ != nullptr) return;
  signal_watch_ =
      client_.GetStore().Watch(kSignalKey, [this](const auto& /*entry*/) { ReadRequests(); });
}

void Voucher::OnBroadcast(const std::optional<KeyValue>& entry) {
  if (!entry) return fallback_timer_.Stop();
  fallback_timer_.StartAfter(DrawFallbackDelay(client_.GetRandom()));
}

void Voucher::ReadRequests() {
  has_new_requests_ = std::exchange(is_reading_, true);
  if (has_new_requests_) return;
  const std::string prefix(kRequestPrefix);
  Transaction transaction{
      .on_success = {StoreOperation::GetRange(prefix, GetPrefixEnd(prefix), kRequestsPerRound),
                     StoreOperation::Get(kBroadcastKey), StoreOperation::Get(kProgressKey)}};
  transaction.RequireLog();
  step_ = client_.Commit(std::move(transaction), kNoTimeout,
                         [this](const absl::StatusOr<TransactionResult>& result) {
                           result.ok() ? WriteAnswers(*result) : FinishRound();
                         });
}

// An answer stays true for good, so safety needs no compare. This one lets only one of several
// vouchers write and go on listening, or each request would wake every host that has ever answered.
void Voucher::WriteAnswers(const TransactionResult& requests) {
  Transaction transaction;
  for (const KeyValue& entry : requests.results[0].entries) {
    transaction.on_success.push_back(StoreOperation::Delete(entry.key));
    const auto request = ParseRecord<records::AttachmentRecord>(entry.key, entry.value);
    if (!request.ok()) continue;
    transaction.on_success.push_back(
        StoreOperation::Put(GetAnswerKey(entry.key.substr(kRequestPrefix.size())),
                            EncodeAttachment(request->nonce(), requests.generation.id)));
  }
  const bool has_answers = !transaction.on_success.empty();
  if (has_answers) {
    transaction.compares = {
        Compare::RevisionEquals(kProgressKey, requests.GetEntry(2).value_or(KeyValue()).revision)};
    transaction.on_success.push_back(StoreOperation::Put(kProgressKey, token_));
    transaction.on_failure = {StoreOperation::Get(kProgressKey)};
  }
  if (requests.GetEntry(1)) transaction.on_success.push_back(StoreOperation::Delete(kBroadcastKey));
  if (transaction.on_success.empty()) return FinishRound();
  has_new_requests_ |= requests.results[0].has_more;
  step_ = client_.Commit(std::move(transaction), kNoTimeout,
                         [this, has_answers](const absl::StatusOr<TransactionResult>& result) {
                           if (result.ok() && !result->succeeded &&
                               result->GetEntry(0).value_or(KeyValue()).value != token_) {
                             signal_watch_ = nullptr;
                             has_new_requests_ = false;
                           } else if (has_answers) {
                             Listen();
                           }
                           FinishRound();
                         });
}

void Voucher::FinishRound() {
  step_ = client_.Schedule(kRoundInterval, [this] {
    is_reading_ = false;
    if (has_new_requests_) ReadRequests();
  });
}

}  // namespace cutover
