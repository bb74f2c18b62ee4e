#include "runner/node_controller.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "runner/status_callbacks.h"

namespace cutover {
namespace {

constexpr Duration kFenceDelay = 1s;

void AddStatus(const runner::HostStatus& status, runner::HostStatus& total) {
  for (int index = 0; index < runner::HostStatus::descriptor()->field_count(); ++index) {
    const google::protobuf::FieldDescriptor* field = runner::HostStatus::descriptor()->field(index);
    const google::protobuf::Reflection& reflection = *runner::HostStatus::GetReflection();
    reflection.SetUInt64(&total, field,
                         reflection.GetUInt64(total, field) + reflection.GetUInt64(status, field));
  }
}

}  // namespace

NodeController::NodeController(Fleet& fleet, StoreClient& store,
                               std::vector<std::string> host_names, uint32_t member_count)
    : fleet_(fleet),
      store_(store),
      directory_(store, std::nullopt, kNoTimeout),
      host_names_(std::move(host_names)),
      member_count_(member_count),
      host_refs_(host_names_.size()) {
  for (uint32_t index = 0; index < GetHostCount(); ++index) {
    host_indexes_[host_names_[index]] = index;
  }
}

std::optional<uint32_t> NodeController::FindHost(const std::string& name) const {
  const auto entry = host_indexes_.find(name);
  if (entry == host_indexes_.end()) return std::nullopt;
  return entry->second;
}

std::string NodeController::GetName(Node node) const {
  return node.IsHost() ? host_names_[node.index] : fmt::format("etcd{}", node.index);
}

NodeState NodeController::GetState(Node node) const {
  const auto entry = states_.find(node);
  return entry == states_.end() ? NodeState::kRunning : entry->second;
}

bool NodeController::IsSettled() const {
  return fences_.empty() && std::ranges::none_of(states_, [](const auto& entry) {
           return entry.second == NodeState::kStarting;
         });
}

void NodeController::IdentifyHosts(Fleet::StatusCallback done) {
  runner::HostCommand command;
  command.mutable_identify();
  Broadcast(command, [this, done = std::move(done)](const Replies& replies) {
    for (const auto& [index, reply] : replies) {
      if (reply.ok()) host_refs_[index] = reply->host();
    }
    done(GetFirstError(replies));
  });
}

void NodeController::Apply(const std::vector<Node>& nodes, NodeAction action,
                           Fleet::StatusCallback done) {
  const Fleet::StatusCallback barrier = CreateBarrier(nodes.size(), std::move(done));
  for (const Node node : nodes) ApplyToNode(node, action, barrier);
}

void NodeController::ApplyToNode(Node node, NodeAction action, const Fleet::StatusCallback& done) {
  const NodeState state = GetState(node);
  if (action == NodeAction::kStart && state == NodeState::kDead) {
    StartNode(node, done);
    return;
  }
  if (action == NodeAction::kKill &&
      (state == NodeState::kRunning || state == NodeState::kPaused)) {
    if (node.IsHost()) RecordDeath(node.index, store_.GetTimers().Now());
    states_[node] = NodeState::kDead;
  } else if (action == NodeAction::kPause && state == NodeState::kRunning) {
    states_[node] = NodeState::kPaused;
  } else if (action == NodeAction::kResume && state == NodeState::kPaused) {
    states_.erase(node);
  } else {
    done(absl::OkStatus());
    return;
  }
  fleet_.ControlNode(node, action, done);
}

void NodeController::StartNode(Node node, const Fleet::StatusCallback& done) {
  states_[node] = NodeState::kStarting;
  fleet_.ControlNode(node, NodeAction::kStart, [this, node, done](const absl::Status& status) {
    if (status.ok() && node.IsHost()) {
      RecordStart(node.index, done);
      return;
    }
    states_[node] = status.ok() ? NodeState::kRunning : NodeState::kDead;
    if (node.IsHost()) FenceAfterDelay(node.index);
    done(status);
  });
}

void NodeController::RecordDeath(uint32_t host_index, TimePoint time) {
  const Node node = Node::CreateHost(host_index);
  const NodeState state = GetState(node);
  states_[node] = NodeState::kDead;
  if (state == NodeState::kDead || state == NodeState::kStarting) return;
  outages_.push_back({host_index, time});
}

void NodeController::RecordStart(uint32_t host_index, Fleet::StatusCallback done) {
  const Node node = Node::CreateHost(host_index);
  states_[node] = NodeState::kStarting;
  runner::HostCommand command;
  command.mutable_identify();
  fleet_.CallHost(
      host_index, command,
      [this, node, done = std::move(done)](const absl::StatusOr<runner::HostReply>& reply) {
        states_[node] = reply.ok() ? NodeState::kRunning : NodeState::kDead;
        if (reply.ok()) {
          host_refs_[node.index] = reply->host();
          for (HostOutage& outage : outages_) {
            if (outage.host_index != node.index) continue;
            outage.end = std::min(outage.end, store_.GetTimers().Now());
          }
          if (on_restart_) on_restart_(node.index);
        }
        done(reply.status());
      });
}

void NodeController::FenceAfterDelay(uint32_t host_index) {
  const std::pair key(host_index, host_refs_[host_index].incarnation());
  fences_[key] = store_.Schedule(kFenceDelay, [this, key] {
    fences_[key] =
        directory_.FenceHost(host_names_[key.first], key.second,
                             [this, key](const absl::StatusOr<HostView>&) { fences_.erase(key); });
  });
}

void NodeController::Broadcast(const runner::HostCommand& command, const RepliesCallback& done) {
  CallEachHost([command](uint32_t) { return command; }, done);
}

void NodeController::CallEachHost(
    const std::function<runner::HostCommand(uint32_t)>& create_command,
    const RepliesCallback& done) {
  CallHosts(create_command, /*includes_paused=*/true, done);
}

void NodeController::GetStatus(
    const std::function<void(const runner::HostStatus&, const absl::Status&)>& done) {
  runner::HostCommand command;
  command.mutable_get_status();
  CallHosts([command](uint32_t) { return command; }, /*includes_paused=*/false,
            [this, done](const Replies& replies) {
              runner::HostStatus total;
              for (const auto& [index, reply] : replies) {
                if (reply.ok()) AddStatus(reply->status(), total);
              }
              done(total, GetFirstError(replies));
            });
}

void NodeController::CallHosts(const std::function<runner::HostCommand(uint32_t)>& create_command,
                               bool includes_paused, const RepliesCallback& done) {
  std::vector<uint32_t> hosts;
  for (uint32_t index = 0; index < GetHostCount(); ++index) {
    const NodeState state = GetState(Node::CreateHost(index));
    if (state == NodeState::kRunning || (includes_paused && state == NodeState::kPaused)) {
      hosts.push_back(index);
    }
  }
  const auto replies = std::make_shared<Replies>();
  const Fleet::StatusCallback barrier =
      CreateBarrier(hosts.size(), [replies, done](const absl::Status&) { done(*replies); });
  for (const uint32_t index : hosts) {
    fleet_.CallHost(index, create_command(index),
                    [replies, barrier, index](const absl::StatusOr<runner::HostReply>& reply) {
                      replies->emplace(index, reply);
                      barrier(absl::OkStatus());
                    });
  }
}

absl::Status NodeController::GetFirstError(const Replies& replies) const {
  for (const auto& [index, reply] : replies) {
    if (!reply.ok()) return AddContext(host_names_[index], reply.status());
  }
  return absl::OkStatus();
}

}  // namespace cutover
