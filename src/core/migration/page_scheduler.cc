#include "migration/page_scheduler.h"

#include <algorithm>
#include <vector>

namespace cutover {
namespace {

// A flow with no progress for this long releases its part of the window.
constexpr Duration kMinStallTime = 100ms;

// Two for each batch that ends, so that a spare window fills without a burst.
constexpr int kSpareBatchesPerDispatch = 2;
// How soon unused bandwidth is noticed if no batch ends.
constexpr Duration kSparePollInterval = 5ms;

// One thread may have to send all of an urgent round.
constexpr uint64_t kMaxUrgentBytes = uint64_t{16} << 20;

}  // namespace

PageScheduler::PageScheduler(TimerQueue& timers, PageTransport& transport, LinkTable& links,
                             const MigrationOptions& options)
    : timers_(timers),
      transport_(transport),
      links_(links),
      max_batch_pages_(std::clamp<uint32_t>(options.max_batch_pages, 1, kMaxBatchPages)),
      sharing_(options.link_sharing),
      dispatch_timer_(timers, [this] { Dispatch(); }) {}

uint64_t PageScheduler::GetMaxUrgentBytes() const {
  return std::min(windows_[kMainWindow].GetBytes() / 2, kMaxUrgentBytes);
}

void PageScheduler::Add(PageSource& source, AttemptId attempt, const HostRef& destination,
                        TimePoint rank) {
  const Flow added{&source, attempt, destination, rank};
  flows_.insert(
      std::ranges::find_if(flows_, [&](const Flow& flow) { return added.Precedes(flow); }), added);
}

void PageScheduler::Remove(const PageSource& source) {
  const auto flow = std::ranges::find(flows_, &source, &Flow::source);
  transport_.CancelSending(flow->attempt);
  if (flow->HasBytesInFlight()) dispatch_timer_.StartAfter(Duration::zero());
  flows_.erase(flow);
}

// A first round loses nothing by waiting, but a later one loses what the rounds have gained.
void PageScheduler::OnFirstRoundEnded(const PageSource& source) {
  if (sharing_ == LinkSharing::kEqual) return;
  std::ranges::find(flows_, &source, &Flow::source)->is_in_first_round = false;
  flows_.sort(std::mem_fn(&Flow::Precedes));
}

void PageScheduler::Dispatch() {
  const TimePoint now = timers_.Now();
  FillMainWindow(now);
  const bool may_use_spare = is_window_full_[kMainWindow] && flows_.size() > 1;
  for (size_t index = kMainWindow + 1; index < kWindowCount; ++index) {
    if (may_use_spare && is_window_full_.at(index - 1) && transport_.HasUnusedBandwidth()) {
      FillSpareWindow(index, now);
    }
    is_window_full_.at(index) = CountBytesInFlight(index, now) >= windows_.at(index).GetBytes();
  }
  if (may_use_spare) {
    dispatch_timer_.StartAt(now + kSparePollInterval);
  } else if (std::ranges::any_of(flows_, [&](const Flow& flow) {
               return flow.HasBytesInFlight() && !IsStalled(flow, now);
             })) {
    dispatch_timer_.StartNoLaterThan(now + kMinStallTime);
  }
}

bool PageScheduler::IsStalled(const Flow& flow, TimePoint now) const {
  return flow.HasBytesInFlight() &&
         now - flow.last_progress >=
             std::max(kMinStallTime, 2 * windows_[kMainWindow].GetSmoothedLatency());
}

uint64_t PageScheduler::CountBytesInFlight(size_t window_index, TimePoint now) const {
  uint64_t size_bytes = 0;
  for (const Flow& flow : flows_) {
    if (!IsStalled(flow, now)) size_bytes += flow.bytes_in_flight.at(window_index);
  }
  return size_bytes;
}

void PageScheduler::FillMainWindow(TimePoint now) {
  const uint64_t window_bytes = windows_[kMainWindow].GetBytes();
  uint64_t bytes_in_flight = CountBytesInFlight(kMainWindow, now);
  uint64_t limit_bytes = window_bytes;
  bool is_older_flow_waiting = false;
  for (Flow& flow : flows_) {
    if (IsStalled(flow, now)) continue;
    // Short rounds of many guests could otherwise take the whole link, and none would converge.
    const bool skips_window =
        flow.source->IsUrgent() && (!is_older_flow_waiting || flow.source->IsGuestPaused());
    const uint64_t& flow_bytes = flow.bytes_in_flight[kMainWindow];
    bytes_in_flight -= flow_bytes;
    while ((skips_window || bytes_in_flight + flow_bytes < limit_bytes) &&
           SendBatch(flow, kMainWindow, now)) {
    }
    bytes_in_flight += flow_bytes;
    // Its next round would queue behind a whole window, and so never get shorter than that.
    if (!flow.is_in_first_round && flow_bytes > 0 && !flow.source->IsUrgent())
      limit_bytes = window_bytes / 2;
    is_older_flow_waiting |= flow.source->HasPages() && sharing_ == LinkSharing::kOldestFirst;
  }
  is_window_full_[kMainWindow] = bytes_in_flight >= window_bytes;
}

// It serves only the destinations that have no batch in an earlier window.
void PageScheduler::FillSpareWindow(size_t window_index, TimePoint now) {
  std::vector<HostId> limiting_destinations;
  for (const Flow& flow : flows_) {
    for (size_t index = 0; index < window_index; ++index) {
      if (flow.bytes_in_flight.at(index) > 0) limiting_destinations.push_back(flow.destination.id);
    }
  }
  const auto can_use_window = [&](const Flow& flow) {
    return flow.source->HasPages() && !IsStalled(flow, now) &&
           std::ranges::count(limiting_destinations, flow.destination.id) == 0;
  };
  for (int count = 0; count < kSpareBatchesPerDispatch &&
                      CountBytesInFlight(window_index, now) < windows_.at(window_index).GetBytes();
       ++count) {
    const auto flow = std::ranges::find_if(flows_, can_use_window);
    if (flow == flows_.end()) return;
    // A cap above the link's real rate is never reached, and only the queue shows the limit.
    Link& link = links_.GetLink(flow->destination);
    link.ProbeQueue(now);
    if (HasNetworkQueue(link.GetQueueEstimator()) || !SendBatch(*flow, window_index, now)) return;
  }
}

bool PageScheduler::SendBatch(Flow& flow, size_t window_index, TimePoint now) {
  const auto max_pages = static_cast<uint32_t>(
      std::min<uint64_t>({windows_.at(window_index).GetBatchBytes() / kPageSize, max_batch_pages_,
                          transport_.GetMaxBatchPages(flow.destination)}));
  std::optional<PageBatch> batch = flow.source->TakeBatch(max_pages);
  if (!batch) return false;
  const uint64_t size_bytes = batch->pages.size() * kPageSize;
  if (!flow.HasBytesInFlight()) flow.last_progress = now;
  flow.bytes_in_flight.at(window_index) += size_bytes;
  const SentBatch sent{size_bytes, now, batch->is_urgent, window_index};
  links_.GetLink(flow.destination).ProbeQueue(now);
  transport_.Send(flow.destination, std::move(*batch),
                  [this, &flow, sent](const auto& result) { OnBatchEnded(flow, sent, result); });
  return true;
}

void PageScheduler::OnBatchEnded(Flow& flow, const SentBatch& batch,
                                 const absl::StatusOr<uint64_t>& result) {
  const TimePoint now = timers_.Now();
  if (!batch.is_urgent && !IsStalled(flow, now)) {
    windows_.at(batch.window_index)
        .Adapt(now, batch.size_bytes, now - batch.time, is_window_full_.at(batch.window_index),
               links_.GetLink(flow.destination).GetQueueEstimator());
  }
  flow.bytes_in_flight.at(batch.window_index) -= batch.size_bytes;
  flow.last_progress = now;
  if (sharing_ == LinkSharing::kEqual) {
    flows_.splice(flows_.end(), flows_, std::ranges::find(flows_, flow.source, &Flow::source));
  }
  flow.source->OnBatchEnded(result);  // May remove the flow.
  Dispatch();
}

}  // namespace cutover
