// Messages that parse, but whose values would crash or hang their receiver.
#include "channel/stream.h"
#include "simulator/transcript_test.h"
#include "vm/vm.h"

namespace cutover::simulator {
namespace {

class MalformedPeerTest : public TranscriptTest {
 protected:
  // Returns true if kDestination keeps a copy of `vm` whose state has `record`.
  bool AcceptsStream(VmId vm, const StreamRecord& record) {
    wire::Control control;
    wire::AttemptMessage& message = *control.mutable_to_destination();
    message.set_vm(static_cast<uint64_t>(vm));
    message.set_epoch(2);
    message.set_destination_incarnation(GetHost(kDestination).GetRef().incarnation);
    message.set_kind(wire::AttemptMessage::RESERVE);
    message.set_state_version(kVmStateVersion);
    message.mutable_spec()->set_id(message.vm());
    message.mutable_spec()->set_name(GetVmName(vm));
    message.mutable_spec()->set_memory_bytes(kPageSize);
    InjectControl(control);

    wire::VmState state;
    AppendRecord(*state.mutable_ports(), uint32_t{0});
    AppendRecord(*state.mutable_streams(), record);
    message.set_kind(wire::AttemptMessage::STATE_CHUNK);
    message.set_state_sequence(1);
    message.set_data(state.SerializeAsString());
    message.set_state_bytes(message.data().size());
    InjectControl(control);
    return GetHost(kDestination).GetCore().FindVm(vm).has_value();
  }
};

TEST_F(MalformedPeerTest, PingWhosePongExceedsAPacketIsDropped) {
  wire::Control ping;
  ping.set_ping(1);
  std::string& padding =
      *wire::Control::GetReflection()->MutableUnknownFields(&ping)->AddLengthDelimited(1000);
  while (sizeof(FramePrefix) + ping.ByteSizeLong() < kMaxPacketBytes) padding += 'x';
  InjectControl(ping);
  EXPECT_EQ(GetHost(kDestination).GetCounters().Get(Counter::kMalformedPackets), 1);
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
}

// Subtracting it from the current time would overflow.
TEST_F(MalformedPeerTest, PongWithANegativeTimeIsDropped) {
  wire::Control control;
  control.set_pong(INT64_MIN);
  InjectControl(control);
  control.set_urgent_pong(INT64_MIN);
  InjectControl(control);
  EXPECT_EQ(GetHost(kDestination).GetCounters().Get(Counter::kMalformedPackets), 2);
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
}

TEST_F(MalformedPeerTest, StateWithACounterThatWouldOverflowIsRejected) {
  EXPECT_TRUE(AcceptsStream(VmId{100}, {.remote = peer_, .acknowledged = 1000}));
  EXPECT_FALSE(AcceptsStream(VmId{101}, {.remote = peer_, .acknowledged = UINT64_MAX - 1}));
  EXPECT_FALSE(AcceptsStream(VmId{102}, {.remote = peer_, .applied = UINT64_MAX}));
  EXPECT_FALSE(AcceptsStream(VmId{103}, {.remote = peer_, .route_epoch = UINT64_MAX}));
}

}  // namespace
}  // namespace cutover::simulator
