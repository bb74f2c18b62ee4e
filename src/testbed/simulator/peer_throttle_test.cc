// Peers access a VM's granted pages faster than its host can copy them to the destination.
#include <gtest/gtest-spi.h>

#include "simulator/transcript_test.h"
#include "simulator/virtual_page_transport.h"

namespace cutover::simulator {
namespace {

constexpr uint64_t kLinkBytesPerSecond = 12 << 20;
constexpr uint64_t kFastLinkBytesPerSecond = uint64_t{10} << 30;
constexpr PageIndex kGrantedPageCount = 1024;

// From the first signal on, each VM keeps its send log full of accesses to its mappings, in turn.
// Each write holds its own number.
class FloodProgram final : public GuestProgram {
 public:
  struct Progress {
    uint64_t issued_count = 0;
    uint64_t completed_count = 0;
  };

  void OnSignal(Vcpu& vcpu, Cookie value) override {
    handle_count_ = value[0];
    IssueCalls(vcpu);
  }
  void OnTimer(Vcpu& vcpu) override { IssueCalls(vcpu); }
  void OnWritable(Vcpu& vcpu) override { IssueCalls(vcpu); }
  void OnInterrupt(Vcpu& /*vcpu*/) override {}
  void OnCompletions(Vcpu& vcpu, std::span<const Completion> completions) override {
    for (const Completion& completion : completions) {
      EXPECT_TRUE(completion.result.IsOk());
      const uint64_t expected_cookie = progress_[vcpu.GetVmId()].completed_count++;
      EXPECT_TRUE(!checks_order_ || completion.cookie[0] == expected_cookie);
      EXPECT_EQ(completion.data.size(), is_reading_ ? kPageSize : 0);
      max_latency_us_ = std::max(
          max_latency_us_, ToMicroseconds(vcpu.GetTime() - TimePoint()) - completion.cookie[1]);
    }
    IssueCalls(vcpu);
  }

  void UseReads() { is_reading_ = true; }
  void SetMaxUnfinishedCount(uint64_t count) { max_unfinished_count_ = count; }
  // For a VM whose mappings are of several VMs.
  void IgnoreCompletionOrder() { checks_order_ = false; }
  uint64_t GetMaxLatencyMicroseconds() const { return max_latency_us_; }
  void Stop() { is_stopped_ = true; }
  const Progress& GetProgress(VmId vm) { return progress_[vm]; }

 private:
  void IssueCalls(Vcpu& vcpu) {
    Progress& progress = progress_[vcpu.GetVmId()];
    while (!is_stopped_ &&
           progress.issued_count < progress.completed_count + max_unfinished_count_) {
      const auto handle = static_cast<MappingHandle>(1 + (progress.issued_count % handle_count_));
      const Cookie cookie{progress.issued_count, ToMicroseconds(vcpu.GetTime() - TimePoint())};
      std::string page = std::to_string(progress.issued_count);
      page.resize(kPageSize, ' ');
      const CallResult result = is_reading_ ? vcpu.ReadGrant(handle, 0, kPageSize, cookie)
                                            : vcpu.WriteGrant(handle, 0, AsBytes(page), cookie);
      if (!result.IsOk()) return;
      ++progress.issued_count;
    }
  }

  std::map<VmId, Progress> progress_;
  uint64_t handle_count_ = 0;
  uint64_t max_latency_us_ = 0;
  uint64_t max_unfinished_count_ = 64;
  bool checks_order_ = true;
  bool is_reading_ = false;
  bool is_stopped_ = false;
};

// The path from kSource to kDestination is slow. A quiet VM on kSpareHost writes and notifies.
class PeerThrottleTest : public testing::Test {
 protected:
  PeerThrottleTest() {
    const uint32_t port = testbed_.Call(guest_, calls::AllocatePort(quiet_peer_)).port();
    testbed_.Call(quiet_peer_, calls::Bind(guest_, port));
    MapPage(quiet_peer_, kGrantedPageCount);
  }
  void TearDown() override {
    EXPECT_THAT(testbed_.GetViolations().GetMessages(), testing::IsEmpty());
  }

  void MapPage(VmId peer, PageIndex page) {
    const uint32_t ref = testbed_.Call(guest_, calls::Grant(peer, page)).ref();
    EXPECT_THAT(testbed_.Call(peer, calls::Map(guest_, ref)), Succeeded());
  }

  DuplexLink& GetLink(uint32_t host_index) {
    DuplexLink& link = testbed_.GetWorld().GetMachine(host_index).link;
    link.SetCapacity(kFastLinkBytesPerSecond, 1 << 20);
    return link;
  }

  void StartFlood(uint32_t peer_count, Duration latency = 4ms) {
    v1::VmSpec spec;
    spec.set_memory_bytes(kPageSize);
    spec.set_has_program(true);
    while (peers_.size() < peer_count) peers_.push_back(testbed_.CreateVm(kPeerHost, spec));
    for (PageIndex page = 0; page < kGrantedPageCount; ++page) {
      MapPage(peers_[page % peer_count], page);
    }
    testbed_.GetFabric().SetOptions({.latency = latency});
    VirtualHost& host = testbed_.GetHost(kPeerHost);
    host.GetProcess().Post([this, &host] {
      for (const VmId peer : peers_) {
        host.GetCore().SignalVm(peer, {kGrantedPageCount / peers_.size(), 0});
      }
    });
    testbed_.GetWorld().RunFor(100ms);
  }

  // As if the peers ran on version 0.6.0.
  void PreventStaging() {
    testbed_.GetFabric().SetFilter([](const Transmission& transmission) {
      return DecodePacket(transmission.packet).Contains(wire::Control::kStagingRequest)
                 ? FilterAction::kDrop
                 : FilterAction::kDeliver;
    });
  }

  // Expects the quiet peer's sends to meet the bound until `is_done`, or for `timeout`.
  void ExpectQuietPeerInTime(const std::function<bool()>& is_done, Duration timeout) {
    const auto get_time = [&] { return testbed_.GetWorld().GetOperator().Now(); };
    const TimePoint deadline = get_time() + timeout;
    Duration max_latency{};
    while (!is_done() && get_time() < deadline) {
      for (const ApiCall& call : {calls::WriteGrant(1, 0, "quiet"), calls::Notify(1)}) {
        const TimePoint start = get_time();
        EXPECT_THAT(testbed_.Call(quiet_peer_, call), Succeeded());
        max_latency = std::max(max_latency, get_time() - start);
      }
    }
    EXPECT_LT(max_latency / 1ms, 200);
  }

  v1::AttemptSummary AwaitAttempt(const Future<v1::AttemptSummary>& migration) {
    ExpectQuietPeerInTime([&] { return migration->has_value(); }, 60s);
    return migration->value_or(v1::AttemptSummary());
  }

  void ExpectBoundedMove() {
    const v1::AttemptSummary summary = AwaitAttempt(testbed_.StartMigration(guest_, kDestination));
    EXPECT_THAT(summary, IsCompleted());
    EXPECT_LT(summary.final_bytes(), kLinkBytesPerSecond / 10);
  }

  void ExpectEveryLastWrite() {
    program_.Stop();
    testbed_.GetWorld().RunFor(2s);
    const uint64_t handle_count = kGrantedPageCount / peers_.size();
    for (size_t index = 0; index < peers_.size(); ++index) {
      const FloodProgram::Progress& progress = program_.GetProgress(peers_[index]);
      ASSERT_EQ(progress.completed_count, progress.issued_count);
      for (uint64_t call = progress.issued_count - handle_count; call < progress.issued_count;
           ++call) {
        const uint64_t page = (call % handle_count * peers_.size()) + index;
        ASSERT_THAT(testbed_.Call(guest_, calls::ReadMemory(page * kPageSize, 16)).data(),
                    testing::StartsWith(std::to_string(call) + " "));
      }
    }
  }

  FloodProgram program_;
  Testbed testbed_{CreateWorldOptions(4), &program_};
  const VmId guest_ = testbed_.CreateVm(kSource, kGrantedPageCount + 1);
  const VmId quiet_peer_ = testbed_.CreateVm(kSpareHost);
  std::vector<VmId> peers_;
};

TEST_F(PeerThrottleTest, OneWriterIsSlowedUntilFinalFitsTheHandoff) {
  StartFlood(1);
  GetLink(kSource).egress.bytes_per_second = kLinkBytesPerSecond;
  PreventStaging();
  ExpectBoundedMove();
  ExpectEveryLastWrite();
}

TEST_F(PeerThrottleTest, ManyWritersAreSlowedUntilFinalFitsTheHandoff) {
  PreventStaging();
  StartFlood(16);
  GetLink(kSource).egress.bytes_per_second = kLinkBytesPerSecond;
  ExpectBoundedMove();
  ExpectEveryLastWrite();
}

TEST_F(PeerThrottleTest, WritersThatOutrunTheSourcesLinkStageTheirWritesAndMeetTheBound) {
  StartFlood(16);
  GetLink(kSource).egress.bytes_per_second = kLinkBytesPerSecond;
  ExpectBoundedMove();
  EXPECT_GT(testbed_.GetHost(kDestination).GetCounters().Get(Counter::kStagedWritesApplied), 0);
  EXPECT_LT(program_.GetMaxLatencyMicroseconds(), 200'000);
  ExpectEveryLastWrite();
}

// An open bug: the throttle delays the calls that a peer has already queued.
TEST_F(PeerThrottleTest, SlowedPeersWaitLongerThanTheBound) {
  StartFlood(16);
  GetLink(kSource).egress.bytes_per_second = kLinkBytesPerSecond;
  PreventStaging();
  ExpectBoundedMove();
  const uint64_t max_latency_us = program_.GetMaxLatencyMicroseconds();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_latency_us, 200'000), "max_latency_us");
}

TEST_F(PeerThrottleTest, ReadersAreSlowedUntilTheirResultsFitTheHandoff) {
  program_.UseReads();
  StartFlood(16);
  GetLink(kDestination).ingress.bytes_per_second = kLinkBytesPerSecond;
  ExpectBoundedMove();
}

TEST_F(PeerThrottleTest, BandwidthLimitBelowThePeersRateStopsNoMove) {
  program_.SetMaxUnfinishedCount(1);
  StartFlood(128, 15ms);
  testbed_.GetWorld().GetMachine(kSource).pages->SetBandwidthLimit(1 << 20);
  ExpectBoundedMove();
  ExpectEveryLastWrite();
}

TEST_F(PeerThrottleTest, GuestsOwnWritesAreSlowedUntilItsLogsFitTheHandoff) {
  constexpr uint64_t kReceiverCount = 32;
  v1::VmSpec spec;
  spec.set_memory_bytes(kPageSize);
  spec.set_has_program(true);
  const VmId writer = testbed_.CreateVm(kSource, spec);
  for (uint64_t index = 0; index < kReceiverCount; ++index) {
    const VmId receiver = testbed_.CreateVm(kPeerHost, 1);
    testbed_.Call(writer,
                  calls::Map(receiver, testbed_.Call(receiver, calls::Grant(writer, 0)).ref()));
  }
  testbed_.GetFabric().SetOptions({.latency = 2ms});
  GetLink(kPeerHost).ingress.bytes_per_second = 4 * kLinkBytesPerSecond;
  GetLink(kDestination).ingress.bytes_per_second = kLinkBytesPerSecond;
  program_.SetMaxUnfinishedCount(kReceiverCount * 64);
  program_.IgnoreCompletionOrder();
  VirtualHost& host = testbed_.GetHost(kSource);
  host.GetProcess().Post([&] { host.GetCore().SignalVm(writer, {kReceiverCount, 0}); });
  testbed_.GetWorld().RunFor(500ms);
  const v1::AttemptSummary summary = testbed_.Migrate(writer, kDestination);
  EXPECT_THAT(summary, IsCompleted());
  EXPECT_LT(summary.final_bytes(), kLinkBytesPerSecond / 10);
  program_.Stop();
  testbed_.GetWorld().RunFor(2s);
  EXPECT_EQ(program_.GetProgress(writer).completed_count,
            program_.GetProgress(writer).issued_count);
}

TEST_F(PeerThrottleTest, ResultsOfPausedReadersLeaveOnlyOnce) {
  program_.UseReads();
  StartFlood(32);
  for (const VmId peer : peers_) {
    const uint32_t port = testbed_.Call(guest_, calls::AllocatePort(peer)).port();
    testbed_.Call(peer, calls::Bind(guest_, port));
  }
  testbed_.GetHost(kPeerHost).GetProcess().Pause();
  const auto migration = testbed_.StartMigration(guest_, kDestination);
  for (int count = 0; count < 40 && !migration->has_value(); ++count) {
    for (uint32_t index = 0; index < peers_.size(); ++index) {
      testbed_.StartCall(guest_, calls::Notify(2 + index));
    }
    testbed_.GetWorld().RunFor(50ms);
  }
  ASSERT_TRUE(migration->has_value());
  EXPECT_THAT(**migration, IsCompleted());
  EXPECT_LT((*migration)->wire_bytes(), 16 << 20);
  program_.Stop();
  testbed_.GetHost(kPeerHost).GetProcess().Resume();
  testbed_.GetWorld().RunFor(2s);
  for (const VmId peer : peers_) {
    EXPECT_EQ(program_.GetProgress(peer).completed_count, program_.GetProgress(peer).issued_count);
  }
}

TEST_F(PeerThrottleTest, AbortedAttemptLosesNoPostponedWrite) {
  StartFlood(4);
  GetLink(kSource).egress.bytes_per_second = kLinkBytesPerSecond;
  testbed_.OnNextPhase(MigrationPhase::kCut,
                       [&](const MigrationEvent&) { testbed_.GetHost(kDestination).Kill(); });
  EXPECT_THAT(AwaitAttempt(testbed_.StartMigration(guest_, kDestination)), IsAborted());
  ExpectEveryLastWrite();
}

// The parameters are the number of peers, and a delay that varies the timing of the rounds.
class SlowDestinationTest : public PeerThrottleTest,
                            public testing::WithParamInterface<std::tuple<uint32_t, Duration>> {};

// These peers send more than the destination's link carries. 32 of them converge only if a round
// happens to end between their writes.
TEST_P(SlowDestinationTest, BusyPeersDoNotDelayAQuietOne) {
  const auto [peer_count, start_delay] = GetParam();
  StartFlood(peer_count, 15ms);
  testbed_.GetWorld().RunFor(start_delay);
  GetLink(kDestination).ingress.bytes_per_second = 3 << 19;
  const v1::AttemptSummary summary = AwaitAttempt(testbed_.StartMigration(guest_, kDestination));
  if (peer_count < 32 || summary.outcome() != v1::MIGRATION_OUTCOME_ABORTED) {
    EXPECT_THAT(summary, IsCompleted());
  } else {
    EXPECT_THAT(summary.reason(), testing::HasSubstr("peers access its memory faster"));
  }
  ExpectQuietPeerInTime([] { return false; }, 3s);
  GetLink(kDestination).ingress.bytes_per_second = kLinkBytesPerSecond;
  ExpectEveryLastWrite();
}

INSTANTIATE_TEST_SUITE_P(Floods, SlowDestinationTest,
                         testing::Combine(testing::Values(4, 8, 32),
                                          testing::Values<Duration>(0ms, 14ms)));

// At the lowest limit these peers fill the link. SlowDestinationTest has half as many.
TEST_F(PeerThrottleTest, AttemptWithFewPeersAndFullLogsEndsWithItsCause) {
  StartFlood(64, 15ms);
  GetLink(kDestination).ingress.bytes_per_second = 3 << 19;
  const v1::AttemptSummary summary = AwaitAttempt(testbed_.StartMigration(guest_, kDestination));
  EXPECT_THAT(summary, IsAborted());
  EXPECT_THAT(summary.reason(), testing::HasSubstr("peers access its memory faster"));
  ExpectEveryLastWrite();
}

TEST_F(PeerThrottleTest, AttemptThatTheLowestLimitCannotSaveEndsWithItsCause) {
  program_.SetMaxUnfinishedCount(2);
  StartFlood(128, 15ms);
  GetLink(kDestination).ingress.bytes_per_second = 3 << 19;
  const v1::AttemptSummary summary = AwaitAttempt(testbed_.StartMigration(guest_, kDestination));
  EXPECT_THAT(summary, IsAborted());
  EXPECT_THAT(summary.reason(), testing::HasSubstr("peers access its memory faster"));
  ExpectEveryLastWrite();
}

}  // namespace
}  // namespace cutover::simulator
