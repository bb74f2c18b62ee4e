#include <gtest/gtest.h>

#include <optional>

#include "channel/link.h"
#include "cutover/internal/wire.pb.h"

namespace cutover {
namespace {

// One host's links, and the last packet that they sent.
class ProbingHost final : public Network {
 public:
  ProbingHost(TimerQueue& timers, HostId self, HostId peer)
      : context_{timers, counters_, send_latency_},
        links_(
            context_, *this, {.id = self}, [](Link&) {}, [](Link&) {}),
        link_(links_.GetLink({.id = peer})) {}

  Link& GetLink() { return link_; }

  // Flushes only what skips the batch, and returns whether that woke the other host.
  std::optional<bool> FlushAndCheckWake() {
    links_.FlushUrgent();
    return std::exchange(was_urgent_, std::nullopt);
  }

  void Send(const HostRef& /*to*/, ByteSpan packet, bool is_urgent) override {
    const ByteSpan body = packet.subspan(sizeof(FramePrefix));
    EXPECT_TRUE(last_control.ParseFromArray(body.data(), static_cast<int>(body.size())));
    was_urgent_ = is_urgent;
  }
  void Flush() override {}
  void Disconnect(HostId /*host*/) override {}
  FeatureSet GetSenderFeatures() const override { return {}; }
  bool HasReceiveTimestamp() const override { return has_receive_timestamps; }

  wire::Control last_control;
  bool has_receive_timestamps = true;

 private:
  Counters counters_;
  Histogram send_latency_;
  ChannelContext context_;
  LinkTable links_;
  Link& link_;
  std::optional<bool> was_urgent_;
};

class QueueProbeTest : public testing::Test {
 protected:
  void ExchangeProbe(bool expects_wake, Duration round_trip = 2ms) {
    source_.GetLink().ProbeQueue();
    EXPECT_EQ(source_.FlushAndCheckWake(), expects_wake);
    clock_.Advance(round_trip);
    destination_.GetLink().OnQueueProbe(source_.last_control);
    EXPECT_EQ(destination_.FlushAndCheckWake(), expects_wake);
    source_.GetLink().OnQueueProbeReply(destination_.last_control);
  }

  ManualClock clock_;
  TimerQueue timers_{clock_};
  ProbingHost source_{timers_, HostId{1}, HostId{2}};
  ProbingHost destination_{timers_, HostId{2}, HostId{1}};
};

TEST_F(QueueProbeTest, ProbeWakesNeitherHostOnceBothAreKnownToHaveReceiveTimestamps) {
  ExchangeProbe(/*expects_wake=*/true);
  ExchangeProbe(/*expects_wake=*/false);
}

TEST_F(QueueProbeTest, ProbeWakesBothHostsOnAShortPath) {
  ExchangeProbe(/*expects_wake=*/true, 100us);
  ExchangeProbe(/*expects_wake=*/true, 100us);
}

TEST_F(QueueProbeTest, ProbeWakesBothHostsIfOneLacksReceiveTimestamps) {
  for (ProbingHost* host : {&source_, &destination_}) {
    host->has_receive_timestamps = false;
    ExchangeProbe(/*expects_wake=*/true);
    ExchangeProbe(/*expects_wake=*/true);
    host->has_receive_timestamps = true;
  }
}

}  // namespace
}  // namespace cutover
