#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "bench/bench_settings.h"
#include "bench/rpc_connection.h"

namespace cutover {

// The coordinator's connections to the machines of a run. It admits them, has them start their
// nodes, declares a silent one dead, and takes it back when it joins again. It has the thread of
// its loop.
class MachineRoster {
 public:
  struct Handlers {
    // Runs once, when every machine has started its nodes or one has failed to.
    std::function<void(const absl::Status&)> on_started;
    // Receives phase hits and host exits.
    std::function<void(const bench::Request&, RpcCallback)> on_request;
    // The machine's nodes are dead. `time` is when it was last heard.
    std::function<void(uint32_t machine_index, TimePoint time)> on_machine_lost;
    // The machine has started its hosts again.
    std::function<void(uint32_t machine_index)> on_machine_returned;
    std::function<void(const std::string&)> log;
  };

  MachineRoster(EventLoop& loop, const BenchSettings& settings, Handlers handlers);

  // `local_stream` leads to this process's machine, which has index 0.
  absl::Status Start(std::unique_ptr<ByteStream> local_stream);

  // Fails with Unavailable if the machine is lost, or is lost before it answers.
  void Call(uint32_t machine_index, const bench::Request& request, const RpcCallback& done);

  // False once the machine has come back as a new process, without its ledgers.
  bool HasKeptLedgers(uint32_t machine_index) const {
    return !machines_[machine_index].was_restarted;
  }

  // Tells the other machines to exit.
  void Finish(const absl::Status& status);

 private:
  struct MachineState {
    std::unique_ptr<RpcConnection> connection;
    uint64_t process_nonce = 0;
    bool is_configured = false;
    bool was_restarted = false;
  };

  absl::Status Listen();
  void Accept();
  absl::Status Admit(const bench::Join& join, std::unique_ptr<RpcConnection>& connection);
  RpcConnection::Handlers CreateHandlers(uint32_t machine_index);
  void HandleRequest(const bench::Request& request, const RpcCallback& respond);
  void ConfigureAllIfJoined();
  void Configure(uint32_t machine_index, const std::function<void(const absl::Status&)>& done);
  void OnConnectionClosed(uint32_t machine_index, const absl::Status& reason);
  void CheckTimeouts();
  std::string GetMachineName(uint32_t machine_index) const;

  EventLoop& loop_;
  const BenchSettings& settings_;
  const Handlers handlers_;
  const uint64_t settings_hash_;
  bench::Request configure_request_;
  std::vector<MachineState> machines_;
  // Connections that have not joined, oldest first.
  std::list<std::unique_ptr<RpcConnection>> candidates_;
  FileDescriptor listener_;
  std::unique_ptr<FdWatch> listener_watch_;
  Timer timeout_timer_;
  TimePoint join_deadline_;
  TimePoint last_check_time_;
  bool have_all_joined_ = false;
};

}  // namespace cutover
