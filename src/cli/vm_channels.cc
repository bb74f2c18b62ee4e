#include "cli/vm_channels.h"

#include <map>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/check.h"
#include "cli/output.h"
#include "client/vm_locator.h"
#include "client/vm_operations.h"
#include "directory/records/names.h"

namespace cutover {
namespace {

using Json = nlohmann::ordered_json;

// `remote` is null if that VM is destroyed.
Json FormatChannel(const v1::Channel& channel, const v1::VmInfo* remote) {
  return {{"port", channel.port()},
          {"state", channel.is_bound() ? "bound" : "unbound"},
          {"remote", remote != nullptr ? Json(remote->spec().name()) : Json()},
          {"remote_port", channel.is_bound() ? Json(channel.remote_port()) : Json()},
          {"remote_host", remote != nullptr ? Json(remote->host()) : Json()},
          {"pending", channel.is_pending()},
          {"masked", channel.is_masked()}};
}

std::string FormatCell(const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

}  // namespace

absl::StatusOr<int> PrintVmChannels(ClusterClient& client, const std::string& name, bool is_json) {
  CUTOVER_RETURN_IF_ERROR(ValidateName("VM", name));
  const auto reply =
      VmLocator(client, name).CallOwner<v1::ListChannelsReply>(v1::ListChannelsRequest());
  if (!reply.ok()) return reply.status();
  const absl::StatusOr<std::vector<v1::VmInfo>> vms =
      ListVms(client, {}, /*accepts_unknown_state=*/true);
  if (!vms.ok()) return vms.status();
  std::map<uint64_t, const v1::VmInfo*> vms_by_id;
  for (const v1::VmInfo& vm : *vms) vms_by_id[vm.spec().id()] = &vm;

  Json list = Json::array();
  std::vector<std::vector<std::string>> rows = {
      {"PORT", "STATE", "REMOTE", "REMOTE_PORT", "REMOTE_HOST", "PENDING", "MASKED"}};
  for (const v1::Channel& channel : reply->channels()) {
    list.push_back(FormatChannel(channel, vms_by_id[channel.remote_id()]));
    rows.emplace_back();
    for (const Json& value : list.back()) rows.back().push_back(FormatCell(value));
    if (!channel.has_backlog_size()) continue;
    list.back().update({{"state", "listening"}, {"backlog_size", channel.backlog_size()}});
    rows.back()[1] = "listening (" + std::to_string(channel.backlog_size()) + " waiting)";
  }
  is_json ? PrintJson(list) : PrintTable(rows);
  return kExitSuccess;
}

}  // namespace cutover
