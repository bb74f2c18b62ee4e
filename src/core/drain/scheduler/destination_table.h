#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/clock.h"
#include "drain/scheduler/candidate.h"
#include "drain/scheduler/rate_model.h"

namespace cutover {

// A scheduler uses no HostUsage that may be older.
inline constexpr Duration kMaxUsageAge = 2500ms;

// The hosts that may take VMs, with usages that count each attempt from before `usage_time`.
struct CandidateList {
  std::span<const Candidate> hosts;
  TimePoint usage_time;
};

// The candidates under the plans of all sources: when each will have received its load, and whether
// it has room for more. It points into its arguments.
class DestinationTable {
 public:
  using Vm = records::SourceReport::Vm;

  struct Row {
    const Candidate* candidate = nullptr;
    // What it can receive from all sources together, and what they have yet to send to it.
    double rate = 0;
    double load_bytes = 0;
    // The memory that is neither used nor promised. It is negative if too much is promised.
    int64_t free_bytes = 0;
    std::set<std::string_view> reserved_groups;
    // A report names it, and has a rate for it.
    bool is_reported = false;
    bool is_receiving = false;

    const std::string& GetName() const { return candidate->host.name; }
    double GetFinishSeconds(uint64_t extra_bytes = 0) const {
      return (load_bytes + static_cast<double>(extra_bytes)) / rate;
    }
  };

  using RowFilter = std::function<bool(const Row&)>;

  // A host that has never been a limit is taken to receive at about `assumed_rate`, or `idle_rate`
  // if it has no load. One that receives from a source which does not report here is taken to be
  // busy for `goal_seconds`.
  DestinationTable(const RateModel& model, const CandidateList& candidates, double assumed_rate,
                   double idle_rate, double goal_seconds);

  // Null if the host is no candidate.
  Row* FindRow(std::string_view name);
  std::map<std::string_view, Row>& GetRows() { return rows_; }

  // True if the source of `report` may move `vm` to `row`, as long as it has the memory.
  bool MayMove(const records::SourceReport& report, const Vm& vm, const Row& row) const;

  // The best host with room for `vm` that passes `filter`, or null. That is one that still ends
  // within `goal_seconds`, or else the one that ends first. Among the former, the source keeps to
  // as few as it can, so that its VMs stay together.
  Row* SelectRow(const records::SourceReport& report, const Vm& vm, double goal_seconds,
                 const RowFilter& filter);

  // The racks to which the source of `report` has an attempt.
  std::set<std::optional<uint32_t>> ListReceivingRacks(const records::SourceReport& report) const;

  // Plans `vm` for `destination`. It frees the memory of its planned host unless it `has_attempt`.
  void MoveVm(const records::SourceReport& report, const Vm& vm, Row& destination,
              bool has_attempt);

 private:
  void AddLoad(const RateModel::Source& source, bool is_active, TimePoint usage_time);
  void AssumeRates(double assumed_rate, double idle_rate, double goal_seconds);
  void AvoidSilentHosts(const RateModel& model);
  // The host to which MoveVm has taken another VM of the same group, or null.
  Row* FindGroupRow(const records::SourceReport& report, const Vm& vm);
  void ReserveGroup(Row& row, std::string_view group);

  std::map<std::string_view, Row> rows_;
  // The racks of each row's reserved_groups.
  std::set<std::pair<std::optional<uint32_t>, std::string_view>> rack_groups_;
  // By source and group id.
  std::map<std::pair<const records::SourceReport*, uint32_t>, std::string_view> group_hosts_;
};

}  // namespace cutover
