#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/cluster_handler.h"
#include "cli/commands.h"
#include "cutover/v1/api.pb.h"
#include "rpc/enum_names.h"

namespace cutover {
namespace {

using nlohmann::ordered_json;

constexpr Duration kPlanTimeout = 60s;
constexpr Duration kCallTimeout = std::chrono::hours(24 * 7);
constexpr Duration kProbeInterval = 1s;

absl::StatusOr<v1::RebalanceReply> RequestPlan(ClusterClient& client) {
  return client.CallAnyHost<v1::RebalanceReply>(v1::PlanRebalanceRequest(), kPlanTimeout);
}

// The host that has answered the plan runs it, for as long as it answers probes.
absl::StatusOr<v1::RebalanceReply> RequestRebalance(ClusterClient& client) {
  if (auto plan = RequestPlan(client); !plan.ok() || plan->moves().empty()) return plan;
  const std::string address = client.GetEndpoints().front();
  const auto is_silent = [&] {
    return IsConnectionError(
        client.GetRpc()
            .Call<v1::HostStatus>(address, v1::GetHostStatusRequest(), kDefaultCallTimeout)
            .status());
  };
  auto reply = client.GetRpc().Call<v1::RebalanceReply>(address, v1::RebalanceRequest(),
                                                        kCallTimeout, is_silent, kProbeInterval);
  if (!IsConnectionError(reply.status())) return reply;
  return absl::UnavailableError(
      fmt::format("the host that ran the rebalance did not answer, so some VMs may have moved; "
                  "repeat the command to continue ({})",
                  std::string(reply.status().message())));
}

ordered_json FormatUse(const v1::MemoryUse& use) {
  return {{"min", use.min()}, {"mean", use.mean()}, {"max", use.max()}};
}

ordered_json FormatReply(const v1::RebalanceReply& reply, bool is_dry_run) {
  ordered_json moves = ordered_json::array();
  for (const v1::RebalanceMove& move : reply.moves()) {
    moves.push_back({{"vm", move.vm()},
                     {"memory_bytes", move.memory_bytes()},
                     {"source", move.source()},
                     {"destination", move.destination()},
                     {"state", GetEnumName(move.state())}});
    if (!move.reason().empty()) moves.back()["reason"] = move.reason();
  }
  const auto& names = reply.unreachable_hosts();
  return {{"dry_run", is_dry_run},
          {"moves", moves},
          {"total_bytes", reply.total_bytes()},
          {"before", FormatUse(reply.before())},
          {"after", FormatUse(reply.after())},
          {"unreachable_hosts", std::vector<std::string>(names.begin(), names.end())}};
}

void PrintReply(const v1::RebalanceReply& reply, bool is_dry_run) {
  std::vector<std::vector<std::string>> rows = {{"VM", "MEMORY", "FROM", "TO", "STATE"}};
  for (const v1::RebalanceMove& move : reply.moves()) {
    rows.push_back(
        {move.vm(), FormatSize(move.memory_bytes()), move.source(), move.destination(),
         GetEnumName(move.state()) + (move.reason().empty() ? "" : ": " + move.reason())});
  }
  const auto describe = [](const v1::MemoryUse& use) {
    return fmt::format("{:.3g}% to {:.3g}%", 100 * use.min(), 100 * use.max());
  };
  if (reply.moves().empty()) {
    fmt::print("No move would even out the hosts, which use {} of their memory.\n",
               describe(reply.before()));
  } else {
    PrintTable(rows);
    fmt::print("\n{} moves ({}): the hosts {} {} of their memory, instead of {}.\n",
               reply.moves_size(), FormatSize(reply.total_bytes()),
               is_dry_run ? "would use" : "use", describe(reply.after()), describe(reply.before()));
  }
  if (!reply.unreachable_hosts().empty())
    fmt::print("Left out as unreachable: {}.\n", fmt::join(reply.unreachable_hosts(), ", "));
}

absl::StatusOr<int> RunRebalance(ClusterClient& client, bool is_dry_run, bool is_json) {
  const absl::StatusOr<v1::RebalanceReply> reply =
      is_dry_run ? RequestPlan(client) : RequestRebalance(client);
  if (!reply.ok()) return reply.status();
  is_json ? PrintJson(FormatReply(*reply, is_dry_run)) : PrintReply(*reply, is_dry_run);
  const auto failed_count =
      std::ranges::count(reply->moves(), v1::RebalanceMove::FAILED, &v1::RebalanceMove::state);
  if (failed_count == 0) return kExitSuccess;
  return absl::AbortedError(fmt::format("{} of {} moves failed; repeat the command to plan again",
                                        failed_count, reply->moves_size()));
}

}  // namespace

void AddRebalanceCommand(CommandTree& tree) {
  auto is_dry_run = std::make_shared<bool>();
  CLI::App& command = tree.AddCommand(
      tree.GetRoot(),
      {"rebalance",
       "Even out the hosts' memory with few moves, and wait: exit status 1 if one fails",
       "cutover rebalance --dry-run\ncutover rebalance"},
      WithCluster([is_dry_run](ClusterClient& client, bool is_json) {
        return RunRebalance(client, *is_dry_run, is_json);
      }));
  command.add_flag("--dry-run", *is_dry_run, "Print the moves, and change nothing");
}

}  // namespace cutover
