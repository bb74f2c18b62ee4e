#pragma once

#include <functional>
#include <optional>

#include "drain/agent/drain_agent.h"
#include "drain/scheduler/destination_chooser.h"

namespace cutover {

// One call of DrainAgent::MigrateVm. It belongs to the host's thread, and must live until `done`
// runs or the host is destroyed. `done` may destroy it.
class SingleMigration {
 public:
  SingleMigration(StoreClient& store, LocalVms& vms, const std::string& self_name,
                  PatchLevel patch_level, MigrateVmRequest request,
                  std::function<void()> on_attempt, DrainAgent::MigrateCallback done);

  // Starts no further attempt. Returns false if one is in flight, which the caller must cancel.
  bool Cancel();

 private:
  std::optional<LocalVm> FindVm() const;
  void Begin();
  void StartTowardNamedHost(const absl::StatusOr<DrainSnapshot>& snapshot);
  void ReadPage();
  void StorePage(const absl::Status& status);
  void ChooseFromPage();
  void StartAttempt(const HostRef& destination);
  absl::Status CreateAbsenceError() const;
  void FinishAttempt(const HostRef& destination, const v1::AttemptSummary& summary);
  void Finish(const absl::StatusOr<v1::AttemptSummary>& result);

  StoreClient& store_;
  LocalVms& vms_;
  std::string self_name_;
  PatchLevel patch_level_;
  MigrateVmRequest request_;
  // Called before each attempt.
  std::function<void()> on_attempt_;
  DrainAgent::MigrateCallback done_;

  v1::VmSpec spec_;
  bool has_attempt_ = false;
  bool is_cancelled_ = false;
  CandidateCache cache_;
  // While a choice is being made: the page without this host's own attempts.
  std::optional<std::vector<Candidate>> reported_candidates_;
  // So that the choice is the same after its probe.
  uint64_t draw_seed_ = 0;
  ReachabilityTracker reachability_{store_.GetTimers(), vms_, [this] { ChooseFromPage(); }};
  FailureHistory failures_;
  std::optional<v1::AttemptSummary> last_summary_;
  // A host that fits but has already failed, for when no page has a better one.
  std::optional<HostRef> fallback_;
  // The first error of CandidateCache::GetDelayStatus, on any page.
  absl::Status delay_status_;
  RequestHandle request_handle_;
};

}  // namespace cutover
