#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "cutover/internal/scheduler.pb.h"
#include "drain/scheduler/candidate.h"

namespace cutover {

// A source reports this often, and counts as finished or dead after this long without a report.
inline constexpr Duration kReportInterval = 100ms;
inline constexpr Duration kReportTimeout = 1s;
// A scheduler uses no HostUsage that may be older.
inline constexpr Duration kMaxUsageAge = 2500ms;
// Measured rates are this uncertain, so a smaller excess over the goal moves no VM.
inline constexpr double kGoalTolerance = 1.1;

// The hosts that may take VMs, with usages that count each attempt from before `usage_time`.
struct CandidateList {
  std::span<const Candidate> hosts;
  TimePoint usage_time;
};

// True if a source must start another attempt of `vm_bytes` to keep a path of `rate` busy.
bool IsQueueShort(uint64_t in_flight_bytes, uint64_t vm_bytes, double rate);

// The candidates as one source sees them for one assignment: when each will have received its load,
// and whether it has room beside the VMs that are planned for it. It points into its arguments.
class DestinationTable {
 public:
  using Vm = records::SourceReport::Vm;

  struct Row {
    const Candidate* candidate = nullptr;
    // What it can receive from all sources together.
    double rate = 0;
    // What they have yet to send to it, and this source's part of that.
    uint64_t load_bytes = 0;
    uint64_t own_in_flight_bytes = 0;
    uint64_t own_planned_bytes = 0;
    // What is promised to VMs that its HostUsage does not count.
    uint64_t reserved_bytes = 0;
    std::set<std::string_view> reserved_groups;

    const std::string& GetName() const { return candidate->host.name; }
    double GetFinishSeconds(uint64_t extra_bytes = 0) const {
      return static_cast<double>(load_bytes + extra_bytes) / rate;
    }
    bool CanHold(const v1::VmSpec& vm) const;
    bool NeedsAttempt(const v1::VmSpec& vm) const {
      return IsQueueShort(own_in_flight_bytes, vm.memory_bytes(), rate);
    }
  };

  // The source could send at `expected_rate`, and should end within `goal_seconds`.
  DestinationTable(const records::SourceReport& report, const CandidateList& candidates,
                   double expected_rate, double goal_seconds);

  // Call it for the report of each source, and then SetRates.
  void AddLoad(const records::SourceReport& report, TimePoint report_time, TimePoint now);
  // `get_rate` returns 0 for a host that has not been measured. If that is idle, it gets
  // `idle_rate`.
  void SetRates(const std::function<double(const std::string& name)>& get_rate, double idle_rate);

  // Null if the host is no candidate, or the source has excluded it.
  Row* FindRow(std::string_view name);

  // The host that would have received `vm` first, among those that have room and pass `filter`.
  Row* FindEarliestFinish(const v1::VmSpec& vm, const std::function<bool(const Row&)>& filter);

  // Where `vm` should start now, or null if it should wait. That is its planned host if the source
  // can meet its goal there. Otherwise the source uses as few hosts as its goal needs, those of
  // `used_hosts` first, so that its VMs stay together.
  Row* SelectDestination(const Vm& vm, const std::set<std::string>& used_hosts);

  // Counts an attempt of `vm` toward `destination`.
  void AddAttempt(const Vm& vm, Row& destination);

 private:
  bool MeetsGoal(const Row& planned) const;
  std::vector<Row*> ListAlternatives(const Vm& vm, const std::set<std::string>& used_hosts);

  const records::SourceReport& report_;
  TimePoint usage_time_;
  double expected_rate_;
  double goal_seconds_;
  std::map<std::string_view, Row> rows_;
};

}  // namespace cutover
