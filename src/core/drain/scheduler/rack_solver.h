#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/clock.h"
#include "drain/scheduler/destination_table.h"
#include "drain/scheduler/rate_average.h"

namespace cutover {

// A lighter sender recovers too slowly from noise, and a heavier one overshoots into a queue.
inline constexpr double kMaxWeight = 4;

// Turns the reports of one drain's sources into their assignments (journal/rack-scheduler.md). It
// has no timers and does no I/O, and rebuilds its state from a few reports.
//
// - Sources share a full link by their remaining bytes, so that they end together.
// - A source follows the plan unless it is slower than the typical source and would end late.
// - One path cannot show which end is slow. So such a source first sends to one more host, as a
//   trial. If its rate does not rise, the limit is its own, and it keeps to the plan.
// - Otherwise the DestinationTable chooses for each of its next VMs, and attempts that would end
//   long after the rest are cancelled.
class RackSolver {
 public:
  // `candidates` may be empty while NeedsCandidates is false.
  records::Assignment Solve(const std::string& source_name, records::SourceReport report,
                            const CandidateList& candidates, TimePoint now);

  // True if the last Solve looked for another destination, and if it found none with room.
  bool NeedsCandidates() const { return needs_candidates_; }
  bool LacksRoom() const { return lacks_room_; }
  // Every host that a report names.
  std::set<std::string> ListNamedHosts() const;

 private:
  struct Trial {
    std::string destination;
    // The source's rate before the trial, and while it has a measurement of `destination`.
    double base_rate = 0;
    RateAverage rate;
    // Nothing but the assumed rate of a link suggests that the source could be faster.
    bool is_speculative = false;
  };

  struct Source {
    records::SourceReport report;
    TimePoint first_report_time = kNever;
    TimePoint report_time;
    uint64_t initial_bytes = 0;
    Duration window{};
    RateAverage rate;
    double peak_rate = 0;
    // The rate at which a trial gained nothing. It holds until `limit_expiry_time`.
    double limit_rate = 0;
    TimePoint limit_expiry_time;
    std::optional<Trial> trial;
    TimePoint next_trial_time;
    // A trial has shown that a destination was the cause.
    bool is_rebalanced = false;
    std::set<std::string> used_hosts;
    // Since when it has had an attempt that is worth cancelling.
    TimePoint straggler_time = kNever;

    bool IsMeasured() const { return rate.GetMeasuredTime() > window / 2; }
    double GetSeconds(double bytes_per_second) const {
      return static_cast<double>(report.remaining_bytes()) / bytes_per_second;
    }
  };

  bool IsActive(const Source& source) const;
  void RecordRates(Source& source, Duration interval);
  void UpdateTypicalRate();
  double GetProvenRate(const Source& source) const;
  double GetExpectedRate(const Source& source) const;
  double GetGoalSeconds(const Source& source) const;
  double GetWeight(const Source& source) const;
  bool AreRatesEven() const;
  bool ArePlannedVmsStarted() const;

  // The rate that a trial should reach, or 0 if the source needs none.
  double GetTrialRate(const Source& source) const;
  void StartTrial(Source& source, double trial_rate, const CandidateList& candidates);
  void JudgeTrial(Source& source);

  DestinationTable BuildTable(const Source& source, const CandidateList& candidates,
                              double idle_rate) const;
  // Nullopt if `vm` should wait, and null if the source must find a host for it.
  std::optional<DestinationTable::Row*> ChooseRow(const Source& source,
                                                  const DestinationTable::Vm& vm,
                                                  DestinationTable& table);
  void AssignMoves(Source& source, DestinationTable& table, records::Assignment& assignment);
  void CancelStraggler(Source& source, DestinationTable& table, records::Assignment& assignment);
  bool IsStraggler(const Source& source, const records::SourceReport::Path& path,
                   DestinationTable& table) const;

  TimePoint now_;
  TimePoint start_time_ = kNever;
  std::map<std::string, Source> sources_;
  // What each destination has received from all sources together.
  std::map<std::string, RateAverage> destination_rates_;
  // The median of the measured sources' rates, and their number.
  double typical_rate_ = 0;
  size_t measured_count_ = 0;
  // A trial has failed, so the sources are not all held back by their destinations.
  bool has_found_limit_ = false;
  bool needs_candidates_ = false;
  bool lacks_room_ = false;
};

}  // namespace cutover
