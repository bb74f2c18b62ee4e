#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <cstdint>

#include "base/memory_account.h"

namespace cutover {

// Bounds the keys that a host's listings of the directory hold at once. A listing takes most of its
// memory only when it is decoded, so the account alone would see it too late. Thread-safe.
class ListingBudget {
 public:
  // One listing's keys, until it is destroyed.
  class Reservation {
   public:
    // A null `budget` has no limit.
    explicit Reservation(ListingBudget* budget) : budget_(budget) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { Resize(0); }

    // Returns how many keys, up to `max_count`, may be read after the `held_count` that the listing
    // has. A first page is never refused. The error is Unavailable and no refusal, since a command
    // may list after it has taken effect.
    absl::StatusOr<int64_t> ReservePage(int64_t held_count, int64_t max_count);
    void Resize(int64_t key_count);

   private:
    ListingBudget* const budget_;
    int64_t key_count_ = 0;
  };

  // `account` must outlive every ReservePage.
  explicit ListingBudget(MemoryAccount& account) : account_(account) {}

 private:
  MemoryAccount& account_;
  std::atomic<int64_t> reserved_key_count_ = 0;
};

}  // namespace cutover
