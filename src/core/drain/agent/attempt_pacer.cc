#include "drain/agent/attempt_pacer.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// The fleet starts one attempt in a twentieth of the queueing delay beyond the target.
constexpr Duration kTargetDelay = 50ms;
constexpr int kAttemptsPerExcessDelay = 20;
// An outage is one slow answer, and must not stop the drain for long after its end.
constexpr Duration kMaxFleetInterval = 20ms;
// A source ignores a shorter one, and fills all its slots at once.
constexpr Duration kMinInterval = 20ms;
// What an answer with no queueing delay leaves of the interval. One at the target leaves all.
constexpr double kMinDecayFactor = 0.5;
// Fewer sources cannot overload the directory by themselves, so its delay has another cause.
constexpr uint32_t kMaxSmallSourceCount = 64;
// For the sources beyond that count, before any answer shows their effect.
constexpr Duration kInitialFleetInterval = 6ms;
// A turn has several starts only if the next turn then still comes within this time.
constexpr Duration kMaxTurnInterval = 4s;
constexpr int kMaxStartsPerTurn = 4;
constexpr int kMaxFirstTurnTryCount = 6;
// The intervals of a large drain are this many times as long when a recovery begins. The factor
// then falls to 1, since a dead host keeps the directory recovering long after the others' claims.
constexpr double kRecoveryIntervalFactor = 20;
constexpr Duration kRecoveryYieldTime = 60s;

}  // namespace

AttemptPacer::AttemptPacer(StoreClient& store, std::function<void()> on_first_turn)
    : store_(store),
      on_first_turn_(std::move(on_first_turn)),
      answer_watch_(store.WatchAnswers([this](const Transaction& transaction, Duration latency) {
        // A plain read may skip the queue of writes, and a range's latency follows its size.
        if (!transaction.IsPlainRead() && !transaction.ReadsRange()) OnAnswer(latency);
      })),
      attachment_watch_(store.GetStore().WatchAttachment([this] { OnAttachmentChange(); })) {}

void AttemptPacer::Start(uint32_t source_count) {
  source_count_ = source_count;
  fleet_interval_ = {};
  next_fraction_ = 0;
  first_turn_ = nullptr;
  if (source_count <= kMaxSmallSourceCount) return;
  fleet_interval_ = kInitialFleetInterval * (source_count - kMaxSmallSourceCount) / source_count;
  ScheduleFirstTurn(kMaxFirstTurnTryCount);
}

// A first attempt opens about eight sessions, and a waiting source has no recent answer. So it
// measures the delay at its turn, and draws another turn if that is too high.
void AttemptPacer::ScheduleFirstTurn(int remaining_try_count) {
  const auto end_try = [this, remaining_try_count](const auto& /*result*/) {
    if (is_congested_ && remaining_try_count > 1) return ScheduleFirstTurn(remaining_try_count - 1);
    const RequestHandle finished = std::exchange(first_turn_, nullptr);
    on_first_turn_();
  };
  const Duration delay(store_.GetRandom().DrawBelow((fleet_interval_ * source_count_).count() + 1));
  first_turn_ = store_.Schedule(delay, [this, end_try] {
    Transaction probe;
    probe.RequireLog();
    first_turn_ = store_.Commit(std::move(probe), kNoTimeout, end_try);
  });
}

TimePoint AttemptPacer::GetNextStartTime() const {
  if (IsWaitingForFirstTurn()) return kNever;
  const Duration interval = GetSourceInterval();
  if (interval <= kMinInterval || IsInTurn()) return turn_time_;
  return turn_time_ + std::max(interval, std::min(turn_start_count_ * interval, kMaxTurnInterval));
}

Duration AttemptPacer::GetSourceInterval() const {
  return std::chrono::duration_cast<Duration>(fleet_interval_ * source_count_ * next_fraction_ *
                                              GetRecoveryFactor());
}

double AttemptPacer::GetRecoveryFactor() const {
  if (source_count_ <= kMaxSmallSourceCount) return 1;
  const Attachment attachment = store_.GetStore().GetAttachment();
  if (attachment.is_attached && attachment.generation.is_open) return 1;
  const Duration age =
      attachment.is_attached ? store_.GetTimers().Now() - attachment.start_time : Duration::zero();
  return std::max(1.0,
                  kRecoveryIntervalFactor * (1 - (ToSeconds(age) / ToSeconds(kRecoveryYieldTime))));
}

// Every source sees the change at once, so each draws a new turn. Without the directory it gets no
// answer, and its attempts would all wait for the directory's return.
void AttemptPacer::OnAttachmentChange() {
  if (source_count_ <= kMaxSmallSourceCount) return;
  if (!store_.GetStore().GetAttachment().is_attached) fleet_interval_ = kMaxFleetInterval;
  turn_time_ = store_.GetTimers().Now();
  turn_start_count_ = kMaxStartsPerTurn;
  next_fraction_ = store_.GetRandom().DrawFraction();
}

// Attempts that start together share their requests to the directory.
bool AttemptPacer::IsInTurn() const {
  return store_.GetTimers().Now() < turn_time_ + kMinInterval &&
         (turn_start_count_ + 1) * GetSourceInterval() <= kMaxTurnInterval &&
         turn_start_count_ < kMaxStartsPerTurn;
}

void AttemptPacer::RecordStart() {
  if (IsInTurn()) {
    ++turn_start_count_;
    return;
  }
  turn_time_ = store_.GetTimers().Now();
  turn_start_count_ = 1;
  const bool is_paced = fleet_interval_ * source_count_ > kMinInterval;
  next_fraction_ = is_paced ? 0.5 + store_.GetRandom().DrawFraction() : 1;
}

void AttemptPacer::OnAnswer(Duration latency) {
  base_latency_ = std::min(base_latency_, latency);
  const Duration excess = latency - base_latency_ - kTargetDelay;
  is_congested_ = excess > Duration::zero();
  if (is_congested_) {
    if (source_count_ > kMaxSmallSourceCount) fleet_interval_ += fleet_interval_ / 8;
    fleet_interval_ =
        std::min(std::max(excess / kAttemptsPerExcessDelay, fleet_interval_), kMaxFleetInterval);
    return;
  }
  const double factor = 1 + ((1 - kMinDecayFactor) * ToSeconds(excess) / ToSeconds(kTargetDelay));
  fleet_interval_ = std::chrono::duration_cast<Duration>(fleet_interval_ * factor);
}

}  // namespace cutover
