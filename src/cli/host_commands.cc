#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/units.h"
#include "cli/cluster_handler.h"
#include "cli/commands.h"
#include "client/confirmed_command.h"
#include "client/host_operations.h"
#include "directory/records/names.h"
#include "drain/commands/drain_client.h"

namespace cutover {
namespace {

using nlohmann::ordered_json;
using HostNames = std::vector<std::string>;

ordered_json FormatHost(const HostReport& host) {
  const v1::HostInfo& info = host.status.info();
  return {{"name", info.name()},
          {"rack", info.has_rack() ? ordered_json(info.rack()) : ordered_json()},
          {"state", host.GetState()},
          {"pid", info.pid()},
          {"metrics_url", info.metrics_url()},
          {"version", info.version()},
          {"vm_count", host.status.vm_count()},
          {"safe_to_reboot", host.status.safe_to_reboot()},
          {"cordoned", host.status.is_cordoned()},
          {"draining", host.status.is_draining()},
          {"incarnation", info.incarnation()},
          {"pool", info.pool()},
          {"api_address", info.api_address()},
          {"memory_bytes", info.memory_bytes()},
          {"reserved_bytes", host.status.reserved_bytes()},
          {"error", host.error}};
}

absl::StatusOr<int> RunList(ClusterClient& client, const HostFilter& filter, bool is_json) {
  const absl::StatusOr<std::vector<HostReport>> hosts = ListHosts(client, filter);
  if (!hosts.ok()) return hosts.status();
  if (is_json) {
    ordered_json list = ordered_json::array();
    for (const HostReport& host : *hosts) list.push_back(FormatHost(host));
    PrintJson(list);
    return kExitSuccess;
  }
  std::vector<std::vector<std::string>> rows = {
      {"NAME", "RACK", "STATE", "VMS", "MEMORY", "SAFE TO REBOOT", "VERSION", "PID"}};
  for (const HostReport& host : *hosts) {
    const v1::HostInfo& info = host.status.info();
    rows.push_back(
        {info.name(), info.has_rack() ? std::to_string(info.rack()) : "-",
         std::string(host.GetState()), std::to_string(host.status.vm_count()),
         FormatSize(host.status.reserved_bytes()) + " / " + FormatSize(info.memory_bytes()),
         host.status.safe_to_reboot() ? "yes" : "no", info.version(), std::to_string(info.pid())});
  }
  PrintTable(rows);
  return kExitSuccess;
}

HostNames ListNames(const std::vector<HostReport>& hosts) {
  HostNames names;
  for (const HostReport& host : hosts) names.push_back(host.status.info().name());
  return names;
}

// Prints what happened to each host, and returns the worst exit status.
int PrintResults(const HostNames& names, const std::vector<absl::Status>& results,
                 const std::string& action, bool is_json) {
  ordered_json list = ordered_json::array();
  int exit_status = kExitSuccess;
  for (size_t index = 0; index < names.size(); ++index) {
    const absl::Status& result = results[index];
    // Null stands for an unknown result.
    list.push_back({{"name", names[index]},
                    {action, IsRetryable(result) ? ordered_json() : ordered_json(result.ok())}});
    exit_status = std::max(exit_status, GetExitStatus(result));
    if (!result.ok()) PrintError(result);
    if (result.ok() && !is_json) fmt::print("{} {}\n", names[index], action);
  }
  if (is_json) PrintJson(list);
  return exit_status;
}

absl::StatusOr<int> RunCordon(ClusterClient& client, const HostFilter& filter, bool is_cordoned,
                              bool is_json) {
  HostNames names = filter.names;
  for (const std::string& name : names) CUTOVER_RETURN_IF_ERROR(ValidateName("host", name));
  if (!filter.racks.empty()) {
    const absl::StatusOr<std::vector<HostReport>> hosts = SelectHosts(client, filter);
    if (!hosts.ok()) return hosts.status();
    names = ListNames(*hosts);
  }
  CUTOVER_RETURN_IF_ERROR(
      SendConfirmedCommand<v1::SetCordonReply>(client, CreateCordonRequest(names, is_cordoned))
          .status());
  return PrintResults(names, std::vector<absl::Status>(names.size()),
                      is_cordoned ? "cordoned" : "uncordoned", is_json);
}

absl::StatusOr<int> RunRemove(ClusterClient& client, const HostNames& names, bool is_json) {
  v1::RemoveHostsRequest request;
  for (const std::string& name : names) {
    CUTOVER_RETURN_IF_ERROR(ValidateName("host", name));
    request.add_hosts(name);
  }
  CUTOVER_RETURN_IF_ERROR(client.SendCommand<v1::RemoveHostsReply>(request).status());
  return PrintResults(names, std::vector<absl::Status>(names.size()), "removed", is_json);
}

absl::StatusOr<int> RunFence(ClusterClient& client, const HostNames& names, bool is_json) {
  // A fence is permanent, so a mistyped name stops the whole command. The host that serves it
  // waits longer for a sign of life.
  const absl::StatusOr<std::vector<HostReport>> hosts =
      ListHosts(client, {.names = names, .silence_timeout = kShortHostSilenceTimeout});
  if (!hosts.ok()) return hosts.status();
  return PrintResults(ListNames(*hosts), FenceHosts(client, *hosts), "fenced", is_json);
}

void AddFilterOptions(CLI::App& command, HostFilter& filter) {
  command.add_option("HOST", filter.names, "Names of hosts");
  command.add_option("--rack", filter.racks, "The hosts of this rack; may be repeated")
      ->type_name("N")
      ->allow_extra_args(false);
}

void AddListCommand(CommandTree& tree, CLI::App& group) {
  auto filter = std::make_shared<HostFilter>();
  CLI::App& command = tree.AddCommand(group,
                                      {"list", "Ask the hosts for their state",
                                       "cutover host list --json\ncutover host list --rack 3"},
                                      WithCluster([filter](ClusterClient& client, bool is_json) {
                                        return RunList(client, *filter, is_json);
                                      }));
  AddFilterOptions(command, *filter);
}

void AddCordonCommand(CommandTree& tree, CLI::App& group, const CommandSpec& spec,
                      bool is_cordoned) {
  auto filter = std::make_shared<HostFilter>();
  CLI::App& command =
      tree.AddCommand(group, spec, WithCluster([=](ClusterClient& client, bool is_json) {
                        return RunCordon(client, *filter, is_cordoned, is_json);
                      }));
  AddFilterOptions(command, *filter);
  command.callback([filter] {
    if (filter->names.empty() && filter->racks.empty()) throw CLI::RequiredError("HOST or --rack");
  });
}

void AddHostsCommand(
    CommandTree& tree, CLI::App& group, const CommandSpec& spec,
    std::function<absl::StatusOr<int>(ClusterClient&, const HostNames&, bool)> run) {
  auto names = std::make_shared<HostNames>();
  CLI::App& command = tree.AddCommand(
      group, spec, WithCluster([names, run = std::move(run)](ClusterClient& client, bool is_json) {
        return run(client, *names, is_json);
      }));
  command.add_option("HOST", *names, "Names of hosts")->required();
}

}  // namespace

void AddHostCommands(CommandTree& tree) {
  CLI::App& group = tree.AddCommand(
      tree.GetRoot(), {"host", "List, cordon, fence and remove hosts", "cutover host list"});
  AddListCommand(tree, group);
  AddCordonCommand(tree, group,
                   {"cordon", "Stop hosts from taking VMs", "cutover host cordon r0h0 r0h1"}, true);
  AddCordonCommand(tree, group,
                   {"uncordon", "Let hosts take VMs again, and remove them from their drains",
                    "cutover host uncordon --rack 0"},
                   false);
  AddHostsCommand(tree, group,
                  {"fence",
                   "Declare hosts dead, once they are powered off. Their VMs become lost. Refused "
                   "for a host that still answers",
                   "cutover host fence r0h0"},
                  RunFence);
  AddHostsCommand(tree, group,
                  {"remove", "Take fenced hosts out of the fleet, until they start again",
                   "cutover host remove r0h0"},
                  RunRemove);
}

}  // namespace cutover
