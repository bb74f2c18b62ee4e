#include "daemon/api_conversions.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "rpc/enum_names.h"

namespace cutover {
namespace {

using records::VmRecord;

// "STATE HOST EPOCH" of a VM at epoch 3 on host a, whose latest attempt is 4, toward host b.
std::string DescribeVm(VmRecord::State state, bool is_owner_fenced, bool is_destination_fenced) {
  VmView view = {.is_owner_fenced = is_owner_fenced,
                 .is_destination_fenced = is_destination_fenced};
  view.record.set_state(state);
  view.record.mutable_owner()->set_name("a");
  view.record.mutable_destination()->set_name("b");
  view.record.set_epoch(3);
  view.record.set_attempt_epoch(4);
  const v1::VmInfo vm = ConvertVm(view);
  return fmt::format("{} {} {}", GetEnumName(vm.state()), vm.host(), vm.epoch());
}

TEST(ApiConversionsTest, VmAtRestDependsOnlyOnItsOwner) {
  EXPECT_EQ(DescribeVm(VmRecord::SETTLED, false, false), "running a 3");
  EXPECT_EQ(DescribeVm(VmRecord::ABORTED, false, true), "running a 3");
  EXPECT_EQ(DescribeVm(VmRecord::SETTLED, true, false), "lost a 3");
}

TEST(ApiConversionsTest, VmInAHandoffIsLostOnlyWithBothSides) {
  EXPECT_EQ(DescribeVm(VmRecord::MIGRATING, false, false), "migrating a 3");
  EXPECT_EQ(DescribeVm(VmRecord::COMMITTED, false, false), "migrating b 4");
  EXPECT_EQ(DescribeVm(VmRecord::MIGRATING, true, false), "suspended a 3");
  EXPECT_EQ(DescribeVm(VmRecord::COMMITTED, false, true), "suspended b 4");
  EXPECT_EQ(DescribeVm(VmRecord::MIGRATING, true, true), "lost a 3");
}

TEST(ApiConversionsTest, VmWithoutAClaimIsUnknownUntilTheDirectoryOpens) {
  VmView view{.generation = {.id = 2, .is_open = false}};
  view.record.set_state(VmRecord::SETTLED);
  view.record.mutable_owner()->set_name("a");
  view.record.set_owner_generation(1);
  EXPECT_EQ(ConvertVm(view).state(), v1::VmInfo::UNKNOWN);
  view.generation.is_open = true;
  EXPECT_EQ(ConvertVm(view).state(), v1::VmInfo::LOST);
  view.record.set_owner_generation(2);
  EXPECT_EQ(ConvertVm(view).state(), v1::VmInfo::RUNNING);
}

TEST(ApiConversionsTest, OnlyFencesLoseAVmWhoseRecordsPredateClaims) {
  VmView view{.generation = {.id = 2}};
  view.record.set_state(VmRecord::SETTLED);
  view.record.mutable_owner()->set_name("a");
  EXPECT_EQ(ConvertVm(view).state(), v1::VmInfo::RUNNING);
  view.record.set_owner_generation(1);
  view.generation.has_legacy_hosts = true;
  EXPECT_EQ(ConvertVm(view).state(), v1::VmInfo::RUNNING);
  view.is_owner_fenced = true;
  EXPECT_EQ(ConvertVm(view).state(), v1::VmInfo::LOST);
}

}  // namespace
}  // namespace cutover
