// Which of its candidates a source names as witnesses.
#include "drain/commands/drain_client.h"
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

using testing::UnorderedElementsAre;
using Racks = std::array<uint32_t, 4>;

// The candidates are kPeerHost, which holds a VM, and kSpareHost.
class WitnessSelectionTest : public TranscriptTest {
 protected:
  static WorldOptions CreateRackOptions(const Racks& racks) {
    WorldOptions options = CreateOptions();
    for (size_t index = 0; index < racks.size(); ++index) {
      options.hosts[index].has_drain_agent = true;
      options.hosts[index].rack = racks[index];
    }
    return options;
  }

  explicit WitnessSelectionTest(const Racks& racks = {})
      : TranscriptTest(kPeerHost, CreateRackOptions(racks)) {}

  void CordonHost(uint32_t host) {
    client_->SetCordon(CreateCordonRequest({GetHost(host).GetName()}, true),
                       [](const auto& reply) { EXPECT_TRUE(reply.ok()); });
    RunFor(1s);
  }

  std::vector<uint32_t> MigrateAndListWitnesses() {
    RunFor(1s);
    const v1::AttemptSummary summary = Migrate(guest_, kDestination);
    EXPECT_THAT(summary, IsCompleted());
    std::vector<uint32_t> indexes;
    for (const HostRef& host : GetExecutionChecker().GetWitnesses({guest_, summary.epoch()})) {
      indexes.push_back(GetWorld().FindHost(host.name).GetIndex());
    }
    return indexes;
  }

  const std::unique_ptr<DrainClient> client_ =
      DrainClient::Create(GetWorld().GetOperatorEnvironment(), 10s);
};

TEST_F(WitnessSelectionTest, OmitsACordonedHost) {
  CordonHost(kPeerHost);
  EXPECT_THAT(MigrateAndListWitnesses(), UnorderedElementsAre(kSpareHost));
}

TEST_F(WitnessSelectionTest, OmitsAStoppingHost) {
  VirtualHost& host = GetHost(kSpareHost);
  host.GetProcess().Post([&host] { host.GetDrainAgent().BeginShutdown(); });
  EXPECT_THAT(MigrateAndListWitnesses(), UnorderedElementsAre(kPeerHost));
}

TEST_F(WitnessSelectionTest, PrefersACordonedHostWithVmsToADrainedOne) {
  CordonHost(kPeerHost);
  CordonHost(kSpareHost);
  EXPECT_THAT(MigrateAndListWitnesses(), UnorderedElementsAre(kPeerHost));
}

class TwoRackWitnessTest : public WitnessSelectionTest {
 protected:
  TwoRackWitnessTest() : WitnessSelectionTest({0, 1, 1, 0}) {}
};

TEST_F(TwoRackWitnessTest, KeepsTheOnlyCandidateOutsideTheDestinationsRackAlthoughItIsDrained) {
  CordonHost(kSpareHost);
  EXPECT_THAT(MigrateAndListWitnesses(), UnorderedElementsAre(kPeerHost, kSpareHost));
}

struct RackCase {
  Racks racks;
  std::vector<uint32_t> expected_witnesses;
};

class WitnessRackTest : public testing::WithParamInterface<RackCase>, public WitnessSelectionTest {
 protected:
  WitnessRackTest() : WitnessSelectionTest(GetParam().racks) {}
};

INSTANTIATE_TEST_SUITE_P(EachLayout, WitnessRackTest,
                         // A side whose rack is isolated with etcd needs the witness in that rack.
                         testing::Values(RackCase{{0, 1, 0, 2}, {kPeerHost, kSpareHost}},
                                         RackCase{{0, 1, 2, 1}, {kPeerHost, kSpareHost}},
                                         RackCase{{0, 1, 2, 2}, {kPeerHost, kSpareHost}},
                                         // Either side keeps a witness if the other's rack fails.
                                         RackCase{{0, 1, 0, 1}, {kPeerHost, kSpareHost}},
                                         RackCase{{0, 0, 0, 1}, {kPeerHost, kSpareHost}}));

TEST_P(WitnessRackTest, KeepsAWinnersQuorumIfTheRackOfASideFails) {
  EXPECT_THAT(MigrateAndListWitnesses(),
              testing::UnorderedElementsAreArray(GetParam().expected_witnesses));
}

}  // namespace
}  // namespace cutover::simulator
