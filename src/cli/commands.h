#pragma once

namespace cutover {

class CommandTree;

// Each is defined in the file of its command group, and called by RunCli.
void AddBenchCommand(CommandTree& tree);
void AddCertificateCommand(CommandTree& tree);
void AddClusterCommands(CommandTree& tree);
void AddCompletionCommand(CommandTree& tree);
void AddDemoCommand(CommandTree& tree);
void AddDrainCommands(CommandTree& tree);
void AddGuestCommand(CommandTree& tree);
void AddHostCommands(CommandTree& tree);
void AddMigrateCommand(CommandTree& tree);
void AddRebalanceCommand(CommandTree& tree);
void AddRolloutCommands(CommandTree& tree);
void AddVmCommands(CommandTree& tree);
void AddSimulateCommand(CommandTree& tree);

// Runs the `cutover` program and returns its exit status.
int RunCli(int argument_count, const char* const* arguments);

}  // namespace cutover
