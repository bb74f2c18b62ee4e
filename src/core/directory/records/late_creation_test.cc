// Copies of a creation's transactions that reach the store late, as from a paused etcd member.
#include "directory/records/store_vm_directory.h"
#include "directory/test_fleet.h"

namespace cutover {
namespace {

constexpr VmId kOldVm{7};
constexpr VmId kNewVm{8};

class RecordingStore final : public KeyValueStore {
 public:
  explicit RecordingStore(KeyValueStore& store) : store_(store) {}

  RequestHandle Commit(Transaction transaction, CommitCallback done) override {
    transactions_.push_back(transaction);
    return store_.Commit(std::move(transaction), std::move(done));
  }

  RequestHandle Watch(std::string key, WatchCallback on_change) override {
    return store_.Watch(std::move(key), std::move(on_change));
  }

  const std::vector<Transaction>& GetTransactions() const { return transactions_; }

 private:
  KeyValueStore& store_;
  std::vector<Transaction> transactions_;
};

class LateCreationTest : public DirectoryTest {
 protected:
  absl::Status CreateNewVm() {
    return Await<absl::Status>(directory_, &VmDirectory::CreateVm, CreateSpec(kNewVm, "web"));
  }

  void ApplyCopies() {
    for (const Transaction& transaction : store_.GetTransactions()) {
      ASSERT_TRUE(database_.Execute(transaction).ok());
    }
  }

  TestHost& owner_ = RegisterHost("a");
  TestHost& creator_ = RegisterHost("b");
  RecordingStore store_{creator_.store};
  StoreClient client_{store_, timers_, 1};
  StoreVmDirectory directory_{
      client_,
      {.self = creator_.session->GetSelf(), .check_fence = [](const auto&) { return false; }}};
};

TEST_F(LateCreationTest, NoCopyAppliesOnceTheNameIsFree) {
  // The second refusal finds the shard that the first one wrote.
  for (const VmId old_vm : {kOldVm, VmId{9}}) {
    ASSERT_EQ(CreateVm(owner_, old_vm, "web"), absl::OkStatus());
    ASSERT_TRUE(absl::IsAlreadyExists(CreateNewVm()));
    Apply(owner_, {Transition::kDestroy, {old_vm, 1}});
    ApplyCopies();
    ASSERT_FALSE(database_.Get(GetVmKey(kNewVm)));
  }
  EXPECT_EQ(CreateNewVm(), absl::OkStatus());
}

TEST_F(LateCreationTest, NoCopyAppliesOnceTheHostHasARecordAgain) {
  const KeyValue entry = database_.Get(GetHostKey("b")).value_or(KeyValue());
  ASSERT_TRUE(database_.Execute({.on_success = {StoreOperation::Delete(entry.key)}}).ok());
  ASSERT_TRUE(absl::IsFailedPrecondition(CreateNewVm()));
  ASSERT_TRUE(
      database_.Execute({.on_success = {StoreOperation::Put(entry.key, entry.value)}}).ok());
  ApplyCopies();
  EXPECT_FALSE(database_.Get(GetVmKey(kNewVm)));
}

TEST_F(LateCreationTest, CopyThatAppliesBeforeTheRefusalIsASuccess) {
  ASSERT_EQ(CreateVm(owner_, kOldVm, "web"), absl::OkStatus());
  std::optional<absl::Status> result;
  const RequestHandle request = directory_.CreateVm(
      CreateSpec(kNewVm, "web"), [&](const absl::Status& status) { result = status; });
  RunUntil([&] { return !store_.GetTransactions().empty(); });
  ASSERT_TRUE(database_.Execute({.on_success = {StoreOperation::Delete(GetNameKey("web"))}}).ok());
  ApplyCopies();
  RunUntil([&] { return result.has_value(); });
  EXPECT_EQ(result, absl::OkStatus());
}

}  // namespace
}  // namespace cutover
