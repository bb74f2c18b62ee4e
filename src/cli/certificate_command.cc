#include <fmt/format.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/units.h"
#include "cli/command_tree.h"
#include "cli/commands.h"
#include "client/client_directory.h"

namespace cutover {
namespace {

struct IssueArguments {
  std::string role;
  std::string name;
  std::string output_directory;
  std::string lifetime = "720h";
  std::string authority_key_file;
};

absl::StatusOr<int> RunIssue(const IssueArguments& arguments, const CommandContext& context) {
  const absl::StatusOr<Identity> identity =
      ParseIdentityUri(fmt::format("{}{}/{}", kIdentityUriPrefix, arguments.role, arguments.name));
  if (!identity.ok()) return identity.status();
  const absl::StatusOr<Duration> lifetime = ParseDuration(arguments.lifetime);
  if (!lifetime.ok() || *lifetime < 1s) {
    return absl::InvalidArgumentError(fmt::format(
        "--lifetime is '{}'; expected a duration of at least 1s, such as 24h", arguments.lifetime));
  }
  CUTOVER_RETURN_IF_ERROR(WriteClientDirectory(
      context.cluster_directory, arguments.authority_key_file,
      {.identity = *identity, .lifetime = std::chrono::floor<std::chrono::seconds>(*lifetime)},
      arguments.output_directory));
  const std::string uri = FormatIdentityUri(*identity);
  if (context.is_json) {
    PrintJson({{"identity", uri}, {"cluster", arguments.output_directory}});
  } else {
    std::cout << fmt::format("Issued {}. Use it with --cluster {}\n", uri,
                             arguments.output_directory);
  }
  return kExitSuccess;
}

}  // namespace

void AddCertificateCommand(CommandTree& tree) {
  const std::string example =
      "cutover certificate issue guest web --output /tmp/web\n"
      "cutover certificate issue reader dashboard --output /tmp/dashboard --lifetime 24h";
  CLI::App& group =
      tree.AddCommand(tree.GetRoot(), {"certificate", "Issue client certificates", example});
  auto arguments = std::make_shared<IssueArguments>();
  CLI::App& command = tree.AddCommand(
      group, {"issue", "Write a directory for --cluster with a new key and certificate", example},
      [arguments](const CommandContext& context) { return RunIssue(*arguments, context); });
  command.add_option("ROLE", arguments->role, "What its holder may do")
      ->transform(CLI::IsMember({"operator", "reader", "guest"}, CLI::ignore_case))
      ->required();
  command.add_option("NAME", arguments->name, "The holder; for a guest, its VM")->required();
  command
      .add_option("--output", arguments->output_directory,
                  "A new directory, or one whose certificate is to be renewed")
      ->type_name("DIR")
      ->required();
  command.add_option("--lifetime", arguments->lifetime, "It cannot be revoked before this ends")
      ->capture_default_str();
  command
      .add_option("--ca-key", arguments->authority_key_file,
                  "The key of a CA in the cluster's ca.crt (default: ca.key beside it)")
      ->type_name("FILE");
}

}  // namespace cutover
