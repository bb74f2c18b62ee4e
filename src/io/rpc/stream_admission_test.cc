#include "rpc/stream_admission.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

class ExhaustedAccount final : public MemoryAccount {
 public:
  absl::Status Charge(uint64_t /*size_bytes*/, MemoryUse /*use*/) override {
    return absl::ResourceExhaustedError("exhausted");
  }
  bool CanAllocate(uint64_t /*size_bytes*/) override { return can_allocate; }

  bool can_allocate = true;
};

TEST(StreamAdmissionTest, FloodLeavesOtherConnectionsTheirGuaranteedStreams) {
  ExhaustedAccount account;
  StreamAdmission admission(account);
  const auto count_admitted_streams = [&](const char* connection, TimePoint now) {
    size_t count = 0;
    while (count < 1000 && admission.AdmitStream(connection, now)) ++count;
    return count;
  };
  constexpr size_t kGuaranteedCount = StreamAdmission::kGuaranteedStreamsPerConnection;
  constexpr size_t kMaxCount = kGuaranteedCount + StreamAdmission::kMaxSharedStreamCount;
  TimePoint now;
  EXPECT_EQ(count_admitted_streams("flood", now), kMaxCount);
  EXPECT_EQ(count_admitted_streams("operator", now), kGuaranteedCount);
  now += StreamAdmission::kInterval;
  EXPECT_EQ(count_admitted_streams("operator", now), kMaxCount);
  now += StreamAdmission::kInterval;
  account.can_allocate = false;
  EXPECT_EQ(count_admitted_streams("operator", now), kGuaranteedCount);
}

}  // namespace
}  // namespace cutover
