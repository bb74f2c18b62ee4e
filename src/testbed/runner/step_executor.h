#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <memory>
#include <set>
#include <string>

#include "drain/commands/drain_client.h"
#include "runner/group_migration.h"
#include "runner/run_context.h"

namespace cutover {

// Takes a scenario's steps, as an operator would.
class StepExecutor {
 public:
  explicit StepExecutor(RunContext& context);

  // `done` runs when every step has ended, those with `wait = false` too.
  void Start(std::function<void()> done);

  // Starts no further step and cancels every drain. Start's callback no longer runs.
  void Abandon();

  PlanProgress GetProgress() const { return {context_.scenario.steps.size(), completed_count_}; }

  // The hosts that a drain has emptied, and that are still cordoned.
  const std::set<std::string>& GetDrainedHosts() const { return drained_hosts_; }

 private:
  // A step calls `on_started` once a later step can act on it, and then `on_ended`.
  struct StepCallbacks {
    std::function<void()> on_started;
    Fleet::StatusCallback on_ended;
  };

  void StartStep(size_t index);
  void Execute(const ScenarioStep& step, const StepCallbacks& callbacks);
  void Drain(const ScenarioStep& step, const StepCallbacks& callbacks);
  absl::Status RecordDrainResult(const v1::DrainStatus& status);
  void Uncordon(const ScenarioStep& step, const Fleet::StatusCallback& done);
  void CancelDrains(const Fleet::StatusCallback& done);
  void Restart(const ScenarioStep& step, const Fleet::StatusCallback& done);

  RunContext& context_;
  std::unique_ptr<DrainClient> drains_;
  std::list<GroupMigration> migrations_;
  std::set<std::string> cordoned_hosts_;
  std::set<std::string> drained_hosts_;
  uint64_t completed_count_ = 0;
  Fleet::StatusCallback on_step_ended_;
  bool is_abandoned_ = false;
};

}  // namespace cutover
