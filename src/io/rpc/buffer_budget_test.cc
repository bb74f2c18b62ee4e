#include "rpc/buffer_budget.h"

#include <gmock/gmock.h>

#include <list>

#include "base/units.h"
#include "cutover/v1/api.pb.h"
#include "rpc/grpc_conversions.h"
#include "rpc/parsed_size.h"

namespace cutover {
namespace {

CallInfo CreateGuestCall(const std::string& vm_name) {
  return {.access = Access::kActAsGuest, .client = Identity{Role::kGuest, vm_name}};
}

// Refuses everything that is not essential.
class FullAccount final : public MemoryAccount {
 public:
  absl::Status Charge(uint64_t /*size_bytes*/, MemoryUse use) override {
    return use == MemoryUse::kEssential ? absl::OkStatus() : absl::ResourceExhaustedError("full");
  }
};

TEST(BufferBudgetTest, BoundsEachGuestUntilItsCallsEnd) {
  const auto budget = std::make_shared<BufferBudget>(MemoryAccount::GetUnlimited());
  std::optional<BufferBudget::Share> first(std::in_place, budget, CreateGuestCall("a"));
  BufferBudget::Share second(budget, CreateGuestCall("a"));
  ASSERT_EQ(first->Charge(kMaxBufferedBytesPerGuest), absl::OkStatus());
  EXPECT_THAT(second.Charge(1).ToString(), testing::HasSubstr("this guest"));
  EXPECT_EQ(BufferBudget::Share(budget, CreateGuestCall("b")).Charge(kMiB), absl::OkStatus());
  first.reset();
  EXPECT_EQ(second.Charge(kMaxBufferedBytesPerGuest), absl::OkStatus());
}

TEST(BufferBudgetTest, OneGuestCannotStarveOthersOnAFullHost) {
  FullAccount account;
  const auto budget = std::make_shared<BufferBudget>(account);
  BufferBudget::Share greedy(budget, CreateGuestCall("a"));
  EXPECT_EQ(greedy.Charge(3 * kMiB), absl::OkStatus());
  EXPECT_FALSE(BufferBudget::Share(budget, CreateGuestCall("a")).Charge(kKiB).ok());
  EXPECT_EQ(BufferBudget::Share(budget, CreateGuestCall("b")).Charge(kKiB), absl::OkStatus());
  EXPECT_EQ(BufferBudget::Share(budget, CallInfo()).Charge(kMiB), absl::OkStatus());
}

TEST(BufferBudgetTest, ManySmallCommandsAreNotEssential) {
  FullAccount account;
  const auto budget = std::make_shared<BufferBudget>(account);
  for (const CallInfo& info : {CallInfo(), CallInfo{.access = Access::kActAsGuest}}) {
    std::list<BufferBudget::Share> calls;
    while (calls.size() < 1000 && calls.emplace_back(budget, info).Charge(16 * kKiB).ok()) {
    }
    EXPECT_EQ(calls.size(), 385);
    calls.pop_front();
    EXPECT_EQ(calls.back().Charge(16 * kKiB), absl::OkStatus());
  }
}

TEST(ParsedSizeTest, CoversLongDataAndManyShortFields) {
  v1::GuestCallBatch long_data;
  long_data.add_calls()->set_data(std::string(kMiB, 'x'));
  v1::GuestCallBatch unknown_fields;
  v1::GuestCall& call = *unknown_fields.add_calls();
  for (int count = 0; count < 100'000; ++count) {
    v1::GuestCall::GetReflection()->MutableUnknownFields(&call)->AddLengthDelimited(1000);
  }
  for (const v1::GuestCallBatch* batch : {&long_data, &unknown_fields}) {
    grpc::ByteBuffer bytes = SerializeMessage(*batch);
    const auto estimate =
        static_cast<double>(EstimateParsedBytes(*v1::GuestCallBatch::descriptor(), bytes));
    EXPECT_GE(estimate, 0.99 * static_cast<double>(batch->SpaceUsedLong()));
    EXPECT_LE(estimate, 3.0 * static_cast<double>(batch->SpaceUsedLong()));
  }
}

}  // namespace
}  // namespace cutover
