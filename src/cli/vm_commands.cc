#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>

#include "base/check.h"
#include "base/units.h"
#include "cli/attempt_output.h"
#include "cli/cluster_handler.h"
#include "cli/commands.h"
#include "cli/memory_option.h"
#include "cli/native_guest_commands.h"
#include "cli/vm_attribute_options.h"
#include "cli/vm_channels.h"
#include "client/host_operations.h"
#include "client/image_file.h"
#include "client/vm_changes.h"
#include "client/vm_operations.h"
#include "directory/records/names.h"
#include "directory/records/vm_attributes.h"
#include "directory/recovery/generation.h"
#include "hypervisor/guest_memory.h"
#include "rpc/enum_names.h"

namespace cutover {
namespace {

using nlohmann::ordered_json;

struct CreateArguments {
  std::string name;
  std::string host;
  std::string memory;
  VmAttributeOptions attributes;
  std::string pool;
  std::optional<std::string> image_path;
  std::vector<std::string> program_arguments;
};

struct UpdateArguments {
  std::string name;
  VmAttributeOptions attributes;
  bool clears_affinity_group = false;
  bool clears_anti_affinity_group = false;
  std::vector<std::string> removed_label_keys;
};

// An empty list selects every VM.
struct VmFilter {
  HostFilter hosts;
  std::vector<std::string> states;
};

struct DestroyArguments {
  std::string name;
  std::optional<std::string> id;
};

ordered_json FormatVm(const v1::VmInfo& vm) {
  ordered_json object;
  object["name"] = vm.spec().name();
  object["host"] = vm.host();
  object["epoch"] = vm.epoch();
  object["state"] = GetEnumName(vm.state());
  object["memory_bytes"] = vm.spec().memory_bytes();
  for (const auto& [key, value] :
       {std::pair("source", &vm.source()), std::pair("destination", &vm.destination()),
        std::pair("pool", &vm.spec().pool())}) {
    if (!value->empty()) object[key] = *value;
  }
  AddAttributesToJson(vm.spec(), object);
  if (vm.needs_decision()) object["needs_decision"] = true;
  if (vm.state() == v1::VmInfo::EXITED) object["exit_status"] = vm.exit().status();
  if (vm.state() == v1::VmInfo::CRASHED) object["crash_reason"] = vm.exit().crash_reason();
  return object;
}

void PrintVmTable(const std::vector<v1::VmInfo>& vms) {
  std::vector<std::vector<std::string>> rows = {
      {"NAME", "HOST", "EPOCH", "STATE", "MEMORY", "ATTEMPT"}};
  for (const v1::VmInfo& vm : vms) {
    rows.push_back({vm.spec().name(), vm.host(), std::to_string(vm.epoch()),
                    GetEnumName(vm.state()), FormatSize(vm.spec().memory_bytes()),
                    vm.source().empty() ? "" : vm.source() + " -> " + vm.destination()});
  }
  PrintTable(rows);
}

absl::StatusOr<int> PrintVm(const absl::StatusOr<v1::VmInfo>& vm, bool is_json) {
  if (!vm.ok()) return vm.status();
  if (is_json) {
    PrintJson(FormatVm(*vm));
  } else {
    PrintVmTable({*vm});
    PrintAttributes(vm->spec());
    if (vm->has_exit()) fmt::print("{}\n", DescribeExit(vm->spec().name(), vm->exit()));
  }
  return kExitSuccess;
}

absl::StatusOr<int> RunCreate(ClusterClient& client, const CreateArguments& arguments,
                              bool is_json) {
  const absl::StatusOr<uint64_t> size_bytes = ParseMemoryOption("--memory", arguments.memory);
  if (!size_bytes.ok()) return size_bytes.status();
  if (*size_bytes == 0 || *size_bytes > kMaxVmMemoryBytes) {
    return absl::InvalidArgumentError(fmt::format("--memory: {} is not above 0 and at most {}",
                                                  arguments.memory, FormatSize(kMaxVmMemoryBytes)));
  }
  absl::StatusOr<v1::VmSpec> spec = arguments.attributes.CreateSpec();
  if (!spec.ok()) return spec.status();
  spec->set_name(arguments.name);
  spec->set_memory_bytes((*size_bytes + kPageSize - 1) / kPageSize * kPageSize);
  spec->set_pool(arguments.pool);
  auto file = arguments.image_path ? ReadImageFile(*arguments.image_path) : std::string();
  if (!file.ok()) return file.status();
  return PrintVm(
      CreateVm(client, *spec, arguments.host, {*std::move(file), arguments.program_arguments}),
      is_json);
}

absl::StatusOr<int> RunUpdate(ClusterClient& client, const UpdateArguments& arguments,
                              bool is_json) {
  absl::StatusOr<v1::UpdateVmRequest> request = arguments.attributes.CreateUpdateRequest();
  if (!request.ok()) return request.status();
  if (arguments.clears_affinity_group) request->set_affinity_group("");
  if (arguments.clears_anti_affinity_group) request->set_anti_affinity_group("");
  for (const std::string& key : arguments.removed_label_keys) {
    CUTOVER_RETURN_IF_ERROR(ValidateLabelKey(key));
    request->add_removed_label_keys(key);
  }
  if (request->ByteSizeLong() == 0) {
    return absl::InvalidArgumentError(
        "no attribute is given; 'cutover vm update --help' lists the options");
  }
  return PrintVm(UpdateVm(client, arguments.name, *std::move(request)), is_json);
}

absl::StatusOr<std::vector<v1::VmInfo>> SelectVms(ClusterClient& client, const VmFilter& filter,
                                                  bool accepts_unknown_state) {
  std::set<std::string> host_names;
  if (!filter.hosts.names.empty() || !filter.hosts.racks.empty()) {
    const absl::StatusOr<std::vector<HostReport>> hosts = SelectHosts(client, filter.hosts);
    if (!hosts.ok()) return hosts.status();
    if (hosts->empty()) return std::vector<v1::VmInfo>();
    for (const HostReport& host : *hosts) host_names.insert(host.status.info().name());
  }
  absl::StatusOr<std::vector<v1::VmInfo>> vms = ListVms(client, host_names, accepts_unknown_state);
  if (!vms.ok()) return vms;
  std::erase_if(*vms, [&](const v1::VmInfo& vm) {
    return !filter.states.empty() &&
           std::ranges::count(filter.states, GetEnumName(vm.state())) == 0;
  });
  return vms;
}

absl::StatusOr<int> RunList(ClusterClient& client, const VmFilter& filter, bool is_json) {
  absl::StatusOr<std::vector<v1::VmInfo>> vms =
      SelectVms(client, filter, std::ranges::count(filter.states, "unknown") > 0);
  // An incomplete list is printed, and the command fails.
  const absl::Status status = vms.status();
  if (IsRecoveryError(status)) {
    VmFilter partial_filter = filter;
    partial_filter.hosts.accepts_partial_racks = true;
    vms = SelectVms(client, partial_filter, /*accepts_unknown_state=*/true);
  }
  if (!vms.ok()) return vms.status();
  if (is_json) {
    ordered_json list = ordered_json::array();
    for (const v1::VmInfo& vm : *vms) list.push_back(FormatVm(vm));
    PrintJson(list);
  } else {
    PrintVmTable(*vms);
  }
  CUTOVER_RETURN_IF_ERROR(status);
  return kExitSuccess;
}

absl::StatusOr<int> RunShow(ClusterClient& client, const std::string& name, bool is_json) {
  return PrintVm(GetVm(client, name), is_json);
}

absl::StatusOr<int> RunDestroy(ClusterClient& client, const DestroyArguments& arguments,
                               bool is_json) {
  const std::string& name = arguments.name;
  uint64_t id = 0;
  if (arguments.id && (!absl::SimpleHexAtoi(*arguments.id, &id) || id == 0)) {
    return absl::InvalidArgumentError(
        fmt::format("--id: '{}' is not a 64-bit hexadecimal number above 0", *arguments.id));
  }
  CUTOVER_RETURN_IF_ERROR(DestroyVm(client, name, id));
  if (is_json) {
    PrintJson({{"name", name}, {"destroyed", true}});
  } else {
    fmt::print("{} destroyed\n", name);
  }
  return kExitSuccess;
}

absl::StatusOr<int> RunHistory(ClusterClient& client, const std::string& name, bool is_json) {
  CUTOVER_RETURN_IF_ERROR(ValidateName("VM", name));
  v1::GetVmHistoryRequest request;
  request.set_name(name);
  const auto reply = client.CallAnyHost<v1::GetVmHistoryReply>(request);
  if (!reply.ok()) return reply.status();
  if (is_json) {
    ordered_json list = ordered_json::array();
    for (const v1::AttemptSummary& attempt : reply->attempts()) {
      list.push_back(FormatAttempt(attempt));
    }
    PrintJson(list);
  } else {
    PrintAttemptTable({reply->attempts().begin(), reply->attempts().end()});
  }
  return kExitSuccess;
}

void AddCreateCommand(CommandTree& tree, CLI::App& group) {
  auto arguments = std::make_shared<CreateArguments>();
  CLI::App& command = tree.AddCommand(
      group,
      {"create", "Create a VM that runs an image, or that `cutover guest` drives",
       "cutover vm create web --host r0h0 --memory 64MiB\n"
       "cutover vm create db --memory 1GiB --anti-affinity-group db --anti-affinity-scope rack"},
      WithCluster([arguments](ClusterClient& client, bool is_json) {
        return RunCreate(client, *arguments, is_json);
      }));
  command.add_option("NAME", arguments->name, "Name of the VM")->required();
  command.add_option("--host", arguments->host, "Its first host (default: placement chooses)")
      ->type_name("HOST");
  command.add_option("--memory", arguments->memory, "Its memory, rounded up to 4 KiB pages")
      ->type_name("SIZE")
      ->required();
  arguments->attributes.AddTo(command);
  command
      .add_option("--pool", arguments->pool,
                  "It may use hosts of this pool or of none (default: the pool of --host)")
      ->type_name("NAME");
  CLI::Option* image = command.add_option_function<std::string>(
      "--image", [arguments](const std::string& path) { arguments->image_path = path; },
      "A program that is linked with the guest SDK");
  command.add_option("ARGUMENT", arguments->program_arguments, "The program's arguments, after --")
      ->needs(image->type_name("FILE"));
}

void AddUpdateCommand(CommandTree& tree, CLI::App& group) {
  auto arguments = std::make_shared<UpdateArguments>();
  CLI::App& command = tree.AddCommand(
      group,
      {"update", "Change a VM's priority, groups or labels; the others stay, and it does not move",
       "cutover vm update web --priority 10 --affinity-group shop --label team=payments"},
      WithCluster([arguments](ClusterClient& client, bool is_json) {
        return RunUpdate(client, *arguments, is_json);
      }));
  command.add_option("NAME", arguments->name, "Name of the VM")->required();
  arguments->attributes.AddTo(command);
  command
      .add_flag("--clear-affinity-group", arguments->clears_affinity_group,
                "Removes it from its affinity group")
      ->excludes("--affinity-group");
  command
      .add_flag("--clear-anti-affinity-group", arguments->clears_anti_affinity_group,
                "Removes it from its anti-affinity group")
      ->excludes("--anti-affinity-group");
  command
      .add_option("--remove-label", arguments->removed_label_keys,
                  "Removes a label, and may be repeated")
      ->type_name("KEY")
      ->allow_extra_args(false);
}

void AddConsoleCommand(CommandTree& tree, CLI::App& group) {
  auto name = std::make_shared<std::string>();
  auto is_snapshot = std::make_shared<bool>();
  CLI::App& command = tree.AddCommand(
      group,
      {"console", "Follow the output of a VM's program until it ends", "cutover vm console web"},
      WithCluster([name, is_snapshot](ClusterClient& client, bool is_json) {
        return RunConsole(client, *name, !*is_snapshot, is_json);
      }));
  command.add_option("NAME", *name, "Name of the VM")->required();
  command.add_flag("--no-follow", *is_snapshot, "Print the output so far, and exit");
}

void AddListCommand(CommandTree& tree, CLI::App& group) {
  auto filter = std::make_shared<VmFilter>();
  CLI::App& command = tree.AddCommand(
      group,
      {"list", "List the VMs", "cutover vm list --json\ncutover vm list --rack 3 --state lost"},
      WithCluster([filter](ClusterClient& client, bool is_json) {
        return RunList(client, *filter, is_json);
      }));
  command.add_option("--host", filter->hosts.names, "Only the VMs of these hosts")
      ->type_name("HOST");
  command.add_option("--rack", filter->hosts.racks, "Only the VMs of these racks")->type_name("N");
  command.add_option("--state", filter->states, "Only the VMs in these states")
      ->transform(CLI::IsMember(
          {"running", "migrating", "suspended", "lost", "unknown", "exited", "crashed"},
          CLI::ignore_case));
}

void AddDestroyCommand(CommandTree& tree, CLI::App& group) {
  auto arguments = std::make_shared<DestroyArguments>();
  CLI::App& command = tree.AddCommand(
      group, {"destroy", "Destroy a VM, or free the name of a lost one", "cutover vm destroy web"},
      WithCluster([arguments](ClusterClient& client, bool is_json) {
        return RunDestroy(client, *arguments, is_json);
      }));
  command.add_option("NAME", arguments->name, "Name of the VM")->required();
  command
      .add_option("--id", arguments->id,
                  "Selects one of several VMs that have NAME after a restore of etcd")
      ->type_name("ID");
}

void AddNamedCommand(CommandTree& tree, CLI::App& group, const CommandSpec& spec,
                     absl::StatusOr<int> (*run)(ClusterClient&, const std::string&, bool)) {
  auto name = std::make_shared<std::string>();
  CLI::App& command =
      tree.AddCommand(group, spec, WithCluster([name, run](ClusterClient& client, bool is_json) {
                        return run(client, *name, is_json);
                      }));
  command.add_option("NAME", *name, "Name of the VM")->required();
}

}  // namespace

void AddVmCommands(CommandTree& tree) {
  CLI::App& group = tree.AddCommand(
      tree.GetRoot(), {"vm", "Create, inspect, update and destroy VMs", "cutover vm list"});
  AddCreateCommand(tree, group);
  AddUpdateCommand(tree, group);
  AddListCommand(tree, group);
  AddConsoleCommand(tree, group);
  AddNamedCommand(tree, group, {"show", "Show a VM's host, epoch and state", "cutover vm show web"},
                  RunShow);
  AddDestroyCommand(tree, group);
  AddNamedCommand(tree, group,
                  {"history", "Show a VM's latest migration attempts", "cutover vm history web"},
                  RunHistory);
  AddNamedCommand(tree, group,
                  {"channels", "Show a VM's ports and their other ends", "cutover vm channels web"},
                  PrintVmChannels);
}

}  // namespace cutover
