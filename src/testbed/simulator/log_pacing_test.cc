// A guest whose streams are paced, as a native guest's are, writes faster than its logs can be
// copied.
#include <gtest/gtest-spi.h>

#include "simulator/transcript_test.h"
#include "vm/domain.h"

namespace cutover::simulator {
namespace {

constexpr uint64_t kLinkBytesPerSecond = 12 << 20;
constexpr MappingHandle kSinkCount = 32;
// As the SDK allows.
constexpr uint32_t kMaxUnfinishedWrites = 128;
constexpr uint32_t kDirtyPagesPerTick = 64;

struct Workload {
  MappingHandle sink_count = kSinkCount;
  uint32_t writes_per_tick = 1;
  PageIndex dirty_page_count = 0;
  uint64_t peer_bytes_per_second = 2 * kLinkBytesPerSecond;
  uint64_t destination_bytes_per_second = kLinkBytesPerSecond;
  // Every second call reads its page.
  bool has_reads = false;
};

// Every 5 ms, it writes pages through each mapping, notifies port 1, and dirties its own pages.
class StreamerProgram final : public GuestProgram {
 public:
  explicit StreamerProgram(const Workload& workload) : workload_(workload) {}

  void OnSignal(Vcpu& vcpu, Cookie /*value*/) override { OnTimer(vcpu); }
  void OnTimer(Vcpu& vcpu) override {
    const auto time_us = ToMicroseconds(vcpu.GetTime() - TimePoint());
    for (MappingHandle handle = 1; handle <= workload_.sink_count; ++handle) {
      for (uint32_t count = std::min(workload_.writes_per_tick,
                                     kMaxUnfinishedWrites - unfinished_counts_[handle]);
           count > 0; --count) {
        CountCall(handle, workload_.has_reads && count % 2 == 0
                              ? vcpu.ReadGrant(handle, 0, kPageSize, {handle, time_us})
                              : vcpu.WriteGrant(handle, 0, AsBytes(page_), {handle, time_us}));
      }
    }
    for (uint32_t count = std::min(workload_.dirty_page_count, kDirtyPagesPerTick);
         count > 0 && !vcpu.IsThrottled(); --count) {
      vcpu.Fill(next_page_++ % workload_.dirty_page_count * kPageSize, kPageSize, time_us);
    }
    CountCall(0, vcpu.Notify(1, {0, time_us}));
    vcpu.SetTimer(vcpu.GetTime() + 5ms);
  }
  void OnCompletions(Vcpu& vcpu, std::span<const Completion> completions) override {
    for (const Completion& completion : completions) {
      --unfinished_counts_[completion.cookie[0]];
      Duration& max_latency = completion.cookie[0] == 0 ? max_notify_latency : max_write_latency;
      max_latency = std::max(max_latency, vcpu.GetTime() - TimePoint(completion.cookie[1] * 1us));
    }
  }
  void OnInterrupt(Vcpu& /*vcpu*/) override {}
  void OnWritable(Vcpu& /*vcpu*/) override {}

  uint64_t refused_count = 0;
  Duration max_notify_latency{};
  Duration max_write_latency{};

 private:
  void CountCall(MappingHandle handle, CallResult result) {
    if (result.IsOk()) {
      ++unfinished_counts_[handle];
    } else {
      ++refused_count;
    }
  }

  const Workload workload_;
  uint64_t next_page_ = 0;
  const std::string page_ = std::string(kPageSize, 'x');
  // By handle, and at 0 for the port.
  std::array<uint32_t, kSinkCount + 1> unfinished_counts_{};
};

Endpoint& GetSourceEndpoint(Testbed& testbed, VmId vm) {
  return const_cast<Domain*>(testbed.GetHost(kSource).GetCore().FindOpenDomain(vm))->GetEndpoint();
}

VmId StartStreamer(Testbed& testbed, const Workload& workload) {
  v1::VmSpec spec;
  spec.set_memory_bytes(uint64_t{workload.dirty_page_count + 1} * kPageSize);
  spec.set_has_program(true);
  const VmId streamer = testbed.CreateVm(kSource, spec);
  for (MappingHandle handle = 1; handle <= workload.sink_count; ++handle) {
    const VmId sink = testbed.CreateVm(kPeerHost, 1);
    testbed.Call(streamer, calls::Map(sink, testbed.Call(sink, calls::Grant(streamer, 0)).ref()));
  }
  const VmId listener = testbed.CreateVm(kSpareHost);
  testbed.Call(listener,
               calls::Bind(streamer, testbed.Call(streamer, calls::AllocatePort(listener)).port()));
  testbed.GetFabric().SetOptions({.latency = 2ms});
  for (const auto& [host_index, bytes_per_second] :
       {std::pair(kPeerHost, workload.peer_bytes_per_second),
        {kDestination, workload.destination_bytes_per_second}}) {
    DuplexLink& link = testbed.GetWorld().GetMachine(host_index).link;
    link.SetCapacity(uint64_t{10} << 30, 1 << 20);
    link.ingress.bytes_per_second = bytes_per_second;
  }
  VirtualHost& host = testbed.GetHost(kSource);
  host.GetProcess().Post([&testbed, &host, streamer] {
    GetSourceEndpoint(testbed, streamer).EnableLogLimitByPacing();
    host.GetCore().SignalVm(streamer, {});
  });
  return streamer;
}

TEST(LogPacingTest, GuestMovesWithNoRefusedCallAndNoLateNotification) {
  StreamerProgram program({});
  Testbed testbed(CreateWorldOptions(4), &program);
  const VmId streamer = StartStreamer(testbed, {});
  testbed.GetWorld().RunFor(10s);

  const v1::AttemptSummary summary =
      testbed.Await(testbed.StartMigration(streamer, kDestination), 30s);
  testbed.GetWorld().RunFor(1s);
  EXPECT_THAT(summary, IsCompleted());
  EXPECT_LT(summary.final_bytes(), kLinkBytesPerSecond / 10);
  EXPECT_EQ(program.refused_count, 0);
  EXPECT_LT(program.max_notify_latency / 1ms, 200);
  EXPECT_THAT(testbed.GetViolations().GetMessages(), testing::IsEmpty());
}

// The logs hold 6 MiB, which the peers acknowledge in 50 ms and a pass copies in 375 ms.
constexpr Workload kFastPeersWorkload{.sink_count = 12,
                                      .writes_per_tick = kMaxUnfinishedWrites,
                                      .peer_bytes_per_second = 120 << 20,
                                      .destination_bytes_per_second = 16 << 20};

TEST(LogPacingTest, WritesDoNotWaitForRoundsOfPages) {
  Workload workload = kFastPeersWorkload;
  workload.dirty_page_count = (32 << 20) / kPageSize;
  StreamerProgram program(workload);
  Testbed testbed(CreateWorldOptions(4), &program);
  const VmId streamer = StartStreamer(testbed, workload);
  testbed.GetWorld().RunFor(1s);

  EXPECT_THAT(testbed.Await(testbed.StartMigration(streamer, kDestination), 45s), IsCompleted());
  testbed.GetWorld().RunFor(1s);
  EXPECT_LT(program.max_write_latency / 1ms, 200);
  EXPECT_THAT(testbed.GetViolations().GetMessages(), testing::IsEmpty());
}

TEST(LogPacingTest, WritesToFastPeersDoNotWaitForASlowPass) {
  Workload workload = kFastPeersWorkload;
  workload.destination_bytes_per_second = 4 << 20;
  StreamerProgram program(workload);
  Testbed testbed(CreateWorldOptions(4), &program);
  const VmId streamer = StartStreamer(testbed, workload);
  testbed.GetWorld().RunFor(200ms);

  EXPECT_THAT(testbed.Migrate(streamer, kDestination), IsCompleted());
  EXPECT_LT(program.max_write_latency / 1ms, 200);
}

// An open bug: a stream with reads is paced, however fast its receiver is.
TEST(LogPacingTest, StreamsThatReadWaitForASlowPass) {
  Workload workload = kFastPeersWorkload;
  workload.destination_bytes_per_second = 4 << 20;
  workload.has_reads = true;
  StreamerProgram program(workload);
  Testbed testbed(CreateWorldOptions(4), &program);
  const VmId streamer = StartStreamer(testbed, workload);
  testbed.GetWorld().RunFor(200ms);
  EXPECT_LT(program.max_write_latency / 1ms, 200);

  EXPECT_THAT(testbed.Migrate(streamer, kDestination), IsCompleted());
  const int64_t max_latency_ms = program.max_write_latency / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_latency_ms, 200), "max_latency_ms");
}

TEST(RefusalMonitorTest, RefusesOnlyWhileTheQueuePassesInTime) {
  RefusalMonitor monitor;
  const TimePoint start_time(1s);
  EXPECT_TRUE(monitor.TryRefuseCall(start_time));
  monitor.OnCallAccepted(256 << 10);
  EXPECT_TRUE(monitor.TryRefuseCall(start_time + 150ms));
  monitor.OnCallAccepted(255 << 10);
  EXPECT_TRUE(monitor.TryRefuseCall(start_time + 249ms));
  EXPECT_FALSE(monitor.TryRefuseCall(start_time + 250ms));
}

TEST(LogPacingTest, WritesDoNotWaitForAPausedDestination) {
  StreamerProgram program(kFastPeersWorkload);
  Testbed testbed(CreateWorldOptions(4), &program);
  const VmId streamer = StartStreamer(testbed, kFastPeersWorkload);
  testbed.GetWorld().RunFor(200ms);
  const auto migration = testbed.StartMigration(streamer, kDestination);
  const Endpoint& endpoint = GetSourceEndpoint(testbed, streamer);
  ASSERT_TRUE(testbed.GetWorld().RunUntil(
      [&] { return migration->has_value() || endpoint.HasStreamAtLogLimit(); }, 30s));
  ASSERT_FALSE(migration->has_value());

  testbed.GetHost(kDestination).GetProcess().Pause();
  program.max_write_latency = {};
  testbed.GetWorld().RunFor(1s);
  EXPECT_GT(program.max_write_latency, Duration::zero());
  testbed.GetHost(kDestination).GetProcess().Resume();
  EXPECT_LT(program.max_write_latency / 1ms, 200);
  EXPECT_FALSE(endpoint.HasStreamAtLogLimit());
  EXPECT_THAT(testbed.Await(migration), IsCompleted());
}

}  // namespace
}  // namespace cutover::simulator
