// Operator commands that overlap a restore of the directory.
#include <gtest/gtest.h>

#include "drain/commands/drain_client.h"
#include "simulator/testbed.h"

namespace cutover::simulator {
namespace {

TEST(RestoredCommandTest, CordonThatARestoreErasesBeforeItsHostSeesItIsWrittenAgain) {
  WorldOptions options = CreateWorldOptions(2);
  options.directory.election_duration = 1ms;
  for (VirtualHostOptions& host : options.hosts) host.has_drain_agent = true;
  Testbed testbed(options);
  World& world = testbed.GetWorld();
  VirtualHost& server = testbed.GetHost(0);
  VirtualHost& target = testbed.GetHost(1);
  const auto client =
      DrainClient::Create(CreateDrainEnvironment(server.GetProcess(), server.GetStoreClient()), 3s);
  world.RunFor(1s);
  const MemoryDatabase::Backup backup = world.GetDirectory().GetDatabase().CreateBackup();

  target.GetProcess().Pause();
  const auto status = std::make_shared<std::optional<absl::Status>>();
  server.GetProcess().Post([&] {
    client->SetCordon(CreateCordonRequest({target.GetName()}, true),
                      [status](const auto& reply) { *status = reply.status(); });
  });
  world.RunFor(170ms);
  world.GetDirectory().SetAllMembersUp(false);
  testbed.RestoreDirectory(backup);
  world.GetDirectory().SetAllMembersUp(true);
  world.RunFor(1ms);
  target.GetProcess().Resume();

  EXPECT_EQ(testbed.Await(status), absl::OkStatus());
  EXPECT_TRUE(target.GetDrainAgent().IsCordoned());
}

}  // namespace
}  // namespace cutover::simulator
