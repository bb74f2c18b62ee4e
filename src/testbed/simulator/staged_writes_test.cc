// A peer stages every write, in a pre-copy that goes on while the test holds PREPARE.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

class StagedWritesTest : public TranscriptTest, public testing::WithParamInterface<Mutation> {
 protected:
  using PacketFilter = std::function<FilterAction(const DecodedPacket&)>;

  StagedWritesTest() : TranscriptTest(kPeerHost, CreateStagingOptions()) {
    GetFabric().SetFilter([this](const Transmission& transmission) {
      const DecodedPacket packet = DecodePacket(transmission.packet);
      if (!may_cut_ && packet.Contains(wire::Control::kPrepareReply)) return FilterAction::kDrop;
      return filter_ ? filter_(packet) : FilterAction::kDeliver;
    });
    migration_ = StartMigration(guest_, kDestination);
    RunFor(1s);
  }

  static WorldOptions CreateStagingOptions() {
    WorldOptions options = CreateOptions(GetParam());
    for (VirtualHostOptions& host : options.hosts) {
      MigrationOptions& migration = host.core.migration;
      migration.peer_write_policy = PeerWritePolicy::kStage;
      migration.min_staged_write_bytes = 1;
      migration.spreads_handshakes = false;
      migration.final_budget_bytes = 0;
      migration.prepare_timeout = 20s;
    }
    return options;
  }

  static bool IsRuleKept() { return GetParam() == Mutation::kNone; }

  void WriteAsPeer(const std::string& data) {
    EXPECT_THAT(Call(peer_, calls::WriteGrant(handle_, 0, data)), Succeeded());
    RunFor(20ms);
  }

  uint64_t GetCount(Counter counter) { return GetHost(kDestination).GetCounters().Get(counter); }

  void FinishMigration() {
    EXPECT_FALSE(migration_->has_value());
    may_cut_ = true;
    filter_ = nullptr;
    GetFabric().ReleaseHeld();
    EXPECT_THAT(Await(migration_), IsCompleted());
  }

  PacketFilter filter_;
  bool may_cut_ = false;
  Future<v1::AttemptSummary> migration_;
};

using WriteDigestTest = StagedWritesTest;
INSTANTIATE_TEST_SUITE_P(KeptAndBroken, WriteDigestTest,
                         testing::Values(Mutation::kNone, Mutation::kIgnoreWriteDigest));

TEST_P(WriteDigestTest, CopyThatDiffersFromWhatTheSourceAppliedIsNotStored) {
  wire::Control control;
  control.mutable_staged_write()->set_vm(static_cast<uint64_t>(guest_));
  control.mutable_staged_write()->set_epoch(2);
  control.mutable_staged_write()->set_data("bad");
  InjectControl(control);
  WriteAsPeer("new");
  EXPECT_EQ(GetCount(Counter::kStagedWritesApplied), 1);
  FinishMigration();
  EXPECT_EQ(ReadPage(kSharedPage), IsRuleKept() ? "new" : "bad");
}

using MissingCopyTest = StagedWritesTest;
INSTANTIATE_TEST_SUITE_P(KeptAndBroken, MissingCopyTest,
                         testing::Values(Mutation::kNone, Mutation::kIgnoreMissingWrites));

TEST_P(MissingCopyTest, SourceForwardsTheBytesOfALostCopy) {
  WriteAsPeer("old");
  filter_ = [](const DecodedPacket& packet) {
    return packet.Contains(wire::Control::kStagedWrite) ? FilterAction::kDrop
                                                        : FilterAction::kDeliver;
  };
  WriteAsPeer("new");
  EXPECT_EQ(GetCount(Counter::kStagedWritesMissed), 1);
  FinishMigration();
  EXPECT_EQ(ReadPage(kSharedPage), IsRuleKept() ? "new" : "old");
}

}  // namespace
}  // namespace cutover::simulator
