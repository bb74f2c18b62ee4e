#include "drain/usage_publisher.h"

#include <algorithm>
#include <map>
#include <utility>

#include "directory/generation.h"
#include "drain/drain_snapshot.h"
#include "drain/report_overflow.h"

namespace cutover {
namespace {

constexpr Duration kLivenessInterval = 2s;
constexpr Duration kMaxCheckDelay = 1s;
constexpr Duration kGuardRetryInterval = 500ms;
constexpr Duration kMaxHold = 250ms;

}  // namespace

void AddInflows(const std::vector<LocalVm>& vms, records::HostUsage& usage) {
  std::map<std::string, uint64_t> rates;
  for (const LocalVm& vm : vms) {
    if (!vm.source.empty()) rates[vm.source] = std::max(rates[vm.source], vm.page_bytes_per_second);
  }
  for (const auto& [source, rate] : rates) {
    records::HostUsage::Inflow& inflow = *usage.add_inflows();
    inflow.set_source(source);
    inflow.set_bytes_per_second(rate);
  }
}

UsagePublisher::UsagePublisher(DrainEnvironment environment, HostRef self,
                               std::function<Records()> collect, std::function<void()> on_written)
    : environment_(std::move(environment)),
      self_(std::move(self)),
      collect_(std::move(collect)),
      on_written_(std::move(on_written)),
      timer_(environment_.timers, [this] { Write(); }) {}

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
      {.on_success = {StoreOperation::Get(GetUsageKey(self_.name))},
       .priority = Priority::kBackground},
      kNoTimeout, [this](const absl::StatusOr<TransactionResult>& result) {
        const KeyValue expected{GetUsageKey(self_.name), written_usage_, revision_};
        if (result.ok() && result->GetEntry(0) == expected) return;
        written_content_.clear();
        RequestWrite(0s);
      });
}

void UsagePublisher::Write() {
  // The dropped write may still apply. This one's compare then fails, and it is repeated.
  if (request_ != nullptr && next_priority_ < request_priority_) {
    request_ = nullptr;
    written_content_.clear();
  }
  is_write_due_ = request_ != nullptr;
  if (is_write_due_) return;
  request_priority_ = std::exchange(next_priority_, Priority::kBackground);
  const TimePoint now = environment_.timers.Now();
  if (request_priority_ == Priority::kBackground && is_stored_ && !written_content_.empty() &&
      now < budget_.GetNextWriteTime()) {
    const TimePoint heartbeat_time = write_time_ + kLivenessInterval;
    if (now >= heartbeat_time) return WriteHeartbeat(/*is_content_current=*/false);
    return timer_.StartNoLaterThan(std::min(heartbeat_time, budget_.GetNextWriteTime()));
  }
  Records current = collect_();
  current.usage.set_format_version(kRecordFormatVersion);
  current.usage.set_incarnation(self_.incarnation);
  if (ShowsEarlierGeneration(previous_usage_, current.usage.directory_generation()))
    current.usage.set_has_earlier_generation(true);
  previous_usage_ = current.usage;
  current.report.set_format_version(kRecordFormatVersion);
  const std::string overflow = current.shows_liveness ? SplitReport(current.report) : "";

  const std::string usage = current.usage.SerializeAsString();
  std::string content = usage + current.report.SerializeAsString() + overflow;
  for (const records::DrainManifest& manifest : current.manifests)
    content += manifest.SerializeAsString();
  if (content == written_content_) {
    if (!current.shows_liveness && !budget_.IsLow()) return;
    if (now < write_time_ + kLivenessInterval) return ScheduleHeartbeatIfBudgetIsLow();
    const bool has_same_liveness = current.shows_liveness == liveness_report_.has_value();
    if (is_stored_ && has_same_liveness && content.size() > kMaxLivenessReportBytes)
      return WriteHeartbeat(/*is_content_current=*/true);
  }
  written_content_ = std::move(content);
  written_usage_ = usage;
  liveness_report_ = current.shows_liveness ? std::optional(current.report) : std::nullopt;

  current.report.set_write_unix_ms(environment_.get_unix_ms());
  std::vector puts = {
      StoreOperation::Put(GetUsageKey(self_.name), usage),
      StoreOperation::Put(GetReportKey(self_.name), current.report.SerializeAsString())};
  // Readers take the overflow of each report that omits VMs, so an older one must not remain.
  if (std::exchange(has_overflow_, !overflow.empty()) || current.report.omitted_vm_count() > 0)
    puts.push_back(StoreOperation::Put(GetReportOverflowKey(self_.name), overflow));
  for (const records::DrainManifest& manifest : current.manifests) {
    puts.push_back(StoreOperation::Put(GetManifestKey(manifest), manifest.SerializeAsString()));
  }
  Commit(std::move(puts), current.expects_transition ? kMaxHold : Duration::zero(),
         /*is_content_current=*/true);
}

// A small write that changes no record but for the report's time. Its revision also brings etcd's
// compaction of the large ones closer.
void UsagePublisher::WriteHeartbeat(bool is_content_current) {
  if (liveness_report_) liveness_report_->set_write_unix_ms(environment_.get_unix_ms());
  Commit({liveness_report_
              ? StoreOperation::Put(GetReportKey(self_.name), liveness_report_->SerializeAsString())
              : StoreOperation::Put(GetReportOverflowKey(self_.name), "")},
         Duration::zero(), is_content_current);
}

void UsagePublisher::ScheduleHeartbeatIfBudgetIsLow() {
  if (budget_.IsLow()) timer_.StartNoLaterThan(write_time_ + kLivenessInterval);
}

void UsagePublisher::Commit(std::vector<StoreOperation> puts, Duration max_hold,
                            bool is_content_current) {
  write_time_ = environment_.timers.Now();
  const std::string key = GetUsageKey(self_.name);
  const bool writes_usage = puts.front().key == key;
  size_t size_bytes = 0;
  for (const StoreOperation& put : puts) size_bytes += put.value.size();
  request_ = environment_.store.Commit(
      {.compares = {RequireUnfenced(self_), Compare::RevisionEquals(key, revision_)},
       .on_success = std::move(puts),
       .on_failure = {StoreOperation::Get(key)},
       .priority = request_priority_,
       .max_hold = max_hold},
      kNoTimeout, [=, this](const absl::StatusOr<TransactionResult>& result) {
        is_stored_ = result.ok() && result->succeeded;
        if (is_stored_) budget_.RecordWrite(write_time_, size_bytes);
        if (is_stored_ && writes_usage) revision_ = result->revision;
        FinishWrite(result, is_content_current);
      });
}

void UsagePublisher::FinishWrite(const absl::StatusOr<TransactionResult>& result,
                                 bool is_content_current) {
  if (is_stored_) {
    ScheduleHeartbeatIfBudgetIsLow();
  } else if (result.ok()) {
    const KeyValue entry = result->GetEntry(0).value_or(KeyValue());
    // The compare keeps failing while a newer build's record is there. It wrote the report too.
    const auto stored = ParseRecord<records::HostUsage>(entry.key, entry.value);
    const bool is_newer = absl::IsFailedPrecondition(stored.status());
    if (stored.ok() && ShowsEarlierGeneration(*stored, previous_usage_.directory_generation()))
      previous_usage_.set_has_earlier_generation(true);
    const Revision found = is_newer ? revision_ : entry.revision;
    // With the expected revision, the guard failed: the host is fenced and about to exit, or a
    // restored directory does not yet have its record.
    RequestWrite(std::exchange(revision_, found) == found ? kGuardRetryInterval : 0s);
    written_content_.clear();
  } else if (IsGenerationChange(result.status())) {
    written_content_.clear();
    RequestWrite(0s);
  }
  if (is_write_due_ || (!is_content_current && !is_stored_))
    timer_.StartNoLaterThan(environment_.timers.Now());
  request_ = nullptr;
  if (is_stored_ && is_content_current) on_written_();
}

}  // namespace cutover
