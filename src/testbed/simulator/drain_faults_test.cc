// Ways in which a drain can stall or restart by itself.
#include "drain/commands/drain_client.h"
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

class DrainFaultsTest : public TranscriptTest {
 protected:
  static WorldOptions CreateDrainOptions() {
    WorldOptions options = CreateOptions();
    for (VirtualHostOptions& host : options.hosts) host.has_drain_agent = true;
    return options;
  }

  DrainFaultsTest() : TranscriptTest(kPeerHost, CreateDrainOptions()) {}

  void StartDrain(const std::vector<uint32_t>& hosts, uint32_t max_in_flight) {
    v1::StartDrainRequest request;
    for (const uint32_t host : hosts) request.add_hosts(GetHost(host).GetName());
    request.mutable_settings()->set_max_in_flight(max_in_flight);
    client_->StartDrain(request, [](const auto& response) { EXPECT_TRUE(response.ok()); });
    RunFor(500ms);
  }

  bool IsSafeToReboot(uint32_t host) { return GetHost(host).GetDrainAgent().IsSafeToReboot(); }

  const std::unique_ptr<DrainClient> client_ =
      DrainClient::Create(GetWorld().GetOperatorEnvironment(), 10s);
};

TEST_F(DrainFaultsTest, CancelledDrainStaysCancelledUntilItIsIssuedAgain) {
  HoldPage(kLastPage);
  StartDrain({kSource}, 1);
  v1::UpdateDrainsRequest cancel;
  cancel.set_action(v1::UpdateDrainsRequest::ACTION_CANCEL);
  client_->UpdateDrains(cancel, [](const auto& response) { EXPECT_TRUE(response.ok()); });
  RunFor(500ms);
  Deliver();
  RunFor(60s);
  EXPECT_EQ(WaitForOwner(guest_), kSource);
  EXPECT_EQ(GetAttempts().size(), 1);

  StartDrain({kSource}, 1);
  RunFor(5s);
  EXPECT_TRUE(IsSafeToReboot(kSource));
}

TEST_F(DrainFaultsTest, DrainReportsAVmThatDiesBeforeItsArrivalIsRecorded) {
  StartStalledMigration();
  StartDrain({kDestination}, 1);
  CutOffFromDirectory(kDestination);
  Deliver();
  RunUntilPhase(MigrationPhase::kGateOpened);
  for (const uint32_t host : {kSource, kDestination}) {
    GetHost(host).Kill();
    GetWorld().FenceHost(host);
  }
  RunFor(1s);
  const auto list = std::make_shared<std::optional<v1::DrainList>>();
  client_->ListDrains({}, [list](const auto& reply) { *list = reply.value(); });
  GetWorld().GetOperator().Wake();
  const v1::DrainStatus status = Await(list).drains(0);
  ASSERT_EQ(status.lost_vms_size(), 1);
  EXPECT_EQ(status.lost_vms(0).name(), GetVmName(guest_));
}

TEST_F(DrainFaultsTest, StalledHostDelaysNoOtherHost) {
  GetHost(kSource).GetProcess().Pause();
  StartDrain({kSource, kPeerHost}, 1);
  RunFor(10s);
  EXPECT_TRUE(IsSafeToReboot(kPeerHost));
  GetHost(kSource).GetProcess().Resume();
  RunFor(10s);
  EXPECT_TRUE(IsSafeToReboot(kSource));
}

TEST_F(DrainFaultsTest, StalledDestinationDoesNotKeepTheOnlySlot) {
  for (int count = 0; count < 6; ++count) CreateVm(kSource);
  GetHost(kDestination).GetProcess().Pause();
  StartDrain({kSource}, 1);
  RunFor(30s);
  EXPECT_TRUE(IsSafeToReboot(kSource));
}

}  // namespace
}  // namespace cutover::simulator
