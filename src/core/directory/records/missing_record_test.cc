#include "directory/records/missing_record.h"

#include <gtest/gtest.h>

#include "directory/test_fleet.h"

namespace cutover {
namespace {

constexpr VmId kDestroyed{1};
constexpr VmId kSuccessor{2};

class MissingRecordTest : public DirectoryTest, public testing::WithParamInterface<Transition> {
 protected:
  // By a host that has not learned that the VM was destroyed.
  void ClaimStaleCopy() {
    const HostRef self = host_.session->GetSelf();
    const HostRef other = HostRef::Create("other", 1, "");
    const bool is_source = GetParam() == Transition::kSettle;
    Apply(host_, {.transition = GetParam(),
                  .attempt = {kDestroyed, 2},
                  .destination = is_source ? other : self,
                  .spec = CreateSpec(kDestroyed, "web"),
                  .source = is_source ? self : other});
  }

  void ClaimRunningCopy() {
    Apply(host_, {.transition = Transition::kClaimOwnership,
                  .attempt = {kSuccessor, 1},
                  .spec = CreateSpec(kSuccessor, "web")});
  }

  void TearDown() override {
    EXPECT_EQ(VmId{FindVm(host_, "web")->record.spec().id()}, kSuccessor);
    EXPECT_EQ(Await<absl::StatusOr<std::set<VmId>>>(
                  host_.GetFleet(), &FleetDirectory::ListVmIdsByName, std::string("web"))
                  .value(),
              std::set({kDestroyed, kSuccessor}));
  }

  TestHost& host_ = RegisterAttachedHost("a");
};

INSTANTIATE_TEST_SUITE_P(StaleWrites, MissingRecordTest,
                         testing::Values(Transition::kClaimHandoff, Transition::kSettle));

TEST_P(MissingRecordTest, RunningVmKeepsItsName) {
  ClaimRunningCopy();
  ClaimStaleCopy();
}

TEST_P(MissingRecordTest, RunningVmTakesItsNameBack) {
  ClaimStaleCopy();
  ClaimRunningCopy();
}

}  // namespace
}  // namespace cutover
