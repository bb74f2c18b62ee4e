#include "cluster/cluster_spec.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

TEST(ClusterSpecTest, AllowsAsManyMembersAsAScenario) {
  ClusterSpec spec;
  spec.directory = "cluster";
  spec.members.resize(9);
  EXPECT_EQ(ValidateClusterSpec(spec), absl::OkStatus());
  spec.members.resize(10);
  EXPECT_TRUE(absl::IsInvalidArgument(ValidateClusterSpec(spec)));
}

}  // namespace
}  // namespace cutover
