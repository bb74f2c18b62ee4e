#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

// A pre-copy that goes on until Deliver, since the peer's host never hears of it. Each round
// waits for its last page.
class ChangedBlocksTest : public TranscriptTest, public testing::WithParamInterface<Mutation> {
 protected:
  ChangedBlocksTest() : TranscriptTest(kPeerHost, CreateHashingOptions()) {
    WritePage(kSharedPage, std::string(kPageSize, '.'));
    GetFabric().SetFilter([](const Transmission& transmission) {
      if (std::ranges::count(transmission.pages, kLastPage) > 0) return FilterAction::kHold;
      return DecodePacket(transmission.packet).Contains(wire::Control::kPrepare)
                 ? FilterAction::kDrop
                 : FilterAction::kDeliver;
    });
    migration_ = StartMigration(guest_, kDestination);
    RunFor(kRoundTime);
  }

  static WorldOptions CreateHashingOptions() {
    WorldOptions options = CreateOptions(GetParam());
    options.hosts[kSource].has_block_hashes = true;
    options.hosts[kSource].core.migration.spreads_handshakes = false;
    options.hosts[kSource].core.migration.final_budget_bytes = 0;
    options.hosts[kSource].core.migration.prepare_timeout = 100 * kRoundTime;
    return options;
  }

  void StoreAndRunRound(const std::string& data) {
    WritePage(kSharedPage, data);
    RunRound();
  }

  // Ends the round that is held, and holds the next.
  void RunRound() {
    WritePage(kLastPage, std::string(3, 0));
    GetFabric().ReleaseHeld();
    RunFor(kRoundTime);
  }

  v1::AttemptSummary FinishMigration() {
    EXPECT_FALSE(migration_->has_value());
    Deliver();
    const v1::AttemptSummary summary = Await(migration_);
    EXPECT_THAT(summary, IsCompleted());
    return summary;
  }

  static constexpr Duration kRoundTime = 20ms;
  Future<v1::AttemptSummary> migration_;
};

INSTANTIATE_TEST_SUITE_P(KeptAndBroken, ChangedBlocksTest,
                         testing::Values(Mutation::kNone, Mutation::kKeepBlockHashes));

TEST_P(ChangedBlocksTest, BlockThatTheGuestRestoresAfterAPeersWriteIsSentAgain) {
  StoreAndRunRound("old");
  EXPECT_THAT(Call(peer_, calls::WriteGrant(handle_, 0, "new")), Succeeded());
  RunRound();
  StoreAndRunRound("old");
  FinishMigration();
  EXPECT_EQ(ReadPage(kSharedPage), GetParam() == Mutation::kNone ? "old" : "new");
}

TEST_P(ChangedBlocksTest, LaterCopiesHaveOnlyTheChangedBlock) {
  for (int round = 100; round < 110; ++round) StoreAndRunRound(std::to_string(round));
  const v1::AttemptSummary summary = FinishMigration();
  EXPECT_GT(summary.round_count(), 10);
  EXPECT_LT(summary.wire_bytes(), 4 * kPageSize);
  EXPECT_EQ(ReadPage(kSharedPage), "109");
}

}  // namespace
}  // namespace cutover::simulator
