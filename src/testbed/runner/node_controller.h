#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "directory/records/fleet_directory.h"
#include "runner/fleet.h"

namespace cutover {

enum class NodeState : uint8_t { kRunning, kPaused, kDead, kStarting };

// The time from the death of an incarnation until its successor took commands.
struct HostOutage {
  uint32_t host_index = 0;
  TimePoint start;
  TimePoint end = kNever;
};

// The runner's view of which nodes are up, and its only way to change that. It also acts as the
// power controller that fences dead hosts. It has the runner's thread.
class NodeController {
 public:
  using Replies = std::map<uint32_t, absl::StatusOr<runner::HostReply>>;
  using RepliesCallback = std::function<void(const Replies&)>;

  NodeController(Fleet& fleet, StoreClient& store, std::vector<std::string> host_names,
                 uint32_t member_count);

  uint32_t GetHostCount() const { return static_cast<uint32_t>(host_names_.size()); }
  uint32_t GetMemberCount() const { return member_count_; }
  std::optional<uint32_t> FindHost(const std::string& name) const;
  // "r0h1" or "etcd2".
  std::string GetName(Node node) const;
  NodeState GetState(Node node) const;
  const v1::HostRef& GetHostRef(uint32_t host_index) const { return host_refs_[host_index]; }
  const std::vector<HostOutage>& GetOutages() const { return outages_; }
  // False while a node is starting, or a fence is not yet recorded.
  bool IsSettled() const;

  // The first error in `replies`, with its host's name.
  absl::Status GetFirstError(const Replies& replies) const;

  // Asks each host for its incarnation and address.
  void IdentifyHosts(Fleet::StatusCallback done);

  // Does nothing to a node whose state does not allow `action`. Callbacks may run within the call.
  void Apply(const std::vector<Node>& nodes, NodeAction action, Fleet::StatusCallback done);
  void FenceAfterDelay(uint32_t host_index);

  // Sends a command to each host that is running or paused.
  void Broadcast(const runner::HostCommand& command, const RepliesCallback& done);
  void CallEachHost(const std::function<runner::HostCommand(uint32_t)>& create_command,
                    const RepliesCallback& done);

  // The sums over the running hosts, and the first error of any that failed to answer.
  void GetStatus(const std::function<void(const runner::HostStatus&, const absl::Status&)>& done);

  // For changes that Apply did not cause.
  void RecordDeath(uint32_t host_index, TimePoint time);
  void RecordStart(uint32_t host_index, Fleet::StatusCallback done);

  // `callback` runs for each new incarnation, before any other command is sent to it.
  void SetRestartCallback(std::function<void(uint32_t host_index)> callback) {
    on_restart_ = std::move(callback);
  }

 private:
  void ApplyToNode(Node node, NodeAction action, const Fleet::StatusCallback& done);
  void CallHosts(const std::function<runner::HostCommand(uint32_t)>& create_command,
                 bool includes_paused, const RepliesCallback& done);
  void StartNode(Node node, const Fleet::StatusCallback& done);

  Fleet& fleet_;
  StoreClient& store_;
  FleetDirectory directory_;
  std::vector<std::string> host_names_;
  std::map<std::string, uint32_t> host_indexes_;
  uint32_t member_count_;
  std::vector<v1::HostRef> host_refs_;
  // Absent means running.
  std::map<Node, NodeState> states_;
  std::vector<HostOutage> outages_;
  // By host index and incarnation.
  std::map<std::pair<uint32_t, uint64_t>, RequestHandle> fences_;
  std::function<void(uint32_t)> on_restart_;
};

}  // namespace cutover
