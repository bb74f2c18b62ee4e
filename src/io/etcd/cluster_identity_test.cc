#include "etcd/cluster_identity.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

TEST(ClusterIdentityTest, RejectsAnotherClusterEvenIfItHasMostEndpoints) {
  ClusterIdentity identity({"a:1", "b:1", "c:1"});
  EXPECT_TRUE(identity.RecordClusterId(0, 7).ok());
  EXPECT_FALSE(identity.IsVerified(1));
  EXPECT_FALSE(identity.RecordClusterId(1, 8).ok());
  EXPECT_FALSE(identity.RecordClusterId(2, 8).ok());
  EXPECT_TRUE(identity.IsVerified(0));
  EXPECT_FALSE(identity.IsVerified(2));
}

TEST(ClusterIdentityTest, AcceptsANewIdOnceAMajorityOfItsMembersReportIt) {
  ClusterIdentity identity({"a:1", "b:1", "c:1"});
  for (size_t index = 0; index < 3; ++index) EXPECT_TRUE(identity.RecordClusterId(index, 7).ok());
  EXPECT_FALSE(identity.RecordClusterId(0, 8).ok());
  EXPECT_FALSE(identity.IsVerified(0));
  EXPECT_TRUE(identity.RecordClusterId(1, 8).ok());
  EXPECT_TRUE(identity.IsVerified(0));
  EXPECT_FALSE(identity.IsVerified(2));
  EXPECT_FALSE(identity.RecordClusterId(2, 7).ok());
}

TEST(ClusterIdentityTest, FollowsTheRestoreOfASingleMember) {
  ClusterIdentity identity({"a:1"});
  EXPECT_TRUE(identity.RecordClusterId(0, 7).ok());
  EXPECT_TRUE(identity.RecordClusterId(0, 8).ok());
}

}  // namespace
}  // namespace cutover
