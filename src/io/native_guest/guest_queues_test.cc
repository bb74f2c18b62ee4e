#include "native_guest/guest_queues.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace cutover
