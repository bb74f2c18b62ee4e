#include <algorithm>
#include <string>
#include <vector>

#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

using InlineRoundTest = TranscriptTest;

TEST_F(InlineRoundTest, HostWhoseAttemptsAllContinueAtOnceSendsTwoRoundsAtATime) {
  constexpr size_t kVmCount = 6;
  FilterPackets(FilterAction::kHold, [](const auto&, const DecodedPacket& packet) {
    return std::ranges::any_of(packet.controls, &wire::Control::has_prepare_reply);
  });
  std::vector<VmId> vms;
  while (vms.size() < kVmCount) {
    vms.push_back(CreateVm(kSource, kPageCount));
    Call(vms.back(), calls::AllocatePort(peer_));
  }
  std::vector<Future<v1::AttemptSummary>> migrations;
  migrations.reserve(vms.size());
  for (const VmId vm : vms) migrations.push_back(StartMigration(vm, kDestination));
  Host& source = GetHost(kSource).GetCore();
  RunFor(50ms);
  source.SetMigrationsSuspended(true);
  Deliver();
  RunFor(1s);
  for (const VmId vm : vms) {
    Call(vm, calls::WriteMemory(0, std::string(size_t{kPageCount} * kPageSize, 'x')));
  }

  FilterPackets(FilterAction::kHold, [this](const auto& transmission, const DecodedPacket&) {
    return &transmission.from == &GetWorld().GetMachine(kDestination);
  });
  source.SetMigrationsSuspended(false);
  RunFor(20ms);
  EXPECT_EQ(source.GetCounters().Get(Counter::kInlineRounds), 2);
  Deliver();
  for (const auto& migration : migrations) {
    EXPECT_EQ(Await(migration).outcome(), v1::MIGRATION_OUTCOME_COMPLETED);
  }
}

}  // namespace
}  // namespace cutover::simulator
