// A backend moves while its send logs toward the peers on a paused host are full.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

constexpr uint32_t kPeerCount = 24;
constexpr uint32_t kMaxStateBytes = 3 << 20;

// On a signal, it writes through each mapping until that stream's log is full.
class FillProgram final : public GuestProgram {
 public:
  void OnSignal(Vcpu& vcpu, Cookie /*value*/) override {
    const std::string page(kPageSize, 'x');
    for (MappingHandle handle = 1; handle <= kPeerCount; ++handle) {
      while (vcpu.WriteGrant(handle, 0, AsBytes(page), {}).IsOk()) ++unfinished_count_;
    }
  }
  void OnCompletions(Vcpu& /*vcpu*/, std::span<const Completion> completions) override {
    unfinished_count_ -=
        std::ranges::count_if(completions, [](const auto& item) { return item.result.IsOk(); });
  }
  void OnTimer(Vcpu& /*vcpu*/) override {}
  void OnWritable(Vcpu& /*vcpu*/) override {}
  void OnInterrupt(Vcpu& /*vcpu*/) override {}

  int64_t GetUnfinishedCount() const { return unfinished_count_; }

 private:
  int64_t unfinished_count_ = 0;
};

class FullSendLogsTest : public testing::Test {
 protected:
  FullSendLogsTest() {
    v1::VmSpec spec;
    spec.set_memory_bytes(kPageSize);
    spec.set_has_program(true);
    backend_ = testbed_.CreateVm(kSource, spec);
    for (uint32_t index = 0; index < kPeerCount; ++index) {
      const VmId peer = testbed_.CreateVm(kPeerHost, 1);
      testbed_.Call(backend_,
                    calls::Map(peer, testbed_.Call(peer, calls::Grant(backend_, 0)).ref()));
    }
    testbed_.GetHost(kPeerHost).GetProcess().Pause();
    testbed_.GetFabric().SetFilter([this](const Transmission& transmission) {
      for (const wire::Control& control : DecodePacket(transmission.packet).controls) {
        max_state_bytes_ = std::max(max_state_bytes_, control.to_destination().state_bytes());
      }
      return FilterAction::kDeliver;
    });
  }

  void FillLogs() {
    VirtualHost& host = testbed_.GetHost(kSource);
    host.GetProcess().Post([this, &host] { host.GetCore().SignalVm(backend_, {}); });
    testbed_.GetWorld().RunFor(100ms);
    ASSERT_GT(program_.GetUnfinishedCount() * kPageSize, 4 * kMaxStateBytes);
  }

  void ExpectMoveInBoundedStates(const Future<v1::AttemptSummary>& migration) {
    EXPECT_THAT(testbed_.Await(migration), IsCompleted());
    EXPECT_LT(max_state_bytes_, kMaxStateBytes);
    testbed_.GetHost(kPeerHost).GetProcess().Resume();
    testbed_.GetWorld().RunFor(5s);
    EXPECT_EQ(program_.GetUnfinishedCount(), 0);
    EXPECT_THAT(testbed_.GetViolations().GetMessages(), testing::IsEmpty());
  }

  FillProgram program_;
  Testbed testbed_{CreateWorldOptions(3), &program_};
  VmId backend_{};
  uint32_t max_state_bytes_ = 0;
};

TEST_F(FullSendLogsTest, LogsLeaveInBoundedStates) {
  FillLogs();
  ExpectMoveInBoundedStates(testbed_.StartMigration(backend_, kDestination));
}

TEST_F(FullSendLogsTest, SoDoLogsThatFillAfterTheirFirstExport) {
  const auto migration = testbed_.StartMigration(backend_, kDestination);
  // The cut waits for the paused host's reply to PREPARE.
  testbed_.GetWorld().RunFor(50ms);
  testbed_.GetHost(kSource).GetCore().SetMigrationsSuspended(true);
  FillLogs();
  testbed_.GetWorld().RunFor(1s);
  testbed_.GetHost(kSource).GetCore().SetMigrationsSuspended(false);
  ExpectMoveInBoundedStates(migration);
}

}  // namespace
}  // namespace cutover::simulator
