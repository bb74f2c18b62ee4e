#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/attempt_output.h"
#include "cli/cluster_handler.h"
#include "cli/commands.h"
#include "client/migrate_operation.h"
#include "client/vm_changes.h"

namespace cutover {
namespace {

using nlohmann::ordered_json;

struct Arguments {
  std::string vm;
  MigrateOptions options;
  bool is_cancel = false;
};

std::string DescribeMove(const std::string& vm, const MigrateResult& result) {
  std::string text = fmt::format("{} moved from {} to {}", vm, result.source, result.host);
  if (const auto& attempt = result.attempt) {
    const std::chrono::microseconds pause(GetBlackoutMicroseconds(*attempt));
    text += fmt::format(": sent {}, paused for {}", FormatSize(attempt->wire_bytes()),
                        FormatDuration(pause));
    if (attempt->peer_stall_us() > 0) {
      text += fmt::format(", peers waited up to {}",
                          FormatDuration(std::chrono::microseconds(attempt->peer_stall_us())));
    }
  }
  return text;
}

absl::StatusOr<int> RunCancel(ClusterClient& client, const std::string& name, bool is_json) {
  const absl::StatusOr<v1::CancelMigrationReply> reply = CancelMigration(client, name);
  if (!reply.ok()) return reply.status();
  if (is_json) {
    const std::string& destination = reply->destination();
    PrintJson({{"name", name},
               {"cancelled", reply->was_cancelled()},
               {"destination", destination.empty() ? ordered_json() : ordered_json(destination)}});
  } else if (reply->was_cancelled()) {
    fmt::print("the move of {} is cancelled\n", name);
  } else {
    fmt::print("{} is not migrating\n", name);
  }
  return kExitSuccess;
}

absl::StatusOr<int> RunMigrate(ClusterClient& client, const Arguments& arguments, bool is_json) {
  if (arguments.is_cancel) return RunCancel(client, arguments.vm, is_json);
  const absl::StatusOr<MigrateResult> result = MigrateVm(client, arguments.vm, arguments.options);
  if (!result.ok()) return result.status();
  if (is_json) {
    PrintJson({{"name", arguments.vm},
               {"moved", result->has_moved},
               {"source", result->source},
               {"host", result->host},
               {"epoch", result->epoch},
               {"reason", result->reason},
               {"attempt", result->attempt ? FormatAttempt(*result->attempt) : ordered_json()}});
  } else if (result->has_moved) {
    fmt::print("{}\n", DescribeMove(arguments.vm, *result));
  }
  if (result->has_moved) return kExitSuccess;
  return absl::AbortedError(fmt::format("VM {} did not move: {}", arguments.vm, result->reason));
}

}  // namespace

void AddMigrateCommand(CommandTree& tree) {
  auto arguments = std::make_shared<Arguments>();
  CLI::App& command = tree.AddCommand(
      tree.GetRoot(),
      {"migrate", "Move a VM and wait: exit status 0 if it moved, 1 if not or if unknown",
       "cutover migrate web --to r1h0\ncutover migrate web --cancel"},
      WithCluster([arguments](ClusterClient& client, bool is_json) {
        return RunMigrate(client, *arguments, is_json);
      }));
  command.add_option("VM", arguments->vm, "Name of the VM")->required();
  command
      .add_option("--to", arguments->options.destination,
                  "The destination (default: placement chooses)")
      ->type_name("HOST");
  command.add_flag("--require-peers", arguments->options.require_peers,
                   "Refuse or abort if a peer of the VM stays unreachable for 5 s");
  command
      .add_flag("--cancel", arguments->is_cancel,
                "Abort the VM's attempt instead: exit status 1 if that has sealed")
      ->excludes("--to", "--require-peers");
}

}  // namespace cutover
