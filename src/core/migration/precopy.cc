#include "migration/precopy.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "migration/convergence.h"

namespace cutover {
namespace {

// An urgent round is divided, so that idle page threads can share it. A smaller batch would take
// less time than waking its threads (journal/blackout.md).
constexpr uint32_t kUrgentRoundBatchCount = 12;
constexpr uint32_t kMinUrgentBatchPages = 64;
// A smaller round shows only the latency.
constexpr uint64_t kMinRateSampleBytes = 4 * kPageSize;
// Skipped runs take no bytes, so no window bounds them. More would delay other attempts'
// protection.
constexpr int kMaxRunsInFlight = 2;
// A lossy path and a destination's cap also fill the window without a queue. Above this rate, idle
// cores would gain too little for that to matter.
constexpr double kMinHostLimitedBytesPerSecond = 1.5e9;

}  // namespace

Precopy::Precopy(const Attempt& attempt, Vm& vm, StateSender& state_sender,
                 PrecopyListener& listener, TimePoint rank)
    : attempt_(attempt),
      vm_(vm),
      state_sender_(state_sender),
      listener_(listener),
      page_count_(vm.GetDomain().GetMemory().GetPageCount()),
      pipeline_(*this, attempt.GetContext().pages, attempt.GetContext().counters,
                attempt.GetDestination(), attempt.GetContext().options.compression, page_count_,
                attempt.GetContext().mutation) {
  const MigrationContext& context = attempt.GetContext();
  vm.GetDomain().StartTracking(/*logs_peer_writes=*/!IsOneSided(context.options.cut_mode) &&
                               !IsMutated(context.mutation, Mutation::kNoPeerDirtyLog));
  vm.GetHypervisor().ForgetExports();
  throttle_.OnTrackingStarted();
  context.scheduler.Add(*this, attempt.GetId(), attempt.GetDestination(), rank);
}

Precopy::~Precopy() {
  for (const auto& [first_page, batch] : batches_in_flight_) EndMetering(batch, 0);
  attempt_.GetContext().scheduler.Remove(*this);
}

void Precopy::StartRound(RoundContent content, uint64_t padding_bytes) {
  content_ = content;
  if (++round_count_ == 2) attempt_.GetContext().scheduler.OnFirstRoundEnded(*this);
  round_page_bytes_ = 0;
  round_start_ = attempt_.GetContext().timers.Now();
  wire_bytes_before_round_ = wire_bytes_;
  if (content != RoundContent::kEveryPage) {
    // While the attempt is suspended, no later round would let a slowed stream continue.
    if (!attempt_.GetContext().is_suspended && attempt_.GetContext().directory.IsAvailable())
      log_convergence_.LimitLogs(wire_bytes_);
    log_convergence_.OnExportProgress();
    wire::VmState state;
    vm_.GetDomain().ExportChanges(state);
    vm_.GetHypervisor().ExportEvents(state);
    const bool has_sent_sessions = sessions_.ExportChanges(vm_.GetSessions(), state);
    // Busy send logs may never fit one export.
    const bool are_only_logs_left =
        vm_.GetDomain().GetUnexportedBytes() == vm_.GetEndpoint().GetUnexportedLogBytes();
    has_sent_tables_ = has_sent_tables_ || (has_sent_sessions && are_only_logs_left &&
                                            !vm_.GetEndpoint().HasExportBacklog());
    ExportMemory(state);
    if (padding_bytes > 0) state.set_padding(std::string(padding_bytes, 0));
    wire_bytes_ += state_sender_.Start(state, vm_.IsPaused());
    state_sequence_ = state_sender_.GetLastSequence();
    forwarder_.StartRound();
  }
  sweep_.StartPass(ChoosePass());
  is_in_round_ = true;
  is_urgent_ = round_count_ > 1 &&
               (vm_.IsPaused() ||
                GetRemainingBytes() <=
                    attempt_.GetContext().scheduler.GetMaxUrgentBytes(attempt_.GetDestination()));
  urgent_batch_pages_ = std::max<uint32_t>(
      kMinUrgentBatchPages, (GetRemainingBytes() / kPageSize / kUrgentRoundBatchCount) + 1);
  if (!HasSentAllPages()) attempt_.GetContext().scheduler.Dispatch();
}

void Precopy::ExportMemory(wire::VmState& state) {
  const bool has_writes = has_sent_tables_ && (content_ == RoundContent::kWritesAndTables ||
                                               content_ == RoundContent::kWritesBacklog);
  const MigrationOptions& options = attempt_.GetContext().options;
  if (has_writes && (GetDirtyLog().GetPeerBytes() > kMaxEagerlyForwardedBytes ||
                     options.peer_write_policy == PeerWritePolicy::kStage)) {
    forwarder_.TryActivate();
  }
  if (content_ == RoundContent::kInlinePages) {
    exporter_.ExportGuestPages(GetMaxInlineBytes(options), state);
    if (!forwarder_.IsActive()) exporter_.ExportPeerWrites(GetMaxInlineBytes(options), state);
    round_page_bytes_ = state.memory().size();
  } else if (content_ == RoundContent::kMappedPages) {
    exporter_.ExportMappedPages(kMaxForwardedBytes, state);
  } else if (has_writes && !forwarder_.IsActive()) {
    exporter_.ExportPeerWrites(kMaxForwardedBytes, state);
  }
}

PageSweep::Pass Precopy::ChoosePass() const {
  using Pass = PageSweep::Pass;
  if (content_ == RoundContent::kEveryPage) return Pass::kColdPages;
  if (!has_sent_tables_ || content_ == RoundContent::kInlinePages ||
      content_ == RoundContent::kTables || content_ == RoundContent::kWritesBacklog)
    return Pass::kDone;
  // The forwarder could take a page that the sweep has already chosen as its next.
  return content_ == RoundContent::kWritesAndTables || forwarder_.IsActive()
             ? Pass::kGuestPages
             : Pass::kGuestAndPeerPages;
}

void Precopy::OnStateAcknowledged(const wire::AttemptMessage& acknowledgment) {
  // FINAL is not a round.
  if (is_in_round_) log_convergence_.OnExportProgress();
  forwarder_.OnAnswers(acknowledgment);
  forwarder_.OnPagesAcknowledged(exporter_.ReleaseAcknowledgedPages());
  EndRoundIfAcknowledged();
}

uint64_t Precopy::GetRemainingBytes() const {
  const uint64_t pages = sweep_.EstimateRemainingPageCount() + pipeline_.GetQueuedPageCount();
  return std::min<uint64_t>(pages, page_count_) * kPageSize;
}

bool Precopy::StartMappingRound(bool is_pause_due) {
  if (is_in_round_ || !mapping_fence_->RequestRound(is_pause_due)) return false;
  StartRound(RoundContent::kMappedPages);
  return true;
}

wire::VmState Precopy::ExportFinal() {
  CUTOVER_CHECK(has_sent_tables_);
  log_convergence_.OnFinalExported();
  forwarder_.Stop();
  wire::VmState state;
  vm_.ExportFinal(state);
  sessions_.ExportChanges(vm_.GetSessions(), state);
  vm_.GetDomain().ExportChanges(state);
  exporter_.ExportGuestPages(UINT64_MAX, state);
  exporter_.ExportPeerWrites(UINT64_MAX, state);
  return state;
}

bool Precopy::HasPages() const {
  const auto is_in_flight = [this](const auto& run) {
    return batches_in_flight_.contains(run.first);
  };
  if (std::ranges::count_if(unprotected_run_ends_, is_in_flight) >= kMaxRunsInFlight) return false;
  return !HasSentAllPages() && (!attempt_.GetContext().is_suspended || vm_.IsPaused());
}

PageBatch Precopy::TakeBatch(uint32_t max_pages) {
  const MigrationContext& context = attempt_.GetContext();
  if (round_page_bytes_ == 0) {
    round_start_ = context.timers.Now();
    throttle_.OnRoundStarted(GetRemainingBytes() / kPageSize);
    if (round_count_ == 1) listener_.OnFirstBatch();
  }
  PageBatch batch = pipeline_.TakeBatch(max_pages);
  if (sweep_.GetPass() != PageSweep::Pass::kColdPages &&
      !std::exchange(has_sent_cold_pages_, true)) {
    listener_.OnFirstRoundSent();
  }
  round_page_bytes_ += batch.pages.size() * kPageSize;
  SentBatch sent{batch.pages};
  // Later rounds are too short to show a rate.
  if (batch.is_first_copy) {
    sent.metered_bytes = batch.GetWireBytes().value_or(batch.pages.size() * kPageSize);
    attempt_.GetContext().page_rates.OnBatchSent(attempt_.GetDestination().id, *sent.metered_bytes,
                                                 context.timers.Now());
  }
  if (IsMutated(context.mutation, Mutation::kPageInFlightTwice)) sweep_.OnAcknowledged(sent.pages);
  batches_in_flight_.emplace(batch.pages.front(), std::move(sent));
  return batch;
}

std::optional<PageBatch> Precopy::SweepBatch(uint32_t max_pages) {
  if (sweep_.GetPass() == PageSweep::Pass::kDone) return std::nullopt;
  PageBatch batch{
      .attempt = attempt_.GetId(), .memory = GetMemory().GetMemory(), .is_urgent = is_urgent_};
  if (is_urgent_) max_pages = std::min(max_pages, urgent_batch_pages_);
  if (throttle_.TakeProbeRequest() && sweep_.IsFirstCopy()) {
    batch.pages = sweep_.TakeRedirtiedPages(max_pages);
  }
  if (batch.pages.empty()) {
    batch.is_first_copy = sweep_.IsFirstCopy();
    if (const std::vector<PageIndex> skipped = sweep_.SkipUntouchedPages(); !skipped.empty()) {
      batch.pages = {skipped.front()};
      batch.protect_pages = vm_.GetHypervisor().PrepareProtection(skipped);
      if (batch.protect_pages) unprotected_run_ends_[skipped.front()] = skipped.back() + 1;
    } else {
      batch.pages = sweep_.TakePages(max_pages);
    }
  }
  mapping_fence_->OnPagesSent(batch.pages);
  if (!batch.protect_pages)
    batch.protect_pages = vm_.GetHypervisor().PrepareProtection(batch.pages);
  return batch;
}

bool Precopy::MayNetworkBeTheLimit() const {
  const Duration elapsed = attempt_.GetContext().timers.Now() - round_start_;
  const v1::Bottleneck bottleneck = bottlenecks_.GetOverall();
  return (bottleneck != v1::BOTTLENECK_SOURCE && bottleneck != v1::BOTTLENECK_DESTINATION) ||
         static_cast<double>(wire_bytes_ - wire_bytes_before_round_) <=
             kMinHostLimitedBytesPerSecond * ToSeconds(elapsed);
}

void Precopy::OnBatchEnded(PageIndex first_page, const absl::StatusOr<uint64_t>& wire_bytes) {
  const SentBatch batch = std::move(batches_in_flight_.extract(first_page).mapped());
  EndMetering(batch, wire_bytes.value_or(0));
  if (!wire_bytes.ok()) {
    listener_.OnRoundEnded(wire_bytes.status());
    return;
  }
  wire_bytes_ += *wire_bytes;
  pipeline_.OnBatchEnded(first_page, *wire_bytes);
  sweep_.OnAcknowledged(batch.pages);
  if (const auto run = unprotected_run_ends_.extract(first_page)) {
    sweep_.MarkTouchedPagesDirty(first_page + 1, run.mapped());
  }
  forwarder_.OnPagesAcknowledged(batch.pages);
  throttle_.OnBatchEnded(batch.pages.size(), *wire_bytes, batch.metered_bytes.has_value(),
                         GetRemainingBytes() / kPageSize, sweep_.GetUnsweptPageCount());
  EndRoundIfAcknowledged();
}

void Precopy::EndMetering(const SentBatch& batch, uint64_t wire_bytes) {
  if (!batch.metered_bytes) return;
  MigrationContext& context = attempt_.GetContext();
  context.page_rates.OnBatchEnded(attempt_.GetDestination().id, *batch.metered_bytes, wire_bytes,
                                  context.timers.Now());
}

void Precopy::EndRoundIfAcknowledged() {
  const bool ignores_batches =
      IsMutated(attempt_.GetContext().mutation, Mutation::kPageInFlightTwice);
  if (!is_in_round_ || !HasSentAllPages() || !IsStateAcknowledged() || !forwarder_.HasSentRound() ||
      (!batches_in_flight_.empty() && !ignores_batches)) {
    return;
  }
  is_in_round_ = false;
  round_duration_ = attempt_.GetContext().timers.Now() - round_start_;
  if (const uint64_t size_bytes = wire_bytes_ - wire_bytes_before_round_;
      size_bytes >= kMinRateSampleBytes) {
    peak_rate_ = std::max(peak_rate_, static_cast<double>(size_bytes) /
                                          ToSeconds(std::max<Duration>(round_duration_, 1us)));
  }
  sessions_.OnRoundEnded(vm_.GetSessions(), round_page_bytes_, round_duration_);
  listener_.OnRoundEnded(absl::OkStatus());
}

}  // namespace cutover
