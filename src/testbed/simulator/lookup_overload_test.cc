// Hosts need ten times the look-ups that the directory serves within one timeout of a read.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/testbed.h"

namespace cutover::simulator {
namespace {

constexpr uint32_t kHostCount = 32;
constexpr uint32_t kTargetCount = 128;
constexpr Duration kReadInterval = 2ms;
// The VM's record, and then that with its owner's.
constexpr Duration kLookupCost = 2 * kReadInterval;

TEST(LookupOverloadTest, GoodputHoldsAndLatencyRecovers) {
  Testbed testbed(CreateWorldOptions(kHostCount + 1));
  World& world = testbed.GetWorld();
  std::vector<VmId> vms;
  std::vector<VmId> targets;
  while (vms.size() < kHostCount) vms.push_back(testbed.CreateVm(vms.size(), 1));
  while (targets.size() < kTargetCount) targets.push_back(testbed.CreateVm(kHostCount, 1));
  const VmId last_target = testbed.CreateVm(kHostCount, 1);
  world.GetDirectory().GetOptions().read_interval = kReadInterval;

  // Only the target's owner can refuse a bind, so each one that ends has had its look-up.
  const TimePoint start = world.Now();
  std::vector<Future<v1::GuestReply>> binds;
  for (const VmId vm : vms) {
    for (const VmId target : targets)
      binds.push_back(testbed.StartCall(vm, calls::Bind(target, 1)));
  }
  const std::string refusal = testbed.Call(last_target, calls::Bind(targets.front(), 1)).error();
  ASSERT_FALSE(refusal.empty());
  for (const auto& bind : binds) ASSERT_EQ(testbed.Await(bind).error(), refusal);
  EXPECT_GT(ToSeconds(kHostCount * kTargetCount * kLookupCost) / ToSeconds(world.Now() - start),
            0.8);

  world.RunFor(2s);
  EXPECT_EQ(
      testbed.Await(testbed.StartCall(vms.front(), calls::Bind(last_target, 1)), 2 * kLookupCost)
          .error(),
      refusal);
  EXPECT_THAT(testbed.GetViolations().GetMessages(), testing::IsEmpty());
}

}  // namespace
}  // namespace cutover::simulator
