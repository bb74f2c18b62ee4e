#include "native_guest/guest_queues.h"

#include <gtest/gtest.h>

#include "hypervisor/guest_memory.h"
#include "native_guest/byte_ring.h"

namespace cutover {
namespace {

constexpr uint32_t kEventBytes = sizeof(abi_message) + ABI_PAGE_SIZE;

// Both ends of one guest's queues. Its events are numbered.
class TestQueues {
 public:
  GuestQueues& GetQueues() { return queues_; }

  void PushEvents(uint32_t first_number, uint32_t count) {
    const std::array<uint8_t, ABI_PAGE_SIZE> payload{};
    for (uint32_t index = 0; index < count; ++index) {
      queues_.PushEvent({.target = first_number + index}, payload);
    }
    queues_.Publish();
  }

  // Expects consecutive numbers.
  void ReadEvents(uint32_t first_number, uint32_t count) {
    for (uint32_t index = 0; index < count; ++index) {
      queues_.Publish();
      ASSERT_NE(events_->head, events_->tail);
      abi_message event{};
      CopyFromRing(events_->bytes, events_->head, &event, sizeof(event));
      ASSERT_EQ(event.target, first_number + index);
      events_->head += kEventBytes;
    }
  }

  // The queue is zeroed, and so is a valid call.
  void QueueCalls(uint32_t count) { calls_->tail += count * sizeof(abi_message); }

  void QueueNumberedCalls(uint32_t first_number, uint32_t count) {
    for (uint32_t index = 0; index < count; ++index) {
      const abi_message call{.target = first_number + index};
      WriteRing(calls_->bytes, calls_->tail,
                {reinterpret_cast<const uint8_t*>(&call), sizeof(call)});
      calls_->tail += sizeof(call);
    }
  }

  // Expects consecutive numbers.
  void PopCalls(uint32_t first_number, uint32_t count) {
    QueuedCall call;
    for (uint32_t index = 0; index < count; ++index) {
      ASSERT_TRUE(queues_.PeekCall(call).value());
      ASSERT_EQ(call.message.target, first_number + index);
      queues_.PopCall(call);
    }
  }

  uint32_t ExecuteCalls() {
    queues_.LimitCalls();
    uint32_t count = 0;
    for (QueuedCall call; queues_.PeekCall(call).value(); ++count) queues_.PopCall(call);
    return count;
  }

 private:
  std::unique_ptr<abi_queue> calls_ = std::make_unique<abi_queue>();
  std::unique_ptr<abi_queue> events_ = std::make_unique<abi_queue>();
  GuestQueues queues_{*calls_, *events_};
};

TEST(GuestQueuesTest, FullBacklogHoldsOnlyLaterCalls) {
  TestQueues guest;
  guest.QueueCalls(3);
  guest.PushEvents(0, 2000);
  EXPECT_EQ(guest.ExecuteCalls(), 3);
  guest.QueueCalls(2);
  EXPECT_EQ(guest.ExecuteCalls(), 0);
  guest.ReadEvents(0, 1500);
  EXPECT_EQ(guest.ExecuteCalls(), 2);
}

TEST(GuestQueuesTest, CopyFollowsABacklogThatGrowsAndShrinks) {
  for (const uint32_t read_count : {0, 100, 400}) {
    TestQueues source;
    TestQueues destination;
    source.PushEvents(0, 2000);
    for (uint32_t round = 0; round < 4; ++round) {
      wire::NativeState state;
      source.GetQueues().ExportBacklog(state);
      ASSERT_TRUE(destination.GetQueues().ImportBacklog(state));
      source.ReadEvents(round * read_count, read_count);
      source.PushEvents(2000 + (round * 10), 10);
    }
    wire::NativeState state;
    source.GetQueues().Export(state);
    EXPECT_LT(state.event_backlog().size(), 1000 * kEventBytes);
    ASSERT_TRUE(destination.GetQueues().Import(state));
    destination.ReadEvents(4 * read_count, 2040 - (4 * read_count));
    EXPECT_FALSE(destination.GetQueues().HasMessages());
  }
}

// The rounds go around both rings several times.
TEST(GuestQueuesTest, FinalOmitsWhatRoundsCopiedOfBothQueues) {
  constexpr uint32_t kRoundCount = 40;
  for (const uint32_t step : {0, 10, 50}) {
    TestQueues source;
    TestQueues destination;
    source.PushEvents(0, 50);
    source.QueueNumberedCalls(0, 5000);
    for (uint32_t round = 0; round < kRoundCount; ++round) {
      wire::NativeState state;
      source.GetQueues().ExportBacklog(state);
      ASSERT_TRUE(destination.GetQueues().ImportBacklog(state));
      source.ReadEvents(round * step, step);
      source.PushEvents(50 + (round * step), step);
      source.PopCalls(round * step * 100, step * 100);
      source.QueueNumberedCalls(5000 + (round * step * 100), step * 100);
    }
    const uint64_t new_bytes = step * (kEventBytes + (100 * sizeof(abi_message)));
    EXPECT_EQ(source.GetQueues().GetQueuedBytes(), new_bytes);
    wire::NativeState state;
    source.GetQueues().Export(state);
    EXPECT_LT(state.ByteSizeLong(), new_bytes + (2 * kEventBytes));
    ASSERT_TRUE(destination.GetQueues().Import(state));
    destination.ReadEvents(kRoundCount * step, 50);
    destination.PopCalls(kRoundCount * step * 100, 5000);
    EXPECT_FALSE(destination.GetQueues().HasMessages());
  }
}

TEST(GuestQueuesTest, NextAttemptCopiesBothQueuesAgain) {
  TestQueues source;
  source.PushEvents(0, 50);
  source.QueueNumberedCalls(0, 50);
  wire::NativeState state;
  source.GetQueues().ExportBacklog(state);
  source.GetQueues().ForgetExports();
  source.GetQueues().Export(state);
  TestQueues destination;
  ASSERT_TRUE(destination.GetQueues().Import(state));
  destination.ReadEvents(0, 50);
  destination.PopCalls(0, 50);
}

TEST(GuestQueuesTest, PayloadIsWholeWhetherOrNotItWrapsAround) {
  const auto calls = std::make_unique<abi_queue>();
  const auto events = std::make_unique<abi_queue>();
  GuestQueues queues(*calls, *events);
  const abi_message message{.kind = ABI_WRITE, .payload_bytes = ABI_PAGE_SIZE};
  std::array<uint8_t, ABI_PAGE_SIZE> payload{};
  while (calls->tail < 3 * ABI_QUEUE_BYTES) {
    GeneratePattern(calls->tail, payload);
    WriteRing(calls->bytes, calls->tail, GetRecordBytes(message));
    WriteRing(calls->bytes, calls->tail + sizeof(message), payload);
    calls->tail += sizeof(message) + payload.size();
    QueuedCall call;
    ASSERT_TRUE(queues.PeekCall(call).value());
    ASSERT_EQ(AsText(call.GetPayload()), AsText(payload));
    queues.PopCall(call);
  }
}

}  // namespace
}  // namespace cutover
