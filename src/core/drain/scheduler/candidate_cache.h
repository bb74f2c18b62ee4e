#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "drain/agent/local_vms.h"
#include "drain/snapshot_io.h"

namespace cutover {

// One source's bounded view of the fleet: the hosts that it names, and one page of the others. It
// has StoreClient's thread.
class CandidateCache {
 public:
  CandidateCache(StoreClient& store, std::string self_name);

  // Reads the named hosts and the current page, and replaces the candidates. It supersedes a
  // refresh that is in progress. `done` may destroy the cache.
  void Refresh(const std::set<std::string>& named_hosts, const PatchLevel& source_level,
               Duration timeout, DirectoryStatusCallback done);
  bool IsRefreshing() const { return request_ != nullptr; }

  // When the read began from which the candidates come.
  std::optional<TimePoint> GetReadTime() const { return read_time_; }
  // True if the candidates come from a read that began at or after `time`.
  bool WasReadSince(TimePoint time) const { return read_time_ && *read_time_ >= time; }

  // Makes the next refresh read the next page. Returns true if that wraps around to the first.
  bool AdvancePage();

  // Turns the reason why no candidate fits into one that is true of the fleet.
  std::string QualifyReason(const std::string& no_fit_reason) const;

  // DrainSnapshot::CheckNoRecordIsDelayed of the last read.
  const absl::Status& GetDelayStatus() const { return delay_status_; }

  // In random order, so that sources break ties differently.
  std::vector<Candidate>& GetCandidates() { return candidates_; }
  Candidate* FindCandidate(const std::string& name);

  // Counts this host's attempts, which a destination's usage may or may not show yet.
  // Call it once after each Refresh.
  void ReserveOutgoing(const LocalVms& vms);

 private:
  void Store(const DrainSnapshot& snapshot, const PatchLevel& source_level);

  StoreClient& store_;
  std::string self_name_;
  std::vector<Candidate> candidates_;
  absl::Status delay_status_;
  std::optional<TimePoint> read_time_;
  std::string page_start_;
  // Empty if the current page is the last.
  std::string next_page_start_;
  // True if the candidates are from a page that was the first and the last.
  bool has_whole_fleet_ = true;
  RequestHandle request_;
};

}  // namespace cutover
