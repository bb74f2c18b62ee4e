#include "cli/commands.h"

#include "cli/command_tree.h"
#include "cli/output.h"
#include "rpc/grpc_runtime.h"

namespace cutover {

int RunCli(int argument_count, const char* const* arguments) {
  MakeOutputBlocking();
  ForwardGrpcLog(false);
  CommandTree tree({.name = "cutover",
                    .description = "Live-migrates VMs with their event channels, and drains racks.",
                    .example = "export CUTOVER_CLUSTER=/tmp/demo\n"
                               "cutover cluster up --racks 2 --hosts-per-rack 2\n"
                               "cutover vm create web --host r0h0 --memory 64MiB\n"
                               "cutover drain --rack 0"});
  AddClusterCommands(tree);
  AddHostCommands(tree);
  AddVmCommands(tree);
  AddMigrateCommand(tree);
  AddDrainCommands(tree);
  AddRebalanceCommand(tree);
  AddRolloutCommands(tree);
  AddGuestCommand(tree);
  AddCertificateCommand(tree);
  AddSimulateCommand(tree);
  AddBenchCommand(tree);
  AddDemoCommand(tree);
  AddCompletionCommand(tree);
  return tree.Run(argument_count, arguments);
}

}  // namespace cutover
