#include "migration/precopy.h"

#include <algorithm>

#include "base/check.h"
#include "base/prefetch.h"
#include "migration/convergence.h"

namespace cutover {
namespace {

// An urgent round is divided, so that idle page threads can share it. A smaller batch would take
// less time than waking its threads (journal/blackout.md).
constexpr uint32_t kUrgentRoundBatchCount = 12;
constexpr uint32_t kMinUrgentBatchPages = 64;

}  // namespace

Precopy::Precopy(const Attempt& attempt, Vm& vm, StateSender& state_sender,
                 PrecopyListener& listener, TimePoint rank)
    : attempt_(attempt),
      vm_(vm),
      state_sender_(state_sender),
      listener_(listener),
      page_count_(vm.GetDomain().GetMemory().GetPageCount()),
      pipeline_(*this, attempt.GetContext().pages, attempt.GetContext().counters,
                attempt.GetDestination(), attempt.GetContext().options.compression, page_count_) {
  const MigrationContext& context = attempt.GetContext();
  vm.GetDomain().StartTracking(/*logs_peer_writes=*/!IsOneSided(context.options.cut_mode) &&
                               !IsMutated(context.mutation, Mutation::kNoPeerDirtyLog));
  vm.GetHypervisor().ForgetExports();
  context.scheduler.Add(*this, attempt.GetId(), attempt.GetDestination(), rank);
}

Precopy::~Precopy() {
  while (!metered_batch_bytes_.empty()) EndMeteredBatch(0);
  attempt_.GetContext().scheduler.Remove(*this);
}

void Precopy::StartRound(RoundContent content) {
  content_ = content;
  if (++round_count_ == 2) attempt_.GetContext().scheduler.OnFirstRoundEnded(*this);
  round_page_bytes_ = 0;
  round_start_ = attempt_.GetContext().timers.Now();
  if (pages_in_state_.GetCount() > 0) pages_in_state_ = Bitmap();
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
    if (content == RoundContent::kWritesAndTables && has_sent_tables_)
      ExportPeerWrites(kMaxForwardedBytes, state);
    if (content == RoundContent::kInlinePages) {
      const uint64_t max_bytes = GetMaxInlineBytes(attempt_.GetContext().options);
      ExportGuestPages(max_bytes, state);
      ExportPeerWrites(max_bytes, state);
      round_page_bytes_ = state.memory().size();
    }
    if (content == RoundContent::kMappedPages) ExportMappedPages(state);
    wire_bytes_ += state_sender_.Start(state, vm_.IsPaused());
  }
  cursor_ = 0;
  is_sweep_done_ =
      round_count_ > 1 && (!has_sent_tables_ || content == RoundContent::kInlinePages ||
                           FindNextPage(0) == page_count_);
  is_in_round_ = true;
  is_urgent_ = round_count_ > 1 &&
               (vm_.IsPaused() ||
                GetRemainingBytes() <=
                    attempt_.GetContext().scheduler.GetMaxUrgentBytes(attempt_.GetDestination()));
  urgent_batch_pages_ = std::max<uint32_t>(
      kMinUrgentBatchPages, (GetRemainingBytes() / kPageSize / kUrgentRoundBatchCount) + 1);
  if (!is_sweep_done_) attempt_.GetContext().scheduler.Dispatch();
}

void Precopy::OnStateAcknowledged() {
  // FINAL is not a round.
  if (is_in_round_) log_convergence_.OnExportProgress();
  EndRoundIfAcknowledged();
}

uint64_t Precopy::GetRemainingBytes() const {
  const DirtyLog& log = GetDirtyLog();
  const uint64_t unsent_pages = round_count_ == 1 && !is_sweep_done_ ? page_count_ - cursor_ : 0;
  const uint64_t pages = unsent_pages + pipeline_.GetQueuedPageCount() +
                         log.GetGuestPages().GetCount() + log.GetPeerPages().GetCount();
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
  wire::VmState state;
  vm_.ExportFinal(state);
  sessions_.ExportChanges(vm_.GetSessions(), state);
  vm_.GetDomain().ExportChanges(state);
  ExportGuestPages(UINT64_MAX, state);
  ExportPeerWrites(UINT64_MAX, state);
  return state;
}

bool Precopy::HasPages() const {
  return !HasSentAllPages() && (!attempt_.GetContext().is_suspended || vm_.IsPaused());
}

PageBatch Precopy::TakeBatch(uint32_t max_pages) {
  const MigrationContext& context = attempt_.GetContext();
  if (round_page_bytes_ == 0) {
    round_start_ = context.timers.Now();
    if (round_count_ == 1) listener_.OnFirstBatch();
  }
  PageBatch batch = pipeline_.TakeBatch(max_pages);
  if (HasSentAllPages() && round_count_ == 1) listener_.OnFirstRoundSent();
  round_page_bytes_ += batch.pages.size() * kPageSize;
  ++batches_in_flight_;
  // Later rounds are too short to show a rate.
  if (batch.is_first_copy) {
    metered_batch_bytes_.push_back(batch.GetWireBytes().value_or(batch.pages.size() * kPageSize));
    attempt_.GetContext().page_rates.OnBatchSent(attempt_.GetDestination().id,
                                                 metered_batch_bytes_.back(), context.timers.Now());
  }
  return batch;
}

std::optional<PageBatch> Precopy::SweepBatch(uint32_t max_pages) {
  if (is_sweep_done_) return std::nullopt;
  PageBatch batch{.attempt = attempt_.GetId(),
                  .memory = GetMemory().GetMemory(),
                  .is_first_copy = round_count_ == 1,
                  .is_urgent = is_urgent_};
  if (is_urgent_) max_pages = std::min(max_pages, urgent_batch_pages_);
  batch.pages.reserve(max_pages);
  cursor_ = FindNextPage(cursor_);
  // The transport keeps a first copy of one huge page on one connection. Batches that straddled
  // huge pages would chain them all to it.
  const PageIndex end =
      batch.is_first_copy
          ? std::min(page_count_, (cursor_ / kPagesPerHugePage + 1) * kPagesPerHugePage)
          : page_count_;
  while (cursor_ < end && batch.pages.size() < max_pages) {
    GetDirtyLog().ClearPage(cursor_);
    batch.pages.push_back(cursor_);
    cursor_ = FindNextPage(cursor_ + 1);
  }
  is_sweep_done_ = cursor_ == page_count_;
  // Only this class clears dirty bits, so the page that kept the sweep going is still there.
  CUTOVER_CHECK(!batch.pages.empty());
  mapping_fence_->OnPagesSent(batch.pages);
  batch.protect_pages = vm_.GetHypervisor().PrepareProtection(batch.pages);
  return batch;
}

void Precopy::OnBatchEnded(const absl::StatusOr<uint64_t>& wire_bytes) {
  --batches_in_flight_;
  if (!metered_batch_bytes_.empty()) EndMeteredBatch(wire_bytes.value_or(0));
  if (!wire_bytes.ok()) {
    listener_.OnRoundEnded(wire_bytes.status());
    return;
  }
  wire_bytes_ += *wire_bytes;
  EndRoundIfAcknowledged();
}

// Batches may end out of order, but adjacent ones have about the same size.
void Precopy::EndMeteredBatch(uint64_t wire_bytes) {
  MigrationContext& context = attempt_.GetContext();
  context.page_rates.OnBatchEnded(attempt_.GetDestination().id, metered_batch_bytes_.front(),
                                  wire_bytes, context.timers.Now());
  metered_batch_bytes_.pop_front();
}

PageIndex Precopy::FindNextPage(PageIndex start) const {
  const DirtyLog& log = GetDirtyLog();
  PageIndex page = start;
  if (round_count_ == 1) {
    // The last page is never skipped, so a sweep that has pages left always has a batch left.
    while (attempt_.GetContext().options.sends_hot_pages_last && page + 1 < page_count_ &&
           log.GetGuestPages().Contains(page))
      ++page;
    return page;
  }
  while (page < page_count_) {
    page = content_ == RoundContent::kWritesAndTables
               ? log.GetGuestPages().FindNext(page)
               : log.GetGuestPages().FindNextInUnion(log.GetPeerPages(), page);
    if (page == page_count_ || pages_in_state_.GetCount() == 0 || !pages_in_state_.Contains(page)) {
      break;
    }
    ++page;
  }
  return page;
}

ByteSpan Precopy::ExportExtent(const Extent& extent, wire::VmState& state) {
  std::string& output = *state.mutable_memory();
  AppendRecord(output, extent);
  output.resize(output.size() + extent.length);
  auto* end = reinterpret_cast<uint8_t*>(output.data() + output.size());
  GetMemory().Read(extent.GetAddress(), {end - extent.length, end});
  mapping_fence_->OnPagesSent({&extent.page, 1});
  pipeline_.OnPageSentInState(extent.page);
  return {end - extent.length, end};
}

void Precopy::ExportGuestPages(uint64_t max_bytes, wire::VmState& state) {
  DirtyLog& log = GetDirtyLog();
  state.mutable_memory()->reserve(std::min(GetRemainingBytes(), max_bytes) + (2 * kPageSize));
  const Bitmap& dirty_pages = log.GetGuestPages();
  std::vector<PageIndex> pages;
  for (PageIndex page = dirty_pages.FindNext(0);
       page < page_count_ && pages.size() * (sizeof(Extent) + kPageSize) < max_bytes;
       page = dirty_pages.FindNext(page + 1)) {
    pages.push_back(page);
  }
  const std::function<void()> protect_pages = vm_.GetHypervisor().PrepareProtection(pages);
  if (protect_pages && !state.is_final()) protect_pages();
  const uint8_t* const data = GetMemory().GetMemory()->GetData();
  for (size_t index = 0; index < pages.size(); ++index) {
    // Dirty pages are scattered, so the processor's own prefetcher starts again at each.
    if (data != nullptr && index + 1 < pages.size()) {
      Prefetch(data + (uint64_t{pages[index + 1]} * kPageSize), kPageSize);
    }
    log.ClearPage(pages[index]);
    ExportExtent({pages[index], 0, kPageSize}, state);
  }
}

void Precopy::ExportMappedPages(wire::VmState& state) {
  pages_in_state_ = Bitmap(page_count_);
  mapping_fence_->ExportPages(kMaxForwardedBytes, [&](PageIndex page) {
    GetDirtyLog().ClearPage(page);
    pages_in_state_.Insert(page);
    return ExportExtent({page, 0, kPageSize}, state);
  });
}

void Precopy::ExportPeerWrites(uint64_t max_bytes, wire::VmState& state) {
  DirtyLog& log = GetDirtyLog();
  const Bitmap& pages = log.GetPeerPages();
  const bool has_batches = !state.is_final() && content_ != RoundContent::kInlinePages;
  if (pages.GetCount() > 0 && has_batches) pages_in_state_ = Bitmap(page_count_);
  for (PageIndex page = pages.FindNext(0); page < page_count_ && state.memory().size() < max_bytes;
       page = pages.FindNext(page + 1)) {
    if (log.GetGuestPages().Contains(page)) continue;  // The whole page is about to be sent.
    if (has_batches) pages_in_state_.Insert(page);
    ExportExtent(log.TakePeerExtent(page), state);
  }
}

void Precopy::EndRoundIfAcknowledged() {
  const bool ignores_batches =
      IsMutated(attempt_.GetContext().mutation, Mutation::kPageInFlightTwice);
  if (!is_in_round_ || !HasSentAllPages() || state_sender_.IsBusy() ||
      (batches_in_flight_ > 0 && !ignores_batches)) {
    return;
  }
  is_in_round_ = false;
  round_duration_ = attempt_.GetContext().timers.Now() - round_start_;
  sessions_.OnRoundEnded(vm_.GetSessions(), round_page_bytes_, round_duration_);
  listener_.OnRoundEnded(absl::OkStatus());
}

}  // namespace cutover
