#include "migration/egress_scheduler.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// Each batch costs several wake-ups, and a new rate applies only from the next one.
constexpr Duration kBatchTime = 2ms;
constexpr Duration kMinBatchTime = 500us;
constexpr double kMinBatchBytes = 32 << 10;
constexpr double kBasicBatchBytes = kBasicBatchPages * kPageSize;

// A probe costs two wake-ups, so a host that sends little or is short of cores probes less.
constexpr double kBytesPerProbe = 160 << 10;

// Besides the round trip, the window covers this much time in the page threads.
constexpr Duration kProcessingTime = 6ms;

// A new path's rate is a guess, and its base round trip may include other senders' queue. So its
// window starts at two batches, and grows by a quarter in each round trip that shows no queue
// (journal/page-pacing.md).
constexpr uint64_t kInitialWindowBytes = 64 << 10;
constexpr uint64_t kWindowGrowthDivisor = 4;

// Bounds how many attempts share a host whose own page threads are the limit.
constexpr size_t kMaxActivePaths = 4;
// Paths below this share of the host's rate cannot fill its link, even all together.
constexpr double kSlowPathFraction = 1.0 / kMaxActivePaths;
// A path with no progress for this long beyond its window is not counted among them.
constexpr Duration kStallTime = 100ms;

// A round is short if it takes this long, within these sizes. One thread may have to send it all.
constexpr Duration kUrgentRoundTime = 1ms;
constexpr double kMinUrgentBytes = 64 << 10;
constexpr double kMaxUrgentBytes = 16 << 20;

// How far bursts may run ahead of a rate, and how much a late loop may make up for.
constexpr Duration kMaxBurstTime = 10ms;

// Handoffs hold pages back for at most this share of the time.
constexpr int kHoldDivisor = 12;

constexpr Duration kPathLifetime = 10s;

// What a buffer of 600 KB holds at 200 Gbit/s. A shorter queue explains no loss.
constexpr Duration kMinOverflowDelay = 25us;

// Only for reports: a queue this long shows that TCP has filled the path.
constexpr Duration kFullPathDelay = 2ms;

// Data may follow a run of zero pages. A window then holds at most this many times its size.
constexpr uint64_t kMaxWindowOverrun = 4;

// Many batches, since compressed and raw ones alternate.
constexpr double kCompressionWindowBytes = 64 << 20;

// Long enough to empty the queue that such a window may have left.
constexpr Duration kMaxDebtTime = 250ms;

template <typename SentBatch>
uint64_t GetWindowCharge(const SentBatch& batch) {
  return std::max(batch.estimated_bytes,
                  batch.is_compressed ? 0 : batch.page_bytes / kMaxWindowOverrun);
}

// Bytes beyond the estimate have already left the network. If they lowered the rate, repaying them
// all would idle the path for seconds, in which the rate cannot grow.
double LimitDebt(const TokenBucket& bucket, double error_bytes, TimePoint now) {
  const double room_bytes = bucket.GetRate() * ToSeconds(now + kMaxDebtTime - bucket.GetIdleTime());
  return std::min(error_bytes, std::max(room_bytes, 0.0));
}

}  // namespace

void EgressScheduler::Bottleneck::Advance(TimePoint now, double max_rate, Duration lateness) {
  all_bytes.Advance(now, std::min(controller.GetRate(), max_rate), lateness);
  // Under an operator's cap, later pages repay a burst.
  burst_bytes.Advance(now, controller.GetRate(), Duration::zero());
}

void EgressScheduler::Bottleneck::AddSentBytes(double size_bytes, bool is_burst) {
  all_bytes.AddBytes(size_bytes);
  if (is_burst) burst_bytes.AddBytes(size_bytes);
}

EgressScheduler::EgressScheduler(const ChannelContext& context, PageTransport& transport,
                                 LinkTable& links, const MigrationOptions& options)
    : context_(context),
      transport_(transport),
      links_(links),
      max_batch_pages_(std::clamp<uint32_t>(options.max_batch_pages, 1, kMaxBatchPages)),
      flow_order_(CreateFlowOrder(options.link_sharing)),
      regulator_(CreatePageRegulator(options.page_control)),
      dispatch_timer_(context.timers, [this] { Dispatch(); }) {}

uint64_t EgressScheduler::GetMaxUrgentBytes(const HostRef& destination) {
  return static_cast<uint64_t>(
      std::clamp(GetRate(GetPath(destination)) * ToSeconds(kUrgentRoundTime), kMinUrgentBytes,
                 kMaxUrgentBytes));
}

double EgressScheduler::GetUncappedRate(const HostRef& destination) {
  return std::min(host_.controller.GetRate(), GetPath(destination).controller.GetRate());
}

void EgressScheduler::Add(PageSource& source, AttemptId attempt, const HostRef& destination,
                          TimePoint rank) {
  const TimePoint now = context_.timers.Now();
  std::erase_if(paths_, [&](const auto& entry) {
    const Path& path = entry.second;
    return path.flow_count == 0 && now - path.last_use_time > kPathLifetime &&
           std::ranges::count(probed_paths_, &path) == 0;
  });
  const Flow added{&source, attempt, destination, &GetPath(destination), {.rank = rank}};
  ++added.path->flow_count;
  flows_.insert(
      std::ranges::find_if(flows_, [&](const Flow& flow) { return added.Precedes(flow); }), added);
}

void EgressScheduler::Remove(const PageSource& source) {
  const auto flow = std::ranges::find(flows_, &source, &Flow::source);
  transport_.CancelSending(flow->attempt);
  if (flows_.size() > 1) dispatch_timer_.StartAfter(Duration::zero());
  flow->path->bytes_in_flight -= flow->bytes_in_flight;
  --flow->path->flow_count;
  if (flow->hold_start != kNever) {
    const TimePoint now = context_.timers.Now();
    next_hold_time_ = std::max(next_hold_time_, now - 2 * kStallTime) +
                      kHoldDivisor * (std::min(now, flow->hold_end) - flow->hold_start);
  }
  flows_.erase(flow);
}

void EgressScheduler::OnFirstRoundEnded(const PageSource& source) {
  Flow& flow = *std::ranges::find(flows_, &source, &Flow::source);
  SetPriority(flow, flow_order_->GetAfterFirstRound(flow.priority));
}

void EgressScheduler::SetPriority(Flow& flow, FlowPriority priority) {
  if (std::exchange(flow.priority, priority) == priority) return;
  flows_.sort(std::mem_fn(&Flow::Precedes));
}

void EgressScheduler::Dispatch() {
  const TimePoint now = context_.timers.Now();
  if (now >= next_send_time_) {
    loop_delay_ = std::max(std::min(now - next_send_time_, kMaxBurstTime), loop_delay_ * 7 / 8);
  }
  SkipLateness(now);
  ReportLocalDelays(now);
  for (const Flow& flow : flows_)
    flow.path->bottlenecks.SetCurrent(v1::BOTTLENECK_UNSPECIFIED, now);
  UpdateRates(now);
  absl::InlinedVector<const Path*, kMaxActivePaths> active_paths;
  TimePoint next_send_time = kNever;
  bool is_busy = false;
  // A slow path needs all the time and takes little from the others. A new one counts as slow until
  // its rate has grown, so that a slow destination shows while other hosts still have room.
  absl::InlinedVector<Flow*, 8> ordered_flows;
  for (const bool is_early : {true, false}) {
    for (Flow& flow : flows_) {
      if ((IsSlow(*flow.path) || !flow.priority.is_in_first_round) == is_early)
        ordered_flows.push_back(&flow);
    }
  }
  for (Flow* const next_flow : ordered_flows) {
    Flow& flow = *next_flow;
    is_busy |= flow.bytes_in_flight > 0;
    flow.source->OnBottleneck(v1::BOTTLENECK_UNSPECIFIED, now);
    if (!flow.source->HasPages()) continue;
    is_busy = true;
    Path& path = *flow.path;
    const bool has_turn = active_paths.size() < kMaxActivePaths &&
                          std::ranges::count(active_paths, &path) == 0 &&
                          !MayTakeQueueForBase(path);
    if (!has_turn && !flow.source->IsGuestPaused()) continue;
    const TimePoint send_time = ServeFlow(flow, now);
    const v1::Bottleneck bottleneck = FindBottleneck(flow, send_time);
    flow.source->OnBottleneck(bottleneck, now);
    path.bottlenecks.SetCurrent(bottleneck, now);
    next_send_time = std::min(next_send_time, send_time);
    const bool is_stalled = path.bytes_in_flight > 0 &&
                            now - path.last_progress_time > kStallTime + GetWindowTime(path);
    if (has_turn && flow.source->HasPages() && !is_stalled) active_paths.push_back(&path);
  }
  // A path that waits only for its rate shows that the host's link is not what is full.
  if (!active_paths.empty() && next_send_time == kNever) regulator_->OnWindowFull(host_.controller);
  next_send_time_ = next_send_time;
  if (!is_busy) return;
  if (now >= next_probe_time_) SendProbes(now);
  // A probe that is nearly due waits for the batch, which saves a wake-up.
  due_time_ = std::max(now, std::min(next_send_time, next_probe_time_ + kMinBatchTime));
  dispatch_timer_.StartAt(due_time_);
}

// A late loop was not idle, so its probes and rates stay valid, and the rates go on growing.
void EgressScheduler::SkipLateness(TimePoint now) {
  if (now <= due_time_) return;
  const Duration lateness = std::min(now - due_time_, kStallTime);
  const auto postpone = [now, lateness](TimePoint& time) {
    time = std::min(time + lateness, std::max(time, now));
  };
  postpone(next_probe_time_);
  postpone(host_.last_use_time);
  host_.controller.AddLateness(lateness);
  for (Path* path : probed_paths_) {
    postpone(path->last_use_time);
    path->controller.AddLateness(lateness);
  }
}

// Acknowledgments also lag while this host does not run. So the time since the last Dispatch counts
// as the source's if the loop is later than the pages make up for, or a page thread still holds a
// batch of a full window.
void EgressScheduler::ReportLocalDelays(TimePoint now) {
  const TimePoint start_time = std::exchange(dispatch_time_, now);
  const TimePoint due_time = std::exchange(due_time_, kNever);
  const Duration tolerance = next_send_time_ == kNever ? kBatchTime : kMaxBurstTime;
  const bool is_late = due_time < now && now - due_time > tolerance;
  for (const Flow& flow : flows_) {
    BottleneckTracker& bottlenecks = flow.path->bottlenecks;
    if (bottlenecks.GetCurrent() == v1::BOTTLENECK_UNSPECIFIED || !flow.source->HasPages())
      continue;
    if (!is_late && (bottlenecks.GetCurrent() != v1::BOTTLENECK_DESTINATION ||
                     !transport_.HasUnsentBatch(flow.destination))) {
      continue;
    }
    flow.source->OnBottleneck(v1::BOTTLENECK_SOURCE, start_time);
    bottlenecks.SetCurrent(v1::BOTTLENECK_SOURCE, start_time);
    bottlenecks.SetCurrent(v1::BOTTLENECK_UNSPECIFIED, now);
  }
}

v1::Bottleneck EgressScheduler::GetRecentBottleneck(AttemptId attempt) const {
  const auto flow = std::ranges::find(flows_, attempt, &Flow::attempt);
  return flow != flows_.end() && flow->has_sent_batch ? flow->path->bottlenecks.GetRecent()
                                                      : v1::BOTTLENECK_UNSPECIFIED;
}

bool EgressScheduler::ClearLinkForHandoff(const PageSource& source) {
  const TimePoint now = context_.timers.Now();
  Flow& flow = *std::ranges::find(flows_, &source, &Flow::source);
  if (flow.hold_start == kNever) {
    const bool is_capped = GetHostRate() < host_.controller.GetRate();
    if (is_capped || now < next_hold_time_) return true;
    flow.hold_start = now;
    // One half is for the pages in flight, and the other for the handoff.
    flow.hold_end = now + 2 * GetWindowTime(*flow.path);
  }
  return now - flow.hold_start >= flow.hold_end - now ||
         std::ranges::all_of(flows_, [](const Flow& other) { return other.bytes_in_flight == 0; });
}

TimePoint EgressScheduler::GetHoldEnd() const {
  return std::ranges::max_element(flows_, {}, &Flow::hold_end)->hold_end;
}

TimePoint EgressScheduler::GetStateSendTime(const HostRef& destination) {
  Path& path = GetPath(destination);
  AdvanceBuckets(path, context_.timers.Now());
  return GetBurstTime(path);
}

TimePoint EgressScheduler::GetStateSendTime(const HostRef& destination, Duration burst_time) {
  return GetStateSendTime(destination) + kMaxBurstTime - burst_time;
}

void EgressScheduler::OnStateDelayed(const HostRef& destination) {
  const TimePoint now = context_.timers.Now();
  host_.last_use_time = GetPath(destination).last_use_time = now;
  UpdateRates(now);
  if (now >= next_probe_time_) SendProbes(now);
}

void EgressScheduler::OnStateSent(const HostRef& destination, uint64_t size_bytes) {
  Path& path = GetPath(destination);
  const TimePoint now = context_.timers.Now();
  AdvanceBuckets(path, now);
  // Pages could never repay the writes of peers that are faster than an operator's cap.
  if (GetHostRate() < host_.controller.GetRate() &&
      host_.all_bytes.GetIdleTime() > now + kMaxBurstTime) {
    host_.burst_bytes.AddBytes(static_cast<double>(size_bytes));
  } else {
    host_.AddSentBytes(static_cast<double>(size_bytes), /*is_burst=*/true);
  }
  path.AddSentBytes(static_cast<double>(size_bytes), /*is_burst=*/true);
  host_.controller.AddDeliveredBytes(static_cast<double>(size_bytes));
  path.controller.AddDeliveredBytes(static_cast<double>(size_bytes));
}

EgressScheduler::Path& EgressScheduler::GetPath(const HostRef& destination) {
  // The mean of a new link's first samples may be far below its round trip.
  const Link& link = links_.GetLink(destination);
  const Duration round_trip = std::max(link.GetRoundTrip(), link.GetLatestRoundTrip());
  return paths_.try_emplace(destination.id, destination, round_trip).first->second;
}

const QueueEstimator& EgressScheduler::GetEstimator(const Path& path) {
  return links_.GetLink(path.destination).GetQueueEstimator();
}

double EgressScheduler::GetHostRate() const {
  const auto limit = static_cast<double>(transport_.GetBandwidthLimit());
  return limit > 0 ? std::min(limit, host_.controller.GetRate()) : host_.controller.GetRate();
}

double EgressScheduler::GetRate(const Path& path) const {
  return std::min(GetHostRate(), path.controller.GetRate());
}

bool EgressScheduler::IsSlow(const Path& path) const {
  return path.controller.GetRate() < kSlowPathFraction * GetHostRate();
}

bool EgressScheduler::IsRateDoubling(const Path& path) const {
  const auto is_doubling = [rate = GetRate(path)](const RateController& controller) {
    return controller.IsInSlowStart() && controller.GetRate() == rate;
  };
  return is_doubling(path.controller) || is_doubling(host_.controller);
}

uint64_t EgressScheduler::GetBatchBytes(const Path& path) const {
  const double rate = GetRate(path);
  // Short batches gain nothing on a loop that is late anyway.
  const Duration batch_time =
      std::max(IsRateDoubling(path) ? Duration::zero() : kBatchTime, 2 * loop_delay_);
  return static_cast<uint64_t>(
      std::max(std::clamp(rate * ToSeconds(batch_time), kMinBatchBytes, kBasicBatchBytes),
               std::min<double>(rate * ToSeconds(kMinBatchTime), kMaxBatchPages * kPageSize)));
}

Duration EgressScheduler::GetWindowTime(const Path& path) {
  const QueueEstimator& estimator = GetEstimator(path);
  return kProcessingTime +
         2 * (estimator.GetBaseRoundTrip() + estimator.GetSignal().noise + loop_delay_ +
              host_.controller.GetForeignDelay() + path.controller.GetForeignDelay());
}

void EgressScheduler::AdvanceBuckets(Path& path, TimePoint now) {
  const Duration lateness = std::min(now - std::min(now, next_send_time_), kMaxBurstTime);
  host_.Advance(now, GetHostRate(), lateness);
  // A path also makes up for its wait behind another path's batch.
  path.Advance(now, path.controller.GetRate(), lateness + kBatchTime);
}

// A new path's first probes may have waited in the queue that another path sees. It would then
// keep that queue full, so it waits until that has drained.
bool EgressScheduler::MayTakeQueueForBase(const Path& path) {
  const Duration base = GetEstimator(path).GetBaseRoundTrip();
  return std::ranges::any_of(probed_paths_, [&](const Path* other) {
    if (other == &path || !other->controller.HasQueue()) return false;
    const QueueEstimator& estimator = GetEstimator(*other);
    const Duration delay = estimator.GetSignal().queue_delay;
    return delay > kBatchTime && other->bytes_in_flight > 0 &&
           (base == Duration::zero() || base > estimator.GetBaseRoundTrip() + delay / 2);
  });
}

TimePoint EgressScheduler::GetBurstTime(const Path& path) const {
  return std::max(host_.burst_bytes.GetIdleTime(), path.burst_bytes.GetIdleTime()) - kMaxBurstTime;
}

TimePoint EgressScheduler::GetBatchTime(Path& path, Duration window_time) {
  const auto rate_bytes = static_cast<uint64_t>(GetRate(path) * ToSeconds(window_time));
  const uint64_t window_bytes =
      std::min(regulator_->GetWindowBytes(rate_bytes, GetBatchBytes(path)),
               kInitialWindowBytes + (path.unqueued_bytes / kWindowGrowthDivisor));
  if (path.bytes_in_flight >= window_bytes) {
    regulator_->OnWindowFull(path.controller);
    return kNever;
  }
  const TimePoint send_time =
      regulator_->GetSendTime({.host = host_.all_bytes.GetIdleTime(),
                               .path = path.all_bytes.GetIdleTime(),
                               .has_operator_limit = transport_.GetBandwidthLimit() > 0});
  return std::max({send_time, host_.controller.GetPauseEnd(), path.controller.GetPauseEnd()});
}

v1::Bottleneck EgressScheduler::FindBottleneck(const Flow& flow, TimePoint send_time) {
  if (!flow.source->HasPages()) return v1::BOTTLENECK_UNSPECIFIED;
  const bool is_alone = probed_paths_.size() == 1;
  const v1::Bottleneck network =
      is_alone && queue_locator_.IsQueueShared() ? v1::BOTTLENECK_LINK : v1::BOTTLENECK_PATH;
  if (send_time == kNever) {
    // The window is full. Only the probes show whether its pages wait in the network.
    const Duration queue_delay = GetEstimator(*flow.path).GetSignal().queue_delay;
    return queue_delay > kFullPathDelay ? network : v1::BOTTLENECK_DESTINATION;
  }
  // A path that uses all of its own rate also waits for the other paths' batches.
  if (IsSlow(*flow.path) || (!is_alone && flow.path->controller.IsLimiting()) ||
      flow.path->all_bytes.GetIdleTime() >= host_.all_bytes.GetIdleTime()) {
    return network;
  }
  if (GetHostRate() < host_.controller.GetRate()) return v1::BOTTLENECK_LIMIT;
  return has_seen_shared_queue_ && !is_alone ? v1::BOTTLENECK_LINK : network;
}

TimePoint EgressScheduler::ServeFlow(Flow& flow, TimePoint now) {
  Path& path = *flow.path;
  const Duration window_time = GetWindowTime(path);
  for (Bottleneck* bottleneck : {&host_, static_cast<Bottleneck*>(&path)}) {
    bottleneck->controller.SetRequiredRate(required_rate_);
    bottleneck->controller.SetWeight(weight_);
    const Duration idle_time = now - std::exchange(bottleneck->last_use_time, now);
    if (idle_time > window_time + kMaxBurstTime) bottleneck->controller.OnIdleEnded(idle_time, now);
  }
  AdvanceBuckets(path, now);
  while (flow.source->HasPages()) {
    const bool is_burst = flow.source->IsUrgent();
    if (!flow.source->IsGuestPaused()) {
      const TimePoint send_time =
          is_burst ? GetBurstTime(path) : std::max(GetBatchTime(path, window_time), GetHoldEnd());
      if (send_time > now) return send_time;
    }
    SendBatch(flow, is_burst, now);
  }
  return kNever;
}

void EgressScheduler::SendBatch(Flow& flow, bool is_burst, TimePoint now) {
  Path& path = *flow.path;
  double& wire_fraction =
      flow.source->HasSentColdPages() ? flow.hot_wire_fraction : flow.cold_wire_fraction;
  const auto page_count =
      static_cast<uint64_t>(static_cast<double>(GetBatchBytes(path)) / wire_fraction / kPageSize);
  PageBatch batch = flow.source->TakeBatch(static_cast<uint32_t>(std::min<uint64_t>(
      {is_burst ? kMaxBatchPages : page_count, max_batch_pages_, kMaxBatchPages})));
  if (!is_burst) {
    const double host_rate = std::max(GetHostRate(), RateController::kMinBytesPerSecond);
    batch.rates = regulator_->GetPacingRates(
        {.path = std::min(host_rate, path.controller.GetRate()), .host = host_rate});
  }
  const uint64_t page_bytes = batch.pages.size() * kPageSize;
  const std::optional<uint64_t> wire_bytes = batch.GetWireBytes();
  const SentBatch sent{batch.pages.front(), page_bytes,
                       wire_bytes.value_or(static_cast<double>(page_bytes) * wire_fraction),
                       wire_bytes.has_value(), &wire_fraction};
  if (batch.is_first_copy) {
    const double saved_bytes =
        wire_bytes ? static_cast<double>(batch.compression->pages.size() * kPageSize) -
                         static_cast<double>(batch.compression->wire_bytes)
                   : 0;
    const double data_bytes =
        std::max(static_cast<double>(sent.estimated_bytes) + saved_bytes, 1.0);
    compressed_fraction_ += (1 - saved_bytes / data_bytes - compressed_fraction_) * data_bytes /
                            kCompressionWindowBytes;
  }
  flow.has_sent_batch = true;
  if (path.bytes_in_flight == 0) path.last_progress_time = now;
  const uint64_t window_bytes = GetWindowCharge(sent);
  flow.bytes_in_flight += window_bytes;
  path.bytes_in_flight += window_bytes;
  host_.AddSentBytes(static_cast<double>(sent.estimated_bytes), is_burst);
  path.AddSentBytes(static_cast<double>(sent.estimated_bytes), is_burst);
  transport_.Send(flow.destination, std::move(batch),
                  [this, &flow, sent](const auto& result) { OnBatchEnded(flow, sent, result); });
}

void EgressScheduler::OnBatchEnded(Flow& flow, const SentBatch& batch,
                                   const absl::StatusOr<uint64_t>& result) {
  Path& path = *flow.path;
  flow.bytes_in_flight -= GetWindowCharge(batch);
  path.bytes_in_flight -= GetWindowCharge(batch);
  path.last_progress_time = context_.timers.Now();
  if (result.ok()) {
    sent_bytes_ += *result;
    if (!path.controller.HasQueue() && !host_.controller.HasQueue())
      path.unqueued_bytes += GetWindowCharge(batch);
    const auto wire_bytes = static_cast<double>(*result);
    host_.controller.AddDeliveredBytes(wire_bytes);
    path.controller.AddDeliveredBytes(wire_bytes);
    const double error_bytes = wire_bytes - static_cast<double>(batch.estimated_bytes);
    const bool is_capped = GetHostRate() < host_.controller.GetRate();
    host_.all_bytes.AddBytes(
        is_capped ? error_bytes : LimitDebt(host_.all_bytes, error_bytes, path.last_progress_time));
    path.all_bytes.AddBytes(LimitDebt(path.all_bytes, error_bytes, path.last_progress_time));
    // The estimate falls by steps, since it is too low for a whole window after a run of zeroes.
    // That window is paced at the current rate, so it would hold up slow start.
    const double min_fraction = IsRateDoubling(path) ? 1.0 / 4 : 1.0 / 64;
    // A compressed batch had data, and the next raw one will take all of its size.
    const double fraction =
        batch.is_compressed ? 1 : wire_bytes / static_cast<double>(batch.page_bytes);
    *batch.wire_fraction =
        std::clamp(fraction, std::max(*batch.wire_fraction / 2, min_fraction), 1.0);
  }
  SetPriority(flow, flow_order_->GetAfterBatch(flow.priority, context_.timers.Now()));
  flow.source->OnBatchEnded(batch.first_page, result);  // May remove the flow.
  Dispatch();
}

// It probes each path in use, and the next ones, since two may well have separate queues at once.
void EgressScheduler::SendProbes(TimePoint now) {
  const std::vector<Path*> previous_paths = std::exchange(probed_paths_, {});
  const bool has_gap = now - next_probe_time_ > kMaxBurstTime;
  for (const Flow& flow : flows_) {
    Path* const path = flow.path;
    if ((path->bytes_in_flight == 0 && probed_paths_.size() >= kMaxActivePaths) ||
        std::ranges::count(probed_paths_, path) > 0) {
      continue;
    }
    if (has_gap || std::ranges::count(previous_paths, path) == 0) path->first_probe_time = now;
    links_.GetLink(path->destination).ProbeQueue();
    probed_paths_.push_back(path);
  }
  const Path& fastest = *std::ranges::max(probed_paths_, {}, [this](const Path* path) {
    return std::pair(path->bytes_in_flight > 0 && IsRateDoubling(*path), GetRate(*path));
  });
  if (probed_paths_.size() == 1) queue_locator_.OnProbeSent(fastest.destination, now);
  // Each doubling waits for several probes.
  const Duration interval = IsRateDoubling(fastest)
                                ? kMinBatchTime / 2
                                : std::clamp(FromSeconds(kBytesPerProbe / GetRate(fastest)),
                                             kMinBatchTime, 2 * kBatchTime);
  // A signal spans up to twelve probes, which on a long path should not add several round trips.
  const Duration path_interval = std::min(GetEstimator(fastest).GetBaseRoundTrip() / 4, kBatchTime);
  next_probe_time_ = now + std::max({interval, 2 * loop_delay_, path_interval});
}

// A shallow queue overflows before it reaches the target, and drops one path's probe at a time. So
// a loss counts for the bottleneck that has most of the path's queue.
void EgressScheduler::AttributeLosses(const QueueSignal& shared) {
  for (Path* path : probed_paths_) {
    const QueueSignal signal = GetEstimator(*path).GetSignal();
    if (std::exchange(path->seen_loss_time, signal.loss_time) == signal.loss_time) continue;
    const bool is_shared =
        shared.queue_delay > kMinOverflowDelay && 2 * shared.queue_delay > signal.queue_delay;
    (is_shared ? host_.loss_time : path->loss_time) = signal.loss_time;
  }
}

void EgressScheduler::UpdateRates(TimePoint now) {
  std::optional<QueueSignal> shared;
  size_t signal_count = 0;
  bool has_new_result = false;
  TimePoint latest_start_time = TimePoint::min();
  TimePoint shared_loss_time = kNever;
  for (const Path* path : probed_paths_) {
    const QueueEstimator& estimator = GetEstimator(*path);
    const QueueSignal signal = estimator.GetSignal();
    if (signal.start_time < path->first_probe_time) continue;
    // A silent destination says nothing about the host's link.
    const bool is_silent = now - estimator.GetLatestSendTime() >
                           signal.queue_delay + kStallTime + GetWindowTime(*path);
    if (is_silent) continue;
    ++signal_count;
    has_new_result |= estimator.GetLatestSendTime() != path->last_result_time;
    latest_start_time = std::max(latest_start_time, signal.start_time);
    shared_loss_time = std::min(shared_loss_time, signal.loss_time);
    if (!shared || signal.queue_delay < shared->queue_delay) shared = signal;
  }
  if (!has_new_result) return;
  shared->start_time = latest_start_time;
  // One path cannot show where its queue is, so the lower rate answers for it.
  shared->is_masked = signal_count == 1 &&
                      probed_paths_.front()->controller.GetRate() <= host_.controller.GetRate();
  if (shared->is_masked) shared->queue_delay = {};
  AttributeLosses(*shared);
  shared->loss_time =
      shared->is_masked ? TimePoint::min() : std::max(shared_loss_time, host_.loss_time);
  const bool are_channels_congested = links_.IsCongested(now);
  bool has_decreased = host_.controller.OnSignal(*shared, are_channels_congested, now);
  has_seen_shared_queue_ |= has_decreased && signal_count > 1;
  for (Path* path : probed_paths_) {
    const QueueEstimator& estimator = GetEstimator(*path);
    QueueSignal signal = estimator.GetSignal();
    const TimePoint result_time = estimator.GetLatestSendTime();
    if (std::exchange(path->last_result_time, result_time) == result_time ||
        signal.start_time < path->first_probe_time || path->last_use_time < signal.start_time) {
      continue;
    }
    signal.queue_delay -= shared->queue_delay;
    if (signal_count > 1) {
      signal.loss_time = path->loss_time;
    } else if (signal.loss_time == shared->loss_time) {
      signal.loss_time = TimePoint::min();
    }
    if (!path->controller.OnSignal(signal, are_channels_congested, now)) continue;
    has_decreased = true;
    // Otherwise the next path would start on top of a link that is already full.
    if (signal_count == 1) host_.controller.OnPossibleQueue(path->controller.GetRate());
  }
  if (has_decreased) context_.counters.Add(Counter::kPageRateDecreases);
}

}  // namespace cutover
