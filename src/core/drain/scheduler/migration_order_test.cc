#include "drain/scheduler/migration_order.h"

#include <gmock/gmock.h>

namespace cutover {
namespace {

using testing::ElementsAre;

constexpr HostId kFirst{1};
constexpr HostId kSecond{2};
constexpr HostId kThird{3};
constexpr HostId kFourth{4};

TEST(MigrationOrderTest, VmsWithoutCommonHostsKeepTheirOrder) {
  const std::vector<PeerTraffic> vms = {{{kSecond, 1}}, {}, {{kFirst, 9}}, {{kSecond, 0}}};
  EXPECT_THAT(OrderByCommonPeers(vms), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(OrderByCommonPeers({}), ElementsAre());
}

TEST(MigrationOrderTest, FollowsAChainOfCommonHosts) {
  const std::vector<PeerTraffic> vms = {{{kFirst, 5}, {kSecond, 5}},
                                        {{kThird, 5}, {kFourth, 5}},
                                        {{kSecond, 5}, {kThird, 5}},
                                        {{kFirst, 5}, {kSecond, 5}}};
  EXPECT_THAT(OrderByCommonPeers(vms), ElementsAre(0, 3, 2, 1));
}

TEST(MigrationOrderTest, ShareOfAVmsTrafficCountsAndNotItsAmount) {
  const std::vector<PeerTraffic> vms = {
      {{kFirst, 10}}, {{kFirst, 1000}, {kSecond, 9000}}, {{kFirst, 9}, {kSecond, 1}}};
  EXPECT_THAT(OrderByCommonPeers(vms), ElementsAre(0, 2, 1));
}

}  // namespace
}  // namespace cutover
