#pragma once

#include <absl/status/statusor.h>

#include <compare>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "cutover/internal/runner.pb.h"
#include "verify/run_facts.h"

namespace cutover {

// A host, by its index in GetHostNames, or a member of the directory.
struct Node {
  enum class Kind : uint8_t { kHost, kDirectoryMember };

  Kind kind = Kind::kHost;
  uint32_t index = 0;

  static Node CreateHost(uint32_t index) { return {Kind::kHost, index}; }
  static Node CreateMember(uint32_t index) { return {Kind::kDirectoryMember, index}; }
  bool IsHost() const { return kind == Kind::kHost; }
  auto operator<=>(const Node&) const = default;
};

enum class NodeAction : uint8_t {
  kKill,    // SIGKILL, also of a paused node.
  kStart,   // After kKill. A host starts empty, as a new incarnation; a member keeps its data.
  kPause,   // SIGSTOP.
  kResume,  // SIGCONT.
};

// A silent fault of the links between `target` and `remote`. Faults of one link add up.
struct LinkFaultRule {
  Node target;
  // Absent: every other host and member.
  std::optional<Node> remote;
  // Seen from `target`.
  bool drops_outbound = false;
  bool drops_inbound = false;
  // Added to each direction.
  Duration delay{};
  // Of each direction, and only between hosts.
  double loss_probability = 0;
  // If set, the links to the other hosts of the target's rack stay as they are.
  bool excludes_own_rack = false;

  bool operator==(const LinkFaultRule&) const = default;
};

struct LinkCondition {
  bool is_dropped = false;
  Duration delay{};
};

// What `rules` do to the traffic from `sender` to `receiver`, of which one is a member.
LinkCondition GetLinkCondition(const std::vector<LinkFaultRule>& rules, Node sender, Node receiver);

struct FleetUsage {
  // Of every host process so far, killed ones too.
  double cpu_seconds = 0;
  // The highest resident memory beyond guest pages that any host has had.
  uint64_t max_overhead_bytes = 0;
  // Of each host whose machine has answered. Empty in virtual time.
  std::map<HostIndex, CoreUsage> core_usage;
};

// The hosts and the directory of one run, as real processes or in virtual time. All of them are up
// before the runner starts. Calls and callbacks are on the runner's thread, and a callback may run
// from within its call.
class Fleet {
 public:
  using StatusCallback = std::function<void(const absl::Status&)>;
  using ReplyCallback = std::function<void(const absl::StatusOr<runner::HostReply>&)>;
  using LedgerCallback = std::function<void(std::string_view exported)>;
  using HostListCallback = std::function<void(const std::vector<uint32_t>&)>;

  virtual ~Fleet() = default;

  // Passes `command` to the host's HostAgent, in order, whatever link faults are in force. It waits
  // while the host is paused, and fails with Unavailable if the host is dead or dies first.
  virtual void CallHost(uint32_t host_index, const runner::HostCommand& command,
                        ReplyCallback done) = 0;

  // `done` runs once the action is in force, which for a host's kStart is once it takes commands.
  // The node may be the host that is waiting in PhaseListener::OnPhaseHit.
  virtual void ControlNode(Node node, NodeAction action, StatusCallback done) = 0;

  // Replaces every rule, also for nodes that start later. `done` runs once they are in force.
  virtual void SetLinkFaults(const std::vector<LinkFaultRule>& rules, StatusCallback done) = 0;

  // The index of the member that leads the directory, or an error during an election.
  virtual void FindDirectoryLeader(std::function<void(const absl::StatusOr<uint32_t>&)> done) = 0;

  virtual void MeasureUsage(std::function<void(const FleetUsage&)> done) = 0;

  // Passes the exported ledger of every incarnation of every host, killed ones too, to `on_ledger`,
  // and holds only a few at a time. `done` receives the hosts of which some ledger is gone, as
  // after a power loss.
  virtual void CollectLedgers(LedgerCallback on_ledger, HostListCallback done) = 0;
};

}  // namespace cutover
