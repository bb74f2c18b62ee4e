#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <type_traits>
#include <vector>

#include "drain/rollout/rollout_agent.h"
#include "drain/rollout/rollout_client.h"
#include "simulator/testbed.h"

namespace cutover::simulator {

struct RolloutFleetOptions {
  uint64_t seed = 1;
  uint32_t host_count = 8;
  uint32_t hosts_per_rack = 4;
  uint64_t capacity_bytes = 0;
  // 0 means unlimited.
  uint64_t bandwidth_bytes_per_second = 0;
  // From the start of a host's command until its machine goes down, and from then until its daemon
  // starts.
  Duration patch_duration = 1s;
  Duration boot_duration = 3s;
  bool has_command = true;
  bool has_health_command = false;
  // Runs every VM that has a program. May be null.
  GuestProgram* program = nullptr;
  // Adjusts the world before it starts. May be null.
  std::function<void(WorldOptions&)> adjust_world = nullptr;
};

// Simulated hosts h0, h1, ... that run rollouts, on machines that can be patched and rebooted. It
// keeps its own record of what each machine went through, and adds a violation for a command that
// starts on a host with VMs, and for a reboot of one.
class RolloutFleet {
 public:
  struct MachineRecord {
    // Its boot id.
    uint32_t boot_count = 0;
    uint32_t command_count = 0;
    // Of those, the ones that went on to reboot it.
    uint32_t patch_count = 0;
    // From the start of a command until it has failed, or the daemon has started again.
    bool is_patching = false;
    // As in HostRecord.
    uint64_t completed_patch_incarnation = 0;
  };

  explicit RolloutFleet(RolloutFleetOptions options);

  Testbed& GetTestbed() { return testbed_; }
  World& GetWorld() { return testbed_.GetWorld(); }
  const MachineRecord& GetMachine(uint32_t index) const { return machines_.at(index); }
  uint32_t GetHostIndex(const std::string& name) { return GetWorld().FindHost(name).GetIndex(); }

  // Runs one method of a RolloutClient or a DrainClient to its end, on a host that is in service.
  template <typename Client, typename Request, typename Result,
            typename Reply = std::decay_t<Result>>
  Reply Call(void (Client::*method)(const Request&, std::function<void(Result)>),
             const Request& request) {
    const auto result = std::make_shared<std::optional<Reply>>();
    VirtualHost& host = FindServingHost();
    std::shared_ptr<Client> client;
    if constexpr (std::is_same_v<Client, DrainClient>) {
      client = DrainClient::Create(CreateEnvironment(host), kCallTimeout);
    } else {
      client = std::make_shared<Client>(CreateEnvironment(host), kCallTimeout);
    }
    host.GetProcess().Post([&host, client = std::move(client), method, request, result] {
      host.KeepRequest(client);
      (client.get()->*method)(request, [result](const auto& reply) { *result = reply; });
    });
    GetWorld().RunUntil([&] { return result->has_value() || host.IsDead(); }, 10 * kCallTimeout);
    return result->value_or(absl::UnavailableError("the serving host has died"));
  }

  // The stored record, without a request.
  records::RolloutRecord ReadRollout();
  records::RolloutMember ReadMember(uint32_t index);
  // Nullopt unless a host has the driver's record.
  std::optional<uint32_t> FindDriver();

  // Starts a new incarnation on the same boot, or on a new one. Either kills the running one, and a
  // reboot also a patch in progress.
  void RestartDaemon(uint32_t index);
  void Reboot(uint32_t index);

  // The hosts that are down, cordoned or being patched.
  uint32_t CountUnavailableHosts();

  // The result of a host's next command; nullopt lets it hang. Null means success.
  std::function<std::optional<absl::Status>(uint32_t index, MaintenanceRequest::Command)>
      decide_command;
  // These hosts stay off after their patch.
  std::set<uint32_t> unbootable_hosts;

 private:
  static constexpr Duration kCallTimeout = 3s;

  WorldOptions CreateOptions();
  static DrainEnvironment CreateEnvironment(VirtualHost& host);
  VirtualHost& FindServingHost();
  void StartAgentWhenReady(VirtualHost& host);
  RequestHandle RunCommand(VirtualHost& host, const MaintenanceRequest& request,
                           const DirectoryStatusCallback& done);
  void CheckIsEmpty(uint32_t index, const char* event);
  void FinishPatch(uint32_t index, uint32_t boot_count, uint64_t incarnation);

  RolloutFleetOptions options_;
  std::vector<MachineRecord> machines_;
  // The record of each host's latest incarnation.
  std::map<std::string, records::HostRecord> records_;
  Testbed testbed_;
};

}  // namespace cutover::simulator
