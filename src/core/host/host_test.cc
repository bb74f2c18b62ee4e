// Input from a peer or an API client that a host must refuse without harm to its VMs.
#include "channel/frame.h"
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

using testing::AllOf;
using testing::Each;
using testing::HasSubstr;
using testing::SizeIs;

constexpr uint64_t kMaxWaitingCalls = 4096;

class HostTest : public TranscriptTest {
 protected:
  // Lengthens `text`, a field of `control`, until the control fills a packet.
  static void FillPacket(const wire::Control& control, std::string& text) {
    text.assign(kMaxPacketBytes / 2, 'x');
    text.append(kMaxPacketBytes - sizeof(FramePrefix) - control.ByteSizeLong(), 'x');
  }

  Future<absl::Status> StartCreation(const v1::VmSpec& spec) {
    auto result = std::make_shared<std::optional<absl::Status>>();
    GetHost(kDestination).GetProcess().Post([this, spec, result] {
      GetHost(kDestination).GetCore().CreateVm(spec, nullptr, [result](const absl::Status& status) {
        *result = status;
      });
    });
    return result;
  }

  // Makes calls that wait for a notification, all at once. Returns the codes of those that end.
  std::vector<absl::StatusCode> OverfillCallQueue(uint64_t excess_count) {
    const auto codes = std::make_shared<std::vector<absl::StatusCode>>();
    GetHost(kSource).GetProcess().Post([this, excess_count, codes] {
      v1::GuestCall call = calls::TakePending().call;
      call.set_sequence(1);
      call.set_timeout_ms(60'000);
      for (uint64_t index = 0; index < kMaxWaitingCalls + excess_count; ++index) {
        call.set_client_id(1000 + index);
        GetHost(kSource).GetCore().CallGuest(
            guest_, call, VmId{},
            [codes](const auto& reply) { codes->push_back(reply.status().code()); }, nullptr);
      }
    });
    RunFor(10ms);
    return *codes;
  }

  static v1::VmSpec CreateSpec(VmId vm) {
    v1::VmSpec spec;
    spec.set_id(static_cast<uint64_t>(vm));
    spec.set_name("other");
    spec.set_memory_bytes(kPageSize);
    return spec;
  }
};

TEST_F(HostTest, RejectsAReservationWhoseNameFillsThePacket) {
  wire::Control control;
  wire::AttemptMessage& reserve = *control.mutable_to_destination();
  reserve.set_kind(wire::AttemptMessage::RESERVE);
  reserve.set_vm(99);
  reserve.set_epoch(2);
  reserve.set_destination_incarnation(GetHost(kDestination).GetRef().incarnation);
  reserve.set_state_version(1);
  reserve.mutable_spec()->set_id(99);
  FillPacket(control, *reserve.mutable_spec()->mutable_name());
  bool is_rejected = false;
  FilterPackets(FilterAction::kDrop, [&](const auto&, const DecodedPacket& packet) {
    is_rejected |= packet.Contains(wire::AttemptMessage::REJECT);
    return false;
  });
  InjectControl(control);
  Deliver();
  EXPECT_TRUE(is_rejected);
  EXPECT_TRUE(GetHost(kDestination).GetCore().IsEmpty());
}

TEST_F(HostTest, RedirectsToAHostWhoseAddressFilledAPacket) {
  wire::Control redirect;
  wire::Route& route = *redirect.mutable_redirect();
  route.set_vm(99);
  route.set_epoch(1);
  route.mutable_host()->set_name("unknown");
  FillPacket(redirect, *route.mutable_host()->mutable_address());
  InjectControl(redirect);
  // The link keeps the long address, and this epoch takes more bytes to encode.
  route.mutable_host()->clear_address();
  route.set_epoch(uint64_t{1} << 60);
  InjectControl(redirect);

  wire::Control query;
  query.set_route_query(99);
  InjectControl(query);
  EXPECT_EQ(GetHost(kDestination).GetCounters().Get(Counter::kRedirects), 1);
}

TEST_F(HostTest, RefusesToCreateAVmWithTheIdOfOneThatIsArriving) {
  const auto migration = StartStalledMigration();
  const auto creation = StartCreation(CreateSpec(guest_));
  Deliver();
  EXPECT_THAT(Await(creation).ToString(), HasSubstr("is in use"));
  EXPECT_THAT(Await(migration), IsCompleted());
  EXPECT_EQ(WaitForOwner(guest_), kDestination);
}

TEST_F(HostTest, NamesTheInvalidFieldOfASpec) {
  const auto get_error = [&](const std::function<void(v1::VmSpec&)>& edit) {
    v1::VmSpec spec = CreateSpec(VmId{99});
    edit(spec);
    const absl::Status status = Await(StartCreation(spec));
    EXPECT_TRUE(absl::IsInvalidArgument(status)) << status;
    return status.ToString();
  };
  EXPECT_THAT(get_error([](auto& spec) { spec.set_id(0); }), HasSubstr("spec.id"));
  EXPECT_THAT(get_error([](auto& spec) { spec.set_name("a/b"); }), HasSubstr("VM name"));
  EXPECT_THAT(get_error([](auto& spec) { spec.set_pool("a b"); }), HasSubstr("pool name"));
  EXPECT_THAT(get_error([](auto& spec) { spec.set_memory_bytes(5000); }), HasSubstr("5000 bytes"));
}

TEST_F(HostTest, RefusesEveryWaitingCallAboveTheLimit) {
  EXPECT_THAT(OverfillCallQueue(10), AllOf(SizeIs(10), Each(absl::StatusCode::kResourceExhausted)));
}

TEST_F(HostTest, SealedVmTakesNoCallAboveTheLimit) {
  KillAtPhase(MigrationPhase::kReleased, kDestination);
  StartMigration(guest_, kDestination);
  RunUntilPhase(MigrationPhase::kReleased);
  EXPECT_THAT(OverfillCallQueue(10), AllOf(SizeIs(10), Each(absl::StatusCode::kUnavailable)));
}

}  // namespace
}  // namespace cutover::simulator
