#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "cutover/internal/scheduler.pb.h"
#include "drain/scheduler/rate_average.h"

namespace cutover {

// A source reports this often, and counts as finished or dead after this long without a report.
inline constexpr Duration kReportInterval = 100ms;
inline constexpr Duration kReportTimeout = 1s;
// A destination may stall for this long and recover, so no trial cancels sooner or for less.
inline constexpr Duration kCancelMargin = 2s;
// EgressScheduler serves this many paths at once.
inline constexpr size_t kMaxActivePathCount = 4;
// A lighter sender recovers too slowly from noise, and a heavier one overshoots into a queue.
inline constexpr double kMaxWeight = 4;
// Equal senders on one link stay within this ratio of each other. A lower rate is slow, and a
// longer time is late.
inline constexpr double kSlowFraction = 0.75;
// No noise explains a host below this share of a source's rate, and it is likely to be slow for its
// guests too. It gets VMs only if no other host has room.
inline constexpr double kUnhealthyFraction = 0.25;

// The path to `destination`, which is empty if the report has none.
const records::SourceReport::Path& FindPath(const records::SourceReport& report,
                                            const std::string& destination);

// True if the path's pages wait for the source's own limit, link, uplink or processors.
bool IsLimitedAtSource(const records::SourceReport::Path& path);
// True if they wait for the rest of the network, or for the destination.
bool IsLimitedBeyondSource(const records::SourceReport::Path& path);

// Infers from the sources' reports how fast each source and destination can be
// (journal/rack-scheduler.md). A source that is slow may be so by itself, and a status can name the
// wrong end. So a destination is proven slow only if the source is faster toward other hosts. A
// trial finds that out: the source sends to one more host, and its rate must rise.
class RateModel {
 public:
  struct Trial {
    std::string destination;
    // One whose pages waited beyond the source when the trial began; may be empty.
    std::string slow_destination;
    // The rate that it should reach.
    double target_rate = 0;
    // The source's rate before the trial, and while it has a measurement of `destination`.
    double base_rate = 0;
    RateAverage rate;
    // No other source's rate suggests that this one could be faster.
    bool is_speculative = false;
  };

  struct Source {
    records::SourceReport report;
    TimePoint first_report_time = kNever;
    TimePoint report_time;
    uint64_t initial_bytes = 0;
    // Its rates are averaged over this time.
    Duration window{};
    RateAverage rate;
    double peak_rate = 0;
    // The latest rates toward its last few destinations, the most recent first.
    std::vector<std::pair<std::string, double>> path_rates;
    double weight = 1;
    // When one of its paths was last limited at the source.
    TimePoint own_limit_time = TimePoint::min();
    std::optional<Trial> trial;
    TimePoint next_trial_time;
    // The rate to which the last trial raised it, or 0, and whether that trial was speculative.
    double proven_rate = 0;
    bool has_own_goal = false;
    // The rate at which a trial gained nothing. It holds until `limit_expiry_time`.
    double limit_rate = 0;
    TimePoint limit_expiry_time;

    bool IsMeasured() const { return rate.GetMeasuredTime() > window / 2; }
    // What an attempt can expect on any host but `destination`. It is infinite unless several of
    // those were slow, which is likelier to be the source's doing than theirs.
    double GetMaxPathRate(const std::string& destination) const;
    double GetSeconds(double bytes_per_second) const {
      return static_cast<double>(report.remaining_bytes()) / bytes_per_second;
    }
  };

  struct Destination {
    // What it has received from all sources together, while it may have been their limit.
    RateAverage rate;
    bool is_proven = false;
    // It was in use before the trial that proved it, so its rate is not that of a new path.
    bool has_lost_trial = false;
    uint64_t drain_id = 0;
  };

  Source& AddReport(const std::string& source_name, records::SourceReport report, TimePoint now);
  void RemoveDrain(uint64_t drain_id);

  const std::map<std::string, Source>& GetSources() const { return sources_; }
  // Without a rate if it has never been a limit.
  const Destination& GetDestination(const std::string& name) const;
  bool IsActive(const Source& source) const;

  // What the source would get from a typical destination.
  double GetExpectedRate(const Source& source) const;
  // The time in which it should end.
  double GetGoalSeconds(const Source& source) const;
  // The rate that a trial should reach, or 0 if the source needs none.
  double GetTrialRate(const Source& source) const;
  // True if it, or most sources of its rack, have lately named a bottleneck of their own.
  bool SeemsLimitedAtSource(const Source& source) const;
  // True if no source is likely to leave its plan.
  bool AreRatesEven() const;

 private:
  void RecordSourceRate(Source& source, Duration interval);
  void RecordDestinationRates(const Source& source, Duration interval);
  void JudgeTrial(Source& source);
  double GetWeight(const Source& source) const;
  double GetSpeculativeRate(const Source& source) const;
  bool WasLimitedAtSource(const Source& source) const;
  bool IsAtOwnLimit(const Source& source, const records::SourceReport::Path& path) const;

  TimePoint now_;
  std::map<std::string, Source> sources_;
  std::map<std::string, Destination> destinations_;
  // The median of the measured sources' rates, and their number.
  double typical_rate_ = 0;
  size_t measured_count_ = 0;
  // By drain, the highest sum of its sources' rates.
  std::map<uint64_t, double> peak_drain_rates_;
};

}  // namespace cutover
