#pragma once

#include <absl/status/status.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "bench/rpc_connection.h"
#include "event_loop/loop_thread.h"
#include "runner/host_agent.h"
#include "session/link_faults.h"
#include "workload/topology.h"

namespace cutover {

// A benchmark host's end of its control connection. It has its own thread, so link faults reach a
// host whose loop is held in a phase. Its methods are called on the host's thread.
class HostControl final : public PhaseListener {
 public:
  using CommandHandler = std::function<void(const runner::HostCommand&, HostAgent::ReplyCallback)>;

  // `ledger_descriptor` is set for a ledger in memory, which the machine must keep open.
  HostControl(EventLoop& host_loop, const Topology& topology, HostIndex host_index,
              std::optional<int> ledger_descriptor);
  ~HostControl() override;

  // A new connection replaces the last.
  absl::Status Listen(const std::filesystem::path& socket_path);

  // Commands wait until this call.
  void StartServing(CommandHandler handler);

  // They include the scenario's round trip and packet loss.
  const LinkFaults& GetLinkFaults() const { return link_faults_; }

  void OnPhaseHit(const runner::PhaseHit& hit) override;

 private:
  void Accept();
  void HandleRequest(const bench::Request& request, const RpcCallback& respond);
  void Execute(const runner::HostCommand& command, const RpcCallback& respond);
  void ApplyLinkRules(const bench::LinkRules& rules);

  EventLoop& host_loop_;
  const Topology& topology_;
  const HostIndex host_index_;
  const std::optional<int> ledger_descriptor_;
  LinkFaults link_faults_;

  // These belong to the host's thread.
  CommandHandler handler_;
  std::vector<std::function<void()>> waiting_commands_;

  // These belong to `thread_`.
  FileDescriptor listener_;
  std::unique_ptr<FdWatch> listener_watch_;
  std::unique_ptr<RpcConnection> connection_;

  LoopThread thread_{"bench-control", ThreadPriority::kNormal};
};

}  // namespace cutover
