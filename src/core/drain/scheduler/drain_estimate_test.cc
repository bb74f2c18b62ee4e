// What hosts sample of their guests' memory, and the times that follow from it.
#include "drain/scheduler/drain_estimate.h"

#include <algorithm>
#include <deque>

#include "drain/drain_fixture.h"
#include "drain/scheduler/copy_estimator.h"

namespace cutover {
namespace {

// Its first pages are zero, and the others hold their `version`.
class SparseMemory final : public GuestMemory {
 public:
  SparseMemory(uint64_t size_bytes, uint64_t data_bytes)
      : size_bytes_(size_bytes), data_address_(size_bytes - data_bytes) {}

  uint64_t GetSizeBytes() const override { return size_bytes_; }
  void Read(uint64_t address, MutableByteSpan output) const override {
    std::ranges::fill(output, address < data_address_ ? 0 : version);
  }
  void Write(uint64_t /*address*/, ByteSpan /*bytes*/) override {}
  void Fill(uint64_t /*address*/, uint32_t /*length*/, uint64_t /*seed*/) override {}
  uint8_t* GetData() const override { return nullptr; }

  uint8_t version = 1;

 private:
  uint64_t size_bytes_;
  uint64_t data_address_;
};

class DrainEstimateTest : public DrainFixture {
 protected:
  DrainEstimateTest() {
    fleet_.AddRack(0, 4, {.bandwidth_bytes_per_second = 0, .link_bytes_per_second = kGiB});
    fleet_.AddRack(1, 4, {.bandwidth_bytes_per_second = 0, .link_bytes_per_second = kGiB});
  }

  VmId CreateSparseVm(const std::string& host, uint64_t size_bytes, uint64_t data_bytes) {
    const VmId vm = fleet_.CreateVm(host, size_bytes).value();
    fleet_.GetHost(host).memories[vm] = &memories_.emplace_back(size_bytes, data_bytes);
    return vm;
  }

  v1::DrainPlan PlanDrain(const v1::StartDrainRequest& request) {
    return fleet_.Call(&DrainClient::PlanDrain, request).value();
  }

  std::deque<SparseMemory> memories_;
};

TEST_F(DrainEstimateTest, CountsOnlyNonZeroPages) {
  CreateSparseVm("r0h0", kGiB, 64 * kMiB);
  CreateSparseVm("r0h0", 4 * kGiB, 192 * kMiB);
  fleet_.RunFor(1s);
  v1::StartDrainRequest request = SelectRack(0);
  request.mutable_settings()->set_bandwidth_bytes_per_second(64 * kMiB);
  const v1::DrainPlan plan = PlanDrain(request);
  EXPECT_NEAR(plan.estimated_ms(), 4000, 50);
  EXPECT_EQ(plan.busiest_link(), "the link of r0h0");
  EXPECT_EQ(plan.total_bytes(), 5 * kGiB);
}

TEST_F(DrainEstimateTest, CountsASilentSourceInFull) {
  CreateSparseVm("r0h0", kGiB, 64 * kMiB);
  fleet_.RunFor(1s);
  fleet_.GetHost("r0h0").ignores_scheduler_messages = true;
  EXPECT_EQ(PlanDrain(SelectRack(0)).estimated_bytes(), kGiB);
}

TEST_F(DrainEstimateTest, CountsWhatAGuestWritesUnlessTheDrainIsUrgent) {
  CreateSparseVm("r0h0", kGiB, kGiB);
  fleet_.RunFor(1s);
  Timer writer(fleet_.GetHost("r0h0").client.GetTimers(), [&] { ++memories_.front().version; });
  v1::StartDrainRequest request = SelectRack(0);
  writer.StartAfter(200ms);
  EXPECT_EQ(PlanDrain(request).estimated_bytes(), 3 * kGiB / 2);
  request.mutable_settings()->set_urgent(true);
  writer.StartAfter(200ms);
  EXPECT_EQ(PlanDrain(request).estimated_bytes(), kGiB);
}

TEST_F(DrainEstimateTest, CountsTheUplinkThatSourcesShare) {
  for (const char* host : {"r0h0", "r0h1", "r0h2", "r0h3"}) CreateSparseVm(host, kGiB, kGiB);
  fleet_.RunFor(1s);
  v1::StartDrainRequest request = SelectRack(0);
  request.set_host_bytes_per_second(kGiB);
  EXPECT_NEAR(PlanDrain(request).estimated_ms(), 1150, 10);
  request.set_uplink_bytes_per_second(kGiB / 2);
  const v1::DrainPlan plan = PlanDrain(request);
  EXPECT_NEAR(plan.estimated_ms(), 9200, 50);
  EXPECT_THAT(plan.busiest_link(), testing::HasSubstr("link of rack"));
  EXPECT_FALSE(plan.is_bandwidth_assumed());
}

TEST_F(DrainEstimateTest, UrgentDrainMovesTheVmWithTheLeastDataFirst) {
  const VmId full_vm = CreateSparseVm("r0h0", 512 * kMiB, 512 * kMiB);
  const VmId sparse_vm = CreateSparseVm("r0h0", kGiB, 64 * kMiB);
  const VmId small_vm = CreateSparseVm("r0h0", 128 * kMiB, 128 * kMiB);
  fleet_.RunFor(1s);
  settings_.set_urgent(true);
  settings_.set_max_in_flight(1);
  WaitForDrain(StartDrain(SelectRack(0)));
  std::vector<VmId> order;
  for (const v1::AttemptSummary& attempt : fleet_.GetHistory())
    order.push_back(VmId{attempt.vm_id()});
  EXPECT_THAT(order, testing::ElementsAre(sparse_vm, small_vm, full_vm));
}

TEST(CopyEstimatorTest, LeadingZeroPagesAddNothingToWhatAnAttemptHasLeft) {
  const SparseMemory memory(kGiB, kGiB / 4);
  v1::VmSpec spec;
  spec.set_memory_bytes(kGiB);
  LocalVm vm{.spec = &spec, .residency = Residency::kOutgoing, .memory = &memory};
  CopyEstimator estimator;
  EXPECT_EQ(estimator.GetCopyBytes(spec), kGiB);
  estimator.Update({&vm, 1});
  EXPECT_EQ(estimator.GetCopyBytes(spec), kGiB / 4);
  for (const uint64_t size_bytes : {kGiB, kGiB / 2, kGiB / 8}) {
    vm.remaining_bytes = size_bytes;
    EXPECT_EQ(estimator.GetRemainingBytes(vm), std::min(size_bytes, kGiB / 4));
  }
}

}  // namespace
}  // namespace cutover
