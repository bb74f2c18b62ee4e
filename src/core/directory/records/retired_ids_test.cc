#include "directory/records/retired_ids.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "directory/test_fleet.h"

namespace cutover {
namespace {

// These share a shard.
constexpr VmId kOldest{5};
constexpr VmId kNewest{5 + 1024};
constexpr VmId kRunning{5 + 2048};
constexpr VmId kUnused{5 + 3072};

class RetiredIdsTest : public DirectoryTest {
 protected:
  RetiredIdsTest() {
    for (const VmId vm : {kRunning, kOldest, kNewest}) {
      CUTOVER_CHECK(CreateVm(host_, vm, fmt::format("vm{}", static_cast<uint64_t>(vm))).ok());
      if (vm != kRunning) Apply(host_, {Transition::kDestroy, {vm, 1}});
    }
  }

  void Retire(size_t keep_count) {
    std::optional<absl::Status> status;
    const RequestHandle pass = RetireDestroyedVms(
        host_.client, keep_count, [&](const absl::Status& result) { status = result; });
    RunUntil([&] { return status.has_value(); });
    EXPECT_EQ(status, absl::OkStatus());
  }

  bool HasRecord(VmId vm) const { return database_.Get(GetVmKey(vm)).has_value(); }

  TestHost& host_ = RegisterHost("a");
};

TEST_F(RetiredIdsTest, DeletesOnlyTheOldestDestroyedRecords) {
  Retire(1);
  EXPECT_FALSE(HasRecord(kOldest));
  EXPECT_TRUE(HasRecord(kNewest));
  Retire(0);
  EXPECT_FALSE(HasRecord(kNewest));
  EXPECT_TRUE(HasRecord(kRunning));
}

TEST_F(RetiredIdsTest, KeepsTheRecordOfAVmThatWasLost) {
  records::VmRecord record;
  ASSERT_TRUE(record.ParseFromString(database_.Get(GetVmKey(kOldest)).value().value));
  record.set_was_lost(true);
  const auto put = StoreOperation::Put(GetVmKey(kOldest), record.SerializeAsString());
  ASSERT_TRUE(database_.Execute({.on_success = {put}}).ok());
  Retire(0);
  EXPECT_TRUE(HasRecord(kOldest));
  EXPECT_FALSE(HasRecord(kNewest));
}

TEST_F(RetiredIdsTest, RetiredVmStillReadsAsDestroyedAndItsIdIsNotReused) {
  Retire(1);
  Retire(0);
  TestHost& other = RegisterHost("b");
  for (const VmId vm : {kOldest, kNewest}) {
    EXPECT_TRUE(ReadVm(other, vm)->IsGone());
    EXPECT_TRUE(Apply(host_, {Transition::kAbort, {vm, 2}}).IsGone());
    EXPECT_TRUE(absl::IsAlreadyExists(CreateVm(other, vm, "again")));
    EXPECT_FALSE(HasRecord(vm));
  }
  EXPECT_TRUE(absl::IsNotFound(ReadVm(other, kUnused).status()));
  EXPECT_EQ(CreateVm(other, kUnused, "new"), absl::OkStatus());
}

TEST_F(RetiredIdsTest, RepairRestoresAMissingRecordButNotARetiredOne) {
  Retire(0);
  ASSERT_TRUE(database_.Execute({.on_success = {StoreOperation::Delete(GetVmKey(kRunning))}}).ok());
  for (const VmId vm : {kOldest, kRunning}) {
    Apply(host_, {.transition = Transition::kClaimOwnership,
                  .attempt = {vm, 1},
                  .spec = CreateSpec(vm, "claimed")});
  }
  EXPECT_TRUE(HasRecord(kRunning));
  EXPECT_FALSE(HasRecord(kOldest));
}

}  // namespace
}  // namespace cutover
