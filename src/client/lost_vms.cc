#include "client/lost_vms.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <thread>

#include "client/vm_operations.h"

namespace cutover {
namespace {

constexpr Duration kSuspensionTimeout = 30s;
constexpr Duration kPollInterval = 100ms;

std::map<std::string, uint64_t> GetLiveIncarnations(const v1::ListHostsReply& hosts) {
  std::map<std::string, uint64_t> incarnations;
  for (const v1::HostStatus& host : hosts.hosts()) {
    if (!host.info().is_fenced()) incarnations[host.info().name()] = host.info().incarnation();
  }
  return incarnations;
}

// A VM whose source died during an attempt is suspended until the destination ends the attempt.
absl::StatusOr<std::vector<v1::VmInfo>> WaitForLostVms(ClusterClient& client,
                                                       const std::set<std::string>& ended_hosts) {
  const TimePoint deadline = GetSteadyTime() + kSuspensionTimeout;
  while (true) {
    absl::StatusOr<std::vector<v1::VmInfo>> vms = ListVms(client);
    if (!vms.ok()) return vms;
    std::erase_if(*vms, [&](const v1::VmInfo& vm) {
      return (vm.state() != v1::VmInfo::LOST && vm.state() != v1::VmInfo::SUSPENDED) ||
             (!ended_hosts.contains(vm.host()) && !ended_hosts.contains(vm.source()));
    });
    const auto suspended = std::ranges::find(*vms, v1::VmInfo::SUSPENDED, &v1::VmInfo::state);
    if (suspended == vms->end()) return vms;
    if (GetSteadyTime() >= deadline) {
      return absl::UnavailableError(fmt::format("VM {} is still suspended between hosts {} and {}",
                                                suspended->spec().name(), suspended->source(),
                                                suspended->destination()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

absl::Status AddLostVms(ClusterClient& client, const v1::ListHostsReply& initial_hosts,
                        bool was_joined, v1::DrainStatus& drain) {
  const auto final_hosts = client.CallAnyHost<v1::ListHostsReply>(v1::ListHostsRequest());
  if (!final_hosts.ok()) return final_hosts.status();
  std::map<std::string, uint64_t> final_incarnations = GetLiveIncarnations(*final_hosts);
  std::set<std::string> ended_hosts;
  for (const auto& [name, incarnation] : GetLiveIncarnations(initial_hosts)) {
    if (final_incarnations[name] != incarnation) ended_hosts.insert(name);
  }
  for (const v1::HostStatus& host : final_hosts->hosts()) {
    if (was_joined) ended_hosts.insert(host.info().name());
  }
  for (const v1::HostDrainStatus& host : drain.hosts()) {
    if (host.state() == v1::HOST_DRAIN_STATE_FENCED) ended_hosts.insert(host.name());
  }
  const auto vms =
      ended_hosts.empty() ? std::vector<v1::VmInfo>() : WaitForLostVms(client, ended_hosts);
  if (!vms.ok()) return vms.status();
  for (const v1::VmInfo& vm : *vms) {
    v1::LostVm& lost = *drain.add_lost_vms();
    lost.set_name(vm.spec().name());
    lost.set_host(vm.host());
  }
  drain.mutable_progress()->set_lost_vm_count(vms->size());
  drain.set_is_loss_checked(true);
  return absl::OkStatus();
}

}  // namespace cutover
