// What a stream sends again after its packets are lost or late.
#include <set>

#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

// Three of these writes fill a packet.
constexpr uint32_t kWriteCount = 24;

class LossRecoveryTest : public TranscriptTest {
 protected:
  // Applies `action` to the peer's packets with operations whose indexes, from 0, are in `indexes`.
  void FilterWrites(FilterAction action, const std::set<int>& indexes) {
    FilterPackets(action, [this, indexes](const auto& transmission, const auto& packet) {
      if (&transmission.from != &GetWorld().GetMachine(kPeerHost)) return false;
      uint32_t operation_count = 0;
      for (const StreamFrame& frame : packet.stream_frames) {
        operation_count += frame.header.operation_count;
      }
      sent_operation_count_ += operation_count;
      return operation_count > 0 && indexes.contains(packet_count_++);
    });
  }

  void StartWrites() {
    for (uint32_t index = 0; index < kWriteCount; ++index) {
      const std::string page(kPageSize, static_cast<char>('a' + index));
      writes_.push_back(StartCall(peer_, calls::WriteGrant(handle_, 0, page)));
    }
  }

  void ExpectWritesApplied() {
    for (const auto& write : writes_) EXPECT_THAT(Await(write), Succeeded());
    EXPECT_EQ(ReadPage(kSharedPage), "xxx");
  }

  uint64_t GetCount(uint32_t host, Counter counter) {
    return GetHost(host).GetCounters().Get(counter);
  }

  int packet_count_ = 0;
  uint32_t sent_operation_count_ = 0;
  std::vector<Future<v1::GuestReply>> writes_;
};

TEST_F(LossRecoveryTest, OnlyTheLostPacketsAreSentAgainAndWithoutATimeout) {
  FilterWrites(FilterAction::kDrop, {1, 4});
  StartWrites();
  ExpectWritesApplied();
  EXPECT_EQ(sent_operation_count_, kWriteCount + 6);
  EXPECT_EQ(GetCount(kPeerHost, Counter::kRetransmissions), 0);
}

TEST_F(LossRecoveryTest, OneTimeoutRecoversALostWindow) {
  FilterStreamFramesFrom(kPeerHost, FilterAction::kDrop);
  StartWrites();
  RunFor(2ms);
  Deliver();
  ExpectWritesApplied();
  EXPECT_EQ(GetCount(kPeerHost, Counter::kRetransmissions), 1);
  EXPECT_EQ(GetCount(kSource, Counter::kDuplicateOperations), 0);
}

TEST_F(LossRecoveryTest, SpuriousTimeoutRepeatsOnlyTheOldestAndTheNewestOperation) {
  FilterStreamFramesFrom(kSource, FilterAction::kHold);
  StartWrites();
  GetWorld().RunUntil([&] { return GetCount(kSource, Counter::kDuplicateOperations) > 0; }, 1s);
  Deliver();
  ExpectWritesApplied();
  EXPECT_EQ(GetCount(kSource, Counter::kDuplicateOperations), 2);
}

TEST_F(LossRecoveryTest, GapReportWithInvalidRangesRepeatsEachOperationAtMostOnce) {
  FilterStreamFramesFrom(kPeerHost, FilterAction::kDrop);
  StartWrites();
  RunFor(2ms);
  wire::Control control;
  control.mutable_gaps()->set_sender(static_cast<uint64_t>(peer_));
  control.mutable_gaps()->set_receiver(static_cast<uint64_t>(guest_));
  const std::vector<SequenceRange> ranges = {
      {0, 0}, {UINT64_MAX, UINT64_MAX}, {9, 5}, {0, 8}, {2, 6}, {0, UINT64_MAX}, {0, UINT64_MAX}};
  for (const SequenceRange& range : ranges) {
    wire::GapReport::Range& encoded = *control.mutable_gaps()->add_ranges();
    encoded.set_first(range.first);
    encoded.set_last(range.last);
  }
  std::string packet;
  AppendRecord(packet,
               FramePrefix{FrameKind::kControl, static_cast<uint16_t>(control.ByteSizeLong())});
  packet += control.SerializeAsString();

  FilterWrites(FilterAction::kDrop, {});
  GetHost(kPeerHost).GetProcess().Post(
      [&] { GetHost(kPeerHost).GetCore().OnPacket(GetHost(kSource).GetRef(), AsBytes(packet)); });
  ExpectWritesApplied();
  EXPECT_EQ(sent_operation_count_, kWriteCount);
  EXPECT_EQ(GetCount(kPeerHost, Counter::kRetransmissions), 0);
}

TEST_F(LossRecoveryTest, OperationsHeldBehindAGapSurviveAMigration) {
  // Every copy of the first write is lost until the guest has moved.
  FilterPackets(FilterAction::kDrop, [this](const auto& transmission, const auto& packet) {
    return &transmission.to == &GetWorld().GetMachine(kSource) &&
           std::ranges::any_of(packet.stream_frames, [](const StreamFrame& frame) {
             return AsText(frame.operations).find("aaa") != std::string_view::npos;
           });
  });
  StartWrites();
  RunFor(2ms);
  EXPECT_EQ(GetCount(kSource, Counter::kSequenceGaps), 1);
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  ExpectWritesApplied();
}

}  // namespace
}  // namespace cutover::simulator
