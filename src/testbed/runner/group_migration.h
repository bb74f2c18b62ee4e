#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "runner/run_context.h"

namespace cutover {

// One "migrate" step: it moves each of some VMs once, to wherever placement chooses, and retries
// through aborts and faults. A VM that is lost, or that a drain moves first, counts as done.
class GroupMigration {
 public:
  GroupMigration(RunContext& context, const ScenarioStep& step,
                 const std::vector<std::string>& vm_names, Fleet::StatusCallback done);

  // Starts no further attempt.
  void Abandon() { max_in_flight_ = 0; }

 private:
  struct Move {
    std::string vm_name;
    uint64_t vm_id = 0;
    // The owner when the step started.
    std::string source;
    uint32_t refusal_count = 0;
    RequestHandle request;
  };

  struct SourceQueue {
    std::deque<Move*> waiting_moves;
    uint32_t in_flight_count = 0;
  };

  void FindOwner(Move& move);
  void OnOwnerFound(Move& move, const VmView& view);
  void StartWaitingMoves(SourceQueue& queue);
  void OnAttemptEnded(Move& move, const absl::StatusOr<runner::HostReply>& reply);
  void Finish(Move& move, const absl::Status& status);

  RunContext& context_;
  FleetDirectory directory_;
  bool require_peers_;
  uint32_t max_in_flight_;
  std::deque<Move> moves_;
  std::map<std::string, SourceQueue> queues_;
  Fleet::StatusCallback on_move_finished_;
};

}  // namespace cutover
