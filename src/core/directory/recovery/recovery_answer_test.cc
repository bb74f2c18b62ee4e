// What the directory answers before and after it opens. No host reports here.
#include "directory/recovery/generation.h"
#include "directory/test_fleet.h"

namespace cutover {
namespace {

constexpr VmId kRecordedVm{1};
constexpr VmId kErasedVm{2};

class RecoveryAnswerTest : public DirectoryTest {
 protected:
  RecoveryAnswerTest() {
    EXPECT_TRUE(CreateVm(host_, kRecordedVm, "recorded").ok());
    const MemoryDatabase::Backup backup = database_.CreateBackup();
    EXPECT_TRUE(CreateVm(host_, kErasedVm, "erased").ok());
    database_.Restore(backup);
    RunUntil([&] { return !GetGeneration().is_open; });
  }

  Generation GetGeneration() const { return host_.attached_store->GetAttachment().generation; }

  void OpenDirectory() {
    Generation generation = GetGeneration();
    generation.is_open = true;
    const auto put = StoreOperation::Put(std::string(kGenerationKey), EncodeGeneration(generation));
    ASSERT_TRUE(database_.Execute({.on_success = {put}}).ok());
    RunUntil([&] { return GetGeneration().is_open; });
  }

  absl::Status ResolveName(const std::string& name) {
    return Await<absl::StatusOr<VmId>>(host_.GetFleet(), &FleetDirectory::ResolveVmName, name)
        .status();
  }

  absl::Status DestroyLostVm(VmId vm) {
    return Await<absl::Status>(host_.GetFleet(), &FleetDirectory::DestroyLostVm, vm);
  }

  absl::StatusOr<VmView> LookUpVm(VmId vm) {
    return Await<absl::StatusOr<VmView>>(host_.GetVms(), &VmDirectory::LookUpVm, vm);
  }

  VmView GetListedVm() {
    return Await<absl::StatusOr<std::vector<VmView>>>(host_.GetFleet(), &FleetDirectory::ListVms)
        .value()
        .at(0);
  }

  TestHost& host_ = RegisterAttachedHost("a");
};

TEST_F(RecoveryAnswerTest, UnclaimedVmIsLostOnlyOnceTheDirectoryIsOpen) {
  EXPECT_TRUE(FindVm(host_, "recorded").value().IsUnknown());
  EXPECT_TRUE(GetListedVm().IsUnknown());
  EXPECT_TRUE(IsRecoveryError(ResolveName("recorded")));
  EXPECT_TRUE(IsRecoveryError(DestroyLostVm(kRecordedVm)));

  OpenDirectory();
  EXPECT_TRUE(LookUpVm(kRecordedVm).value().IsLost());
  EXPECT_TRUE(GetListedVm().IsLost());
  EXPECT_EQ(DestroyLostVm(kRecordedVm), absl::OkStatus());
}

TEST_F(RecoveryAnswerTest, MissingVmIsGoneOnlyOnceTheDirectoryIsOpen) {
  EXPECT_TRUE(IsRecoveryError(ResolveName("erased")));
  EXPECT_TRUE(IsRecoveryError(LookUpVm(kErasedVm).status()));
  EXPECT_TRUE(IsRecoveryError(DestroyLostVm(kErasedVm)));

  OpenDirectory();
  EXPECT_TRUE(absl::IsNotFound(ResolveName("erased")));
  EXPECT_TRUE(LookUpVm(kErasedVm).value().IsGone());
}

TEST_F(RecoveryAnswerTest, CreationNeedsAnOpenDirectory) {
  EXPECT_TRUE(IsRecoveryError(CreateVm(host_, VmId{3}, "erased")));
  EXPECT_FALSE(database_.Get(GetVmKey(VmId{3})));

  OpenDirectory();
  EXPECT_EQ(CreateVm(host_, VmId{3}, "erased"), absl::OkStatus());
}

// Serves each plain read from before the opening of the generation that it is attached to.
class LaggingStore final : public KeyValueStore {
 public:
  explicit LaggingStore(KeyValueStore& store) : store_(store) {}

  RequestHandle Commit(Transaction transaction, CommitCallback done) override {
    const bool is_stale = transaction.IsPlainRead();
    return store_.Commit(std::move(transaction),
                         [=, this](absl::StatusOr<TransactionResult> result) {
                           result->generation = GetAttachment().generation;
                           if (is_stale) {
                             result->generation = {.id = 1, .is_open = false, .revision = 1};
                             result->results.front().entries.clear();
                           }
                           done(std::move(result));
                         });
  }
  RequestHandle Watch(std::string key, WatchCallback on_change) override {
    return store_.Watch(std::move(key), std::move(on_change));
  }
  Attachment GetAttachment() const override { return {.generation = {.id = 1, .revision = 2}}; }

 private:
  KeyValueStore& store_;
};

TEST_F(RecoveryAnswerTest, ListUsesNoPageFromBeforeTheOpening) {
  LaggingStore store(host_.store);
  StoreClient client(store, timers_, 1);
  FleetDirectory fleet(client);
  const auto vms = Await<absl::StatusOr<std::vector<VmView>>>(fleet, &FleetDirectory::ListVms);
  EXPECT_EQ(vms.value().size(), 1);
}

}  // namespace
}  // namespace cutover
