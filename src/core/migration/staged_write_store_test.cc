#include "migration/staged_write_store.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <string>

namespace cutover {
namespace {

class TwoPages final : public GuestMemory {
 public:
  uint64_t GetSizeBytes() const override { return bytes_.size(); }
  void Read(uint64_t address, MutableByteSpan output) const override {
    std::ranges::copy(std::span(bytes_).subspan(address, output.size()), output.begin());
  }
  void Write(uint64_t address, ByteSpan bytes) override {
    ASSERT_LE(address + bytes.size(), bytes_.size());
    std::ranges::copy(bytes, bytes_.begin() + address);
  }
  void Fill(uint64_t /*address*/, uint32_t /*length*/, uint64_t /*seed*/) override { FAIL(); }
  uint8_t* GetData() const override { return nullptr; }

 private:
  std::array<uint8_t, size_t{2} * kPageSize> bytes_{};
};

class LimitedAccount final : public MemoryAccount {
 public:
  absl::Status Charge(uint64_t size_bytes, MemoryUse /*use*/) override {
    if (size_bytes > available_bytes) return absl::ResourceExhaustedError("no memory");
    available_bytes -= size_bytes;
    return absl::OkStatus();
  }

  uint64_t available_bytes = UINT64_MAX;
};

class StagedWriteStoreTest : public testing::Test {
 protected:
  static wire::VmState CreateState(const Extent& extent, const std::string& bytes, int count = 1) {
    wire::VmState state;
    for (int index = 0; index < count; ++index) {
      AppendRecord(*state.mutable_references(),
                   WriteReference{extent, ComputeWriteDigest(AsBytes(bytes))});
    }
    return state;
  }

  static std::string CreatePage(int number) {
    std::string page = std::to_string(number);
    page.resize(kPageSize, ' ');
    return page;
  }

  std::string GetAnswers() const {
    wire::AttemptMessage acknowledgment;
    store_.WriteAnswers(acknowledgment);
    return acknowledgment.applied_references();
  }

  // Returns whether the store had a copy of `bytes`.
  bool Apply(const Extent& extent, const std::string& bytes) {
    EXPECT_TRUE(store_.ApplyReferences(CreateState(extent, bytes), memory_));
    return GetAnswers().back() == 1;
  }

  std::string ReadMemory(uint64_t address, size_t length) const {
    std::string bytes(length, 0);
    memory_.Read(address, {reinterpret_cast<uint8_t*>(bytes.data()), length});
    return bytes;
  }

  LimitedAccount account_;
  Counters counters_;
  TrackedMemory memory_{std::make_shared<TwoPages>()};
  StagedWriteStore store_{account_, counters_, Mutation::kNone};
};

TEST_F(StagedWriteStoreTest, CopyReachesMemoryOnlyThroughOneReferenceToItsBytes) {
  store_.Add(AsBytes(std::string("abc")));
  EXPECT_FALSE(Apply({1, 8, 3}, "abd"));
  EXPECT_EQ(ReadMemory(kPageSize + 8, 3), std::string(3, 0));
  EXPECT_TRUE(Apply({1, 8, 3}, "abc"));
  EXPECT_EQ(ReadMemory(kPageSize + 8, 3), "abc");
  EXPECT_FALSE(Apply({0, 0, 3}, "abc"));
  EXPECT_EQ(store_.GetSizeBytes(), 0);
}

TEST_F(StagedWriteStoreTest, CopyOfAnotherLengthIsNotStored) {
  store_.Add(AsBytes(std::string("abc")));
  EXPECT_FALSE(Apply({1, kPageSize - 1, 1}, "abc"));
}

TEST_F(StagedWriteStoreTest, FullStoreEvictsItsOldestCopies) {
  constexpr int kCount = StagedWriteStore::kMaxBytes / kPageSize;
  for (int number = 0; number <= kCount; ++number) store_.Add(AsBytes(CreatePage(number)));
  EXPECT_LE(store_.GetSizeBytes(), StagedWriteStore::kMaxBytes);
  EXPECT_EQ(UINT64_MAX - account_.available_bytes, StagedWriteStore::kMaxBytes);
  EXPECT_FALSE(Apply({0, 0, kPageSize}, CreatePage(0)));
  EXPECT_TRUE(Apply({0, 0, kPageSize}, CreatePage(kCount)));
}

TEST_F(StagedWriteStoreTest, HostWithoutMemoryKeepsNoCopy) {
  account_.available_bytes = 0;
  store_.Add(AsBytes(CreatePage(1)));
  EXPECT_EQ(store_.GetSizeBytes(), 0);
  EXPECT_FALSE(Apply({0, 0, kPageSize}, CreatePage(1)));
}

TEST_F(StagedWriteStoreTest, MalformedReferencesAreRefused) {
  EXPECT_FALSE(store_.ApplyReferences(CreateState({2, 0, 1}, "a"), memory_));
  EXPECT_FALSE(store_.ApplyReferences(CreateState({1, kPageSize, 1}, "a"), memory_));
  wire::VmState state = CreateState({0, 0, 1}, "a");
  state.set_is_final(true);
  EXPECT_FALSE(store_.ApplyReferences(state, memory_));
  state.set_is_final(false);
  state.set_answered_reference_count(1);
  EXPECT_FALSE(store_.ApplyReferences(state, memory_));
  state.set_answered_reference_count(0);
  state.mutable_references()->pop_back();
  EXPECT_FALSE(store_.ApplyReferences(state, memory_));
  EXPECT_FALSE(
      store_.ApplyReferences(CreateState({0, 0, 1}, "a", kMaxUnansweredReferences + 1), memory_));
}

TEST_F(StagedWriteStoreTest, AnswersAreRepeatedUntilTheSourceHasThem) {
  store_.Add(AsBytes(std::string("a")));
  wire::VmState state = CreateState({0, 0, 1}, "a", 2);
  ASSERT_TRUE(store_.ApplyReferences(state, memory_));
  EXPECT_EQ(GetAnswers(), std::string("\1\0", 2));
  state.set_answered_reference_count(1);
  ASSERT_TRUE(store_.ApplyReferences(state, memory_));
  EXPECT_EQ(GetAnswers(), std::string(3, 0));
}

}  // namespace
}  // namespace cutover
