#include "directory/store/listing_budget.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// A record as etcd's response, as an entry, decoded, and in an API reply.
constexpr uint64_t kBytesPerKey = uint64_t{3} << 10;
constexpr int64_t kMinPageKeyCount = 512;

}  // namespace

// A page takes at most half of what is left, so that concurrent listings get a part.
absl::StatusOr<int64_t> ListingBudget::Reservation::ReservePage(int64_t held_count,
                                                                int64_t max_count) {
  if (budget_ == nullptr) return max_count;
  Resize(held_count);
  const auto available_count = static_cast<int64_t>(
      budget_->account_.GetAvailableBytes(MemoryUse::kEssential) / kBytesPerKey);
  std::atomic<int64_t>& total_count = budget_->reserved_key_count_;
  int64_t reserved_count = total_count;
  int64_t page_count = 0;
  do {
    if (held_count > 0 && available_count - reserved_count < kMinPageKeyCount) {
      return absl::UnavailableError(fmt::format(
          "the host has too little memory to list more than {} records of the directory",
          held_count));
    }
    page_count =
        std::min(std::max((available_count - reserved_count) / 2, kMinPageKeyCount), max_count);
  } while (!total_count.compare_exchange_weak(reserved_count, reserved_count + page_count));
  key_count_ += page_count;
  return page_count;
}

void ListingBudget::Reservation::Resize(int64_t key_count) {
  const int64_t change = key_count - std::exchange(key_count_, key_count);
  if (budget_ != nullptr) budget_->reserved_key_count_ += change;
}

}  // namespace cutover
