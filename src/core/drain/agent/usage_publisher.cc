#include "drain/agent/usage_publisher.h"

#include <algorithm>
#include <utility>

#include "directory/recovery/generation.h"
#include "drain/drain_snapshot.h"

namespace cutover {
namespace {

constexpr Duration kLivenessInterval = 2s;
constexpr Duration kMaxCheckDelay = 1s;
constexpr Duration kGuardRetryInterval = 500ms;
constexpr Duration kMaxHold = 250ms;
// A fence takes a write of the usage for a response, so one up to this size accompanies each
// report.
constexpr size_t kMaxRepeatedUsageBytes = 1024;

// etcd retains a number of revisions, whatever their size. So a write is followed by one empty
// revision for each kBytesPerRevision of it, which bounds the mean.
constexpr std::string_view kPaddingKey = "/cutover/padding";
constexpr size_t kBytesPerRevision = size_t{32} << 10;
constexpr size_t kMaxPendingPaddingCount = 4 * kMaxTransactionBytes / kBytesPerRevision;

}  // namespace

UsagePublisher::UsagePublisher(DrainEnvironment environment, HostRef self, CollectFunction collect,
                               std::function<void()> on_written)
    : environment_(std::move(environment)),
      self_(std::move(self)),
      collect_(std::move(collect)),
      on_written_(std::move(on_written)),
      timer_(environment_.timers, [this] { Write(); }),
      vm_list_(GetReportKey(self_.name)) {}

void UsagePublisher::RequestWrite(Duration min_interval) {
  if (min_interval == Duration::zero()) next_priority_ = Priority::kNormal;
  timer_.StartNoLaterThan(std::max(environment_.timers.Now(), write_time_ + min_interval));
}

void UsagePublisher::RequestCheck() {
  const Duration delay(environment_.store.GetRandom().DrawBelow(kMaxCheckDelay.count()));
  check_ = environment_.store.Schedule(delay, [this] { Check(); });
}

void UsagePublisher::Check() {
  check_ = environment_.store.Commit(
      {.on_success = {StoreOperation::Get(GetUsageKey(self_.name)),
                      StoreOperation::Get(GetReportKey(self_.name))},
       .priority = Priority::kBackground},
      kNoTimeout, [this](const absl::StatusOr<TransactionResult>& result) {
        const KeyValue expected{GetUsageKey(self_.name), written_usage_, usage_revision_};
        if (result.ok() && result->GetEntry(0) == expected &&
            result->GetEntry(1).value_or(KeyValue()).revision == report_revision_) {
          return;
        }
        ForgetWrittenRecords();
        RequestWrite(0s);
      });
}

void UsagePublisher::Write() {
  // The dropped write may still apply. This one's compare then fails, and it is repeated.
  if (request_ != nullptr && next_priority_ < request_priority_) {
    request_ = nullptr;
    ForgetWrittenRecords();
  }
  is_write_due_ = request_ != nullptr;
  if (is_write_due_) return;
  request_priority_ = std::exchange(next_priority_, Priority::kBackground);
  Records current = collect_(/*is_complete=*/written_content_.empty());
  current.usage.set_format_version(kRecordFormatVersion);
  current.usage.set_incarnation(self_.incarnation);
  if (ShowsEarlierGeneration(previous_usage_, current.usage.directory_generation()))
    current.usage.set_has_earlier_generation(true);
  previous_usage_ = current.usage;
  current.report.set_format_version(kRecordFormatVersion);

  const TimePoint now = environment_.timers.Now();
  std::vector<StoreOperation> writes = vm_list_.ExtractVms(current.report);
  for (const records::DrainManifest& manifest : current.manifests)
    writes.push_back(StoreOperation::Put(GetManifestKey(manifest), manifest.SerializeAsString()));
  const std::string usage = current.usage.SerializeAsString();
  std::string content = usage + current.report.SerializeAsString();
  const bool is_liveness_due = current.shows_liveness && now >= write_time_ + kLivenessInterval;
  if (writes.empty() && content == written_content_ && !is_liveness_due) return;
  written_content_ = std::move(content);
  write_time_ = now;

  const std::string usage_key = GetUsageKey(self_.name);
  is_usage_in_write_ =
      std::exchange(written_usage_, usage) != usage || usage.size() <= kMaxRepeatedUsageBytes;
  if (is_usage_in_write_) writes.push_back(StoreOperation::Put(usage_key, usage));
  current.report.set_write_unix_ms(environment_.get_unix_ms());
  const std::string report_key = GetReportKey(self_.name);
  writes.push_back(StoreOperation::Put(report_key, current.report.SerializeAsString()));
  write_bytes_ = 0;
  for (const StoreOperation& write : writes) write_bytes_ += write.value.size();
  request_ = environment_.store.Commit(
      {.compares = {RequireUnfenced(self_), Compare::RevisionEquals(usage_key, usage_revision_),
                    Compare::RevisionEquals(report_key, report_revision_)},
       .on_success = std::move(writes),
       .on_failure = {StoreOperation::Get(usage_key), StoreOperation::Get(report_key)},
       .priority = request_priority_,
       .max_hold = current.expects_transition ? kMaxHold : Duration::zero()},
      kNoTimeout, [this](const auto& result) { FinishWrite(result); });
}

void UsagePublisher::ForgetWrittenRecords() {
  written_content_.clear();
  written_usage_.clear();
  vm_list_.Reset();
}

void UsagePublisher::WritePadding() {
  if (padding_request_ != nullptr || pending_padding_count_ == 0) return;
  --pending_padding_count_;
  padding_request_ = environment_.store.Commit(
      {.compares = {RequireUnfenced(self_)},
       .on_success = {StoreOperation::Put(std::string(kPaddingKey), "")},
       .priority = Priority::kBackground},
      kNoTimeout, [this](const auto& /*result*/) {
        const RequestHandle finished_request = std::exchange(padding_request_, nullptr);
        WritePadding();
      });
}

void UsagePublisher::FinishWrite(const absl::StatusOr<TransactionResult>& result) {
  const bool is_written = result.ok() && result->succeeded;
  if (is_written) {
    report_revision_ = result->revision;
    if (is_usage_in_write_) usage_revision_ = result->revision;
    pending_padding_count_ = std::min(kMaxPendingPaddingCount,
                                      pending_padding_count_ + (write_bytes_ / kBytesPerRevision));
    WritePadding();
  } else if (result.ok()) {
    const KeyValue entry = result->GetEntry(0).value_or(KeyValue());
    // The compare keeps failing while a newer build's record is there. It wrote the report too.
    const auto stored = ParseRecord<records::HostUsage>(entry.key, entry.value);
    const bool is_newer = absl::IsFailedPrecondition(stored.status());
    if (stored.ok() && ShowsEarlierGeneration(*stored, previous_usage_.directory_generation()))
      previous_usage_.set_has_earlier_generation(true);
    const std::pair expected(usage_revision_, report_revision_);
    if (!is_newer) usage_revision_ = entry.revision;
    report_revision_ = result->GetEntry(1).value_or(KeyValue()).revision;
    // With the expected revisions, the guard failed: the host is fenced and about to exit, or a
    // restored directory does not yet have its record.
    RequestWrite(expected == std::pair(usage_revision_, report_revision_) ? kGuardRetryInterval
                                                                          : 0s);
    ForgetWrittenRecords();
  } else {
    ForgetWrittenRecords();
    if (IsGenerationChange(result.status())) RequestWrite(0s);
  }
  if (is_write_due_) timer_.StartNoLaterThan(environment_.timers.Now());
  request_ = nullptr;
  if (is_written) on_written_();
}

}  // namespace cutover
