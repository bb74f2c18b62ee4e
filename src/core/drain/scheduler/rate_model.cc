#include "drain/scheduler/rate_model.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <utility>
#include <vector>

namespace cutover {
namespace {

using Path = records::SourceReport::Path;

// A trial must raise the rate by this factor, which is over half of the way back from slow.
constexpr double kTrialGain = 1.2;
// A trial takes about this long to find a host and measure it, so it must gain more.
constexpr Duration kMinTrialTime = 1s;
// A share of a full uplink may be far too low for this long, and its bottleneck unclear.
constexpr Duration kShareSettlingTime = 2s;
// A lone path takes a queue for its own link's if the probes of one other host share it, but that
// host may be behind the same downlink. A source with this much time left checks by a trial.
constexpr Duration kMinTimeForLinkTrial = 5 * kCancelMargin;
// What pages get of 10 Gbit/s. It stands in for the typical rate where no source can show that.
constexpr double kAssumedRate = 1e9;

// Rates are averaged over this share of a source's drain, so that noise moves no VM, and a change
// costs little before it is noticed. The bounds are a few reports, and an operator's attention.
constexpr double kWindowFraction = 1.0 / 16;
constexpr Duration kMinWindow = 4 * kReportInterval;
constexpr Duration kMaxWindow = 5s;

double GetFastestPathRate(const records::SourceReport& report, const std::string& excluded = "") {
  uint64_t rate = 0;
  for (const Path& path : report.paths()) {
    if (path.destination() != excluded) rate = std::max(rate, path.bytes_per_second());
  }
  return static_cast<double>(rate);
}

// A path's rate omits the time in which the source had nothing to send, but not its other paths.
double GetSourceRate(const records::SourceReport& report) {
  return std::max(GetFastestPathRate(report), static_cast<double>(report.bytes_per_second()));
}

// Paths that take turns each show the source's whole rate.
double GetPathShare(const records::SourceReport& report, const Path& path) {
  if (path.bytes_per_second() == 0) return 0;
  double sum = 0;
  for (const Path& other : report.paths()) sum += static_cast<double>(other.bytes_per_second());
  return static_cast<double>(path.bytes_per_second()) * std::min(1.0, GetSourceRate(report) / sum);
}

// A path that waits for its source may never get a rate. A small VM may arrive before its path has
// one, and a jump that no noise explains then stands in.
bool ShowsTrial(const records::SourceReport& report, const RateModel::Trial& trial) {
  const Path& path = FindPath(report, trial.destination);
  return path.bytes_per_second() > 0 || IsLimitedAtSource(path) ||
         (!path.started_memory_bytes().empty() &&
          static_cast<double>(report.bytes_per_second()) > 4 * trial.base_rate);
}

double ApplyBandwidthLimit(const records::SourceReport& report, double rate) {
  const uint64_t limit = report.bandwidth_limit_bytes_per_second();
  return limit == 0 ? rate : std::min(rate, static_cast<double>(limit));
}

// True if the source's other paths show that this one's destination is slow. Behind a full uplink
// they also keep each other's rates low, so it must be slower still, or have attempts that end
// late.
bool IsOutrun(const RateModel::Source& source, const Path& path, bool was_limited_at_source) {
  const double rate = GetSourceRate(source.report);
  const auto path_rate = static_cast<double>(path.bytes_per_second());
  const bool is_late = kSlowFraction * static_cast<double>(path.in_flight_bytes()) / path_rate >
                       source.GetSeconds(source.rate.GetRate());
  return IsLimitedBeyondSource(path) &&
         path_rate < kUnhealthyFraction * (was_limited_at_source && !is_late ? rate / 2 : rate);
}

bool ShareDestination(const records::SourceReport& first, const records::SourceReport& second) {
  return std::ranges::any_of(first.paths(), [&](const Path& path) {
    return path.attempt_count() > 0 && FindPath(second, path.destination()).attempt_count() > 0;
  });
}

double GetQuantile(std::vector<double> values, double fraction) {
  if (values.empty()) return 0;
  const auto element =
      values.begin() + static_cast<ptrdiff_t>(fraction * static_cast<double>(values.size()));
  std::ranges::nth_element(values, element);
  return *element;
}

}  // namespace

const Path& FindPath(const records::SourceReport& report, const std::string& destination) {
  const auto found = std::ranges::find(report.paths(), destination, &Path::destination);
  return found == report.paths().end() ? Path::default_instance() : *found;
}

bool IsLimitedBeyondSource(const Path& path) {
  return path.bottleneck() == v1::BOTTLENECK_PATH ||
         path.bottleneck() == v1::BOTTLENECK_DESTINATION;
}

bool IsLimitedAtSource(const Path& path) {
  return path.bottleneck() != v1::BOTTLENECK_UNSPECIFIED && !IsLimitedBeyondSource(path);
}

double RateModel::Source::GetMaxPathRate(const std::string& destination) const {
  std::vector<double> rates;
  for (const auto& [name, path_rate] : path_rates) {
    if (name != destination) rates.push_back(path_rate);
  }
  return rates.size() < 2 ? std::numeric_limits<double>::infinity() : std::ranges::max(rates);
}

RateModel::Source& RateModel::AddReport(const std::string& source_name,
                                        records::SourceReport report, TimePoint now) {
  now_ = now;
  Source& source = sources_[source_name];
  if (report.drain_id() != source.report.drain_id() ||
      report.bandwidth_limit_bytes_per_second() !=
          source.report.bandwidth_limit_bytes_per_second()) {
    source = {};
  }
  // An attempt names no bottleneck before its first batch.
  for (Path& path : *report.mutable_paths()) {
    if (path.attempt_count() > 0 && path.bottleneck() == v1::BOTTLENECK_UNSPECIFIED)
      path.set_bottleneck(FindPath(source.report, path.destination()).bottleneck());
  }
  source.report = std::move(report);
  if (std::ranges::any_of(source.report.paths(), IsLimitedAtSource)) source.own_limit_time = now;
  source.first_report_time = std::min(source.first_report_time, now);
  source.initial_bytes = std::max(source.initial_bytes, source.report.remaining_bytes());
  const Duration interval =
      std::min(now - std::exchange(source.report_time, now), 2 * kReportInterval);
  source.weight = GetWeight(source);
  const bool shows_trial = source.trial && ShowsTrial(source.report, *source.trial);
  if (GetFastestPathRate(source.report) == 0 && !shows_trial) return source;
  RecordSourceRate(source, interval);
  if (source.trial) JudgeTrial(source);
  RecordDestinationRates(source, interval);
  return source;
}

void RateModel::RemoveDrain(uint64_t drain_id) {
  peak_drain_rates_.erase(drain_id);
  std::erase_if(sources_,
                [&](const auto& entry) { return entry.second.report.drain_id() == drain_id; });
  std::erase_if(destinations_,
                [&](const auto& entry) { return entry.second.drain_id == drain_id; });
}

const RateModel::Destination& RateModel::GetDestination(const std::string& name) const {
  static const Destination kUnmeasured;
  const auto found = destinations_.find(name);
  return found == destinations_.end() ? kUnmeasured : found->second;
}

bool RateModel::IsActive(const Source& source) const {
  return source.report.remaining_bytes() > 0 && now_ - source.report_time <= kReportTimeout;
}

void RateModel::RecordSourceRate(Source& source, Duration interval) {
  const records::SourceReport& report = source.report;
  const double rate = GetSourceRate(report);
  const double reference_rate = measured_count_ > 2 ? typical_rate_ : kAssumedRate;
  const double drain_seconds = static_cast<double>(source.initial_bytes) /
                               std::max(rate, ApplyBandwidthLimit(report, reference_rate));
  source.window = std::max(
      FromSeconds(std::min(kWindowFraction * drain_seconds, ToSeconds(kMaxWindow))), kMinWindow);
  source.rate.AddSample(rate, interval, source.window);
  source.peak_rate =
      std::max({source.peak_rate, source.IsMeasured() ? source.rate.GetRate() : 0,
                ApplyBandwidthLimit(report, static_cast<double>(report.peak_bytes_per_second()))});

  for (const Path& path : report.paths()) {
    if (path.bytes_per_second() == 0) continue;
    std::erase_if(source.path_rates,
                  [&](const auto& entry) { return entry.first == path.destination(); });
    // A path that waits for the source would get its whole rate, were it first.
    source.path_rates.emplace(
        source.path_rates.begin(), path.destination(),
        IsLimitedAtSource(path) ? rate : static_cast<double>(path.bytes_per_second()));
    if (source.path_rates.size() > kMaxActivePathCount) source.path_rates.pop_back();
  }

  if (std::optional<Trial>& trial = source.trial) {
    if (ShowsTrial(report, *trial)) trial->rate.AddSample(rate, interval, source.window);
    // The rate may still be falling while the trial waits for a slot.
    if (FindPath(report, trial->destination).started_memory_bytes().empty())
      trial->base_rate = std::min(trial->base_rate, source.rate.GetRate());
  }
  // Sources that have finished count too, or the last and slowest would be typical.
  std::vector<double> rates;
  double drain_rate = 0;
  for (const Source& other : std::views::values(sources_)) {
    if (other.IsMeasured()) rates.push_back(other.rate.GetRate());
    if (IsActive(other) && other.report.drain_id() == report.drain_id())
      drain_rate += other.rate.GetRate();
  }
  double& peak_drain_rate = peak_drain_rates_[report.drain_id()];
  peak_drain_rate = std::max(peak_drain_rate, drain_rate);
  measured_count_ = rates.size();
  typical_rate_ = GetQuantile(std::move(rates), 0.5);
}

void RateModel::JudgeTrial(Source& source) {
  const Trial& trial = *source.trial;
  const double rate = trial.rate.GetRate();
  if (rate == 0) return;
  // If the other paths have become as fast, the gain is not the trial's.
  const double base_rate =
      std::max(trial.base_rate, GetFastestPathRate(source.report, trial.destination));
  // A gain of this much is no noise, however short the measurement.
  const bool is_clear = rate > 2 * base_rate;
  if (!is_clear && trial.rate.GetMeasuredTime() < source.window &&
      FindPath(source.report, trial.destination).attempt_count() > 0) {
    return;
  }
  if (rate > kTrialGain * base_rate) {
    source.proven_rate = rate;
    source.has_own_goal = trial.is_speculative;
    source.limit_expiry_time = {};
    for (const Path& path : source.report.paths()) {
      // A source with one slot has no attempt on its earlier path.
      const double last_rate = GetDestination(path.destination()).rate.GetRate();
      const bool was_slower =
          path.bytes_per_second() > 0 || (last_rate > 0 && kTrialGain * last_rate < rate);
      if (!was_slower || path.destination() == trial.destination) continue;
      Destination& destination = destinations_[path.destination()];
      destination.has_lost_trial = destination.is_proven = is_clear || !IsLimitedAtSource(path);
    }
  } else if (const Path& path = FindPath(source.report, trial.destination);
             rate < base_rate / 2 && !WasLimitedAtSource(source)) {
    // A source with one slot has used only the trial's host, and that is the slower one.
    source.limit_rate = source.proven_rate = base_rate;
    Destination& destination = destinations_[trial.destination];
    destination.has_lost_trial = destination.is_proven = true;
  } else if (IsLimitedBeyondSource(path) && path.bytes_per_second() > 0 &&
             2 * (rate - base_rate) > static_cast<double>(path.bytes_per_second())) {
    // It added all that a slow host can, so the source's limit is still unknown.
    destinations_[trial.destination].is_proven = true;
  } else {
    // The intervals double, so a slow source costs few trials, and a wrong result is corrected.
    source.limit_rate = rate;
    source.limit_expiry_time = now_ + std::max(now_ - source.first_report_time, 4 * source.window);
    for (const Path& other : source.report.paths()) {
      if (!GetDestination(other.destination()).is_proven) destinations_.erase(other.destination());
    }
  }
  source.rate = {};
  source.rate.AddSample(rate, source.window, source.window);
  source.next_trial_time = now_ + source.window / 2;
  source.trial.reset();
}

bool RateModel::WasLimitedAtSource(const Source& source) const {
  return source.own_limit_time > now_ - kShareSettlingTime;
}

bool RateModel::IsAtOwnLimit(const Source& source, const Path& path) const {
  const double rate = GetSourceRate(source.report);
  return IsLimitedAtSource(path) ||
         (now_ < source.limit_expiry_time &&
          static_cast<double>(path.bytes_per_second()) >=
              kSlowFraction * std::max(rate, kSlowFraction * source.limit_rate));
}

void RateModel::RecordDestinationRates(const Source& source, Duration interval) {
  const double rate = GetSourceRate(source.report);
  const bool was_limited = WasLimitedAtSource(source);
  const bool holds_proven_rate =
      !was_limited && source.proven_rate > 0 && rate >= kSlowFraction * source.proven_rate;
  for (const Path& path : source.report.paths()) {
    if (path.bytes_per_second() == 0) continue;
    double inflow = 0;
    for (const Source& sender : std::views::values(sources_)) {
      if (IsActive(sender))
        inflow += GetPathShare(sender.report, FindPath(sender.report, path.destination()));
    }
    inflow = std::max(inflow, static_cast<double>(path.bytes_per_second()));
    Destination& destination = destinations_[path.destination()];
    destination.drain_id = source.report.drain_id();
    const double last_rate = destination.rate.GetRate();
    // A source at its own limit shows only the least that its destination can take.
    const bool is_lower_bound = IsAtOwnLimit(source, path);
    if (is_lower_bound && !destination.is_proven) destination.rate = {};
    if (is_lower_bound && (!destination.is_proven || inflow < last_rate)) continue;
    destination.rate.AddSample(inflow, interval, source.window);
    const bool is_outrun = IsOutrun(source, path, was_limited);
    if (holds_proven_rate || is_outrun)
      destination.is_proven |= destination.rate.GetMeasuredTime() > source.window / 2;
  }
}

double RateModel::GetExpectedRate(const Source& source) const {
  double rate = measured_count_ > 1 ? typical_rate_ : source.peak_rate;
  if (std::ranges::none_of(source.report.paths(), IsLimitedAtSource))
    rate = std::max(rate, source.proven_rate);
  if (now_ < source.limit_expiry_time) rate = std::min(rate, source.limit_rate);
  return std::max({ApplyBandwidthLimit(source.report, rate), source.rate.GetRate(), 1.0});
}

// A source need not end before three quarters of its drain's sources can. The slowest quarter does
// not count, since a host that is empty sooner reboots sooner. Nor need it end before the drain can
// at its highest total rate, since on shared links it would only take from the others.
double RateModel::GetGoalSeconds(const Source& source) const {
  const double own_seconds = source.GetSeconds(GetExpectedRate(source));
  const uint64_t drain_id = source.report.drain_id();
  std::vector<double> seconds = {own_seconds};
  double drain_seconds = 0;
  for (const Source& other : std::views::values(sources_)) {
    if (other.report.drain_id() != drain_id || !IsActive(other) || !other.IsMeasured()) continue;
    drain_seconds += other.GetSeconds(std::max(peak_drain_rates_.at(drain_id), 1.0));
    if (&other != &source && !source.has_own_goal)
      seconds.push_back(other.GetSeconds(std::max({other.rate.GetRate(), typical_rate_, 1.0})));
  }
  return std::max({own_seconds, drain_seconds, GetQuantile(std::move(seconds), kSlowFraction)});
}

// The sources of one uplink or destination share it by their remaining bytes, so that they end
// together.
double RateModel::GetWeight(const Source& source) const {
  if (!IsActive(source)) return 1;
  double total_bytes = 0;
  double total_rate = 0;
  double source_count = 0;
  bool has_full_link =
      std::ranges::count(source.report.paths(), v1::BOTTLENECK_LINK, &Path::bottleneck) > 0;
  for (const Source& other : std::views::values(sources_)) {
    if (!IsActive(other)) continue;
    const bool shares_destination =
        &other != &source && ShareDestination(source.report, other.report);
    if (other.report.rack() != source.report.rack() && !shares_destination) continue;
    has_full_link |= shares_destination;
    total_bytes += static_cast<double>(other.report.remaining_bytes());
    total_rate += other.rate.GetRate();
    ++source_count;
  }
  const double ratio = source.GetSeconds(total_bytes / source_count);
  // Rates follow weights only loosely. So a source that would end after the others gets more than
  // its proportion, up to its whole link.
  const double rate_ratio =
      source.IsMeasured() ? source.rate.GetRate() * source_count / total_rate : 1;
  const double lateness = ratio / rate_ratio;
  // Where no shared link is full, a source that yields would help no other.
  return std::clamp(ratio * lateness * lateness, has_full_link ? 1 / kMaxWeight : 1, kMaxWeight);
}

bool RateModel::AreRatesEven() const {
  return std::ranges::all_of(std::views::values(sources_), [&](const Source& source) {
    return !IsActive(source) || (source.IsMeasured() && !source.trial && source.proven_rate == 0 &&
                                 source.rate.GetRate() >= kSlowFraction * typical_rate_);
  });
}

double RateModel::GetTrialRate(const Source& source) const {
  if (source.trial || now_ < source.next_trial_time || GetFastestPathRate(source.report) == 0)
    return 0;
  const double rate = source.rate.GetRate();
  const auto is_worth_trial = [&](double trial_rate, double goal_seconds, Duration min_gain) {
    return rate < kSlowFraction * trial_rate * std::min(source.weight, 1.0) &&
           kSlowFraction * source.GetSeconds(rate) >
               goal_seconds + ToSeconds(std::max(source.window, min_gain));
  };
  const double expected_rate = GetExpectedRate(source);
  // A trial would only take from the other sources, unless the rate stays far below any share.
  const bool may_compare =
      !WasLimitedAtSource(source) || (rate < kUnhealthyFraction * expected_rate &&
                                      source.rate.GetMeasuredTime() >= kShareSettlingTime);
  if (may_compare && rate < kSlowFraction * expected_rate &&
      is_worth_trial(expected_rate, GetGoalSeconds(source), kMinTrialTime)) {
    return expected_rate;
  }
  const double trial_rate = GetSpeculativeRate(source);
  // A first guess is as likely to find a slower host, which keeps its attempt for kCancelMargin.
  const Duration min_gain = source.proven_rate > 0 ? kMinTrialTime : kCancelMargin;
  return trial_rate > 0 && is_worth_trial(trial_rate, source.GetSeconds(trial_rate), min_gain)
             ? trial_rate
             : 0;
}

// One source's paths may name the wrong bottleneck for seconds, but most of a rack's do not.
bool RateModel::SeemsLimitedAtSource(const Source& source) const {
  int limited_majority = 0;
  for (const Source& other : std::views::values(sources_)) {
    if (IsActive(other) && other.report.rack() == source.report.rack())
      limited_majority += WasLimitedAtSource(other) ? 1 : -1;
  }
  return WasLimitedAtSource(source) || limited_majority > 0;
}

// All destinations may be equally slow. One source at a time finds that out, until one fails. After
// that only the last to end tries, if its pages wait beyond its own link or another source has been
// faster. A source that has gained tries again.
double RateModel::GetSpeculativeRate(const Source& source) const {
  if (now_ < source.limit_expiry_time) return 0;
  const double rate = std::max(source.rate.GetRate(), 1.0);
  const auto& paths = source.report.paths();
  const bool was_limited = WasLimitedAtSource(source);
  const bool seems_limited = SeemsLimitedAtSource(source);
  const bool doubts_limit =
      source.GetSeconds(rate) > ToSeconds(kMinTimeForLinkTrial) &&
      std::ranges::all_of(paths, [](const Path& path) {
        return !IsLimitedAtSource(path) || path.bottleneck() == v1::BOTTLENECK_LINK;
      });
  bool has_found_limit = seems_limited && !doubts_limit;
  bool has_evidence = !seems_limited && std::ranges::any_of(paths, IsLimitedBeyondSource);
  const bool has_max_weight =
      source.weight == kMaxWeight && source.rate.GetMeasuredTime() >= kShareSettlingTime;
  bool is_last = true;
  for (const Source& other : std::views::values(sources_)) {
    if (other.trial && IsActive(other)) return 0;
    has_found_limit |= other.limit_rate > 0;
    has_evidence |= has_max_weight && kSlowFraction * other.peak_rate > rate;
    is_last &=
        !IsActive(other) ||
        other.GetSeconds(std::max({other.rate.GetRate(), typical_rate_, 1.0})) * kSlowFraction <=
            source.GetSeconds(rate);
  }
  const bool is_gaining = source.has_own_goal && source.limit_rate == 0 && !was_limited;
  const bool may_double = is_gaining || (has_evidence && is_last);
  return ApplyBandwidthLimit(
      source.report, std::max(has_found_limit ? 0 : kAssumedRate, may_double ? 2 * rate : 0));
}

}  // namespace cutover
