#include "hypervisor/grant_table.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

constexpr VmId kRemote{2};

class GrantTableTest : public testing::Test {
 protected:
  GrantTable table_;
  const GrantRef ref_ =
      table_.Insert({.remote = kRemote, .page = 5, .access = GrantEntry::Access::kReadOnly});
};

TEST_F(GrantTableTest, AccessNeedsTheGrantedVmAMappingAndThePermission) {
  EXPECT_EQ(table_.CheckAccess(ref_, kRemote, /*is_write=*/false).code, ResultCode::kInvalidGrant);
  EXPECT_EQ(table_.AcceptMap(ref_, VmId{3}), ResultCode::kInvalidGrant);
  ASSERT_EQ(table_.AcceptMap(ref_, kRemote), ResultCode::kOk);
  EXPECT_EQ(table_.CheckAccess(ref_, kRemote, /*is_write=*/false).value, 5);
  EXPECT_EQ(table_.CheckAccess(ref_, kRemote, /*is_write=*/true).code, ResultCode::kReadOnly);
  EXPECT_EQ(table_.CheckAccess(ref_, VmId{3}, /*is_write=*/false).code, ResultCode::kInvalidGrant);
}

TEST_F(GrantTableTest, RevokeWaitsForTheLastUnmap) {
  table_.AcceptMap(ref_, kRemote);
  table_.AcceptMap(ref_, kRemote);
  table_.AcceptUnmap(ref_, kRemote);
  EXPECT_EQ(table_.Revoke(ref_), ResultCode::kGrantInUse);
  table_.AcceptUnmap(ref_, kRemote);
  EXPECT_EQ(table_.AcceptUnmap(ref_, kRemote), ResultCode::kInvalidGrant);
  EXPECT_EQ(table_.Revoke(ref_), ResultCode::kOk);
  EXPECT_EQ(table_.Revoke(ref_), ResultCode::kInvalidGrant);
}

}  // namespace
}  // namespace cutover
