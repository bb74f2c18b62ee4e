#include "directory/recovery/host_ring.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <list>

#include "directory/test_fleet.h"

namespace cutover {
namespace {

class HostRingTest : public DirectoryTest {
 protected:
  TestHost& JoinRing(const std::string& name) {
    TestHost& host = RegisterAttachedHost(name);
    rings_.emplace_back(host.client, host.session->GetSelf()).Join();
    RunFor(50ms);
    return host;
  }

  size_t CountCopies(const std::string& name) const {
    return std::ranges::count_if(rings_, [&](const HostRing& ring) {
      return std::ranges::any_of(ring.GetSuccessors(),
                                 [&](const HostView& host) { return host.GetRef().name == name; });
    });
  }

  std::list<HostRing> rings_;
};

TEST_F(HostRingTest, PredecessorsKnowANewHostAtOnce) {
  for (size_t index = 0; index < 20; ++index) {
    const std::string name = fmt::format("host-{}", index);
    JoinRing(name);
    EXPECT_EQ(CountCopies(name), std::min(index, kSuccessorCount)) << name;
  }
}

TEST_F(HostRingTest, RetiredHostsHideNoNewOne) {
  TestHost& survivor = JoinRing("survivor");
  for (int index = 0; index < 40; ++index) {
    const TestHost& host = JoinRing(fmt::format("retired-{}", index));
    rings_.pop_back();
    ASSERT_EQ(Fence(survivor, host), absl::OkStatus());
  }
  RunFor(11s);
  // One name may follow the survivor closely by chance.
  for (size_t index = 0; index < 5; ++index) {
    const std::string name = fmt::format("new-{}", index);
    JoinRing(name);
    EXPECT_EQ(CountCopies(name), std::min(index + 1, kSuccessorCount)) << name;
  }
  EXPECT_LE(rings_.front().GetSuccessors().size(), 2 * kSuccessorCount);
}

}  // namespace
}  // namespace cutover
