#pragma once

#include <absl/status/status.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/memory_account.h"
#include "rpc/access.h"

namespace cutover {

// What calls may hold in requests and unread replies: all guest calls, all of readers, all others,
// and those of one VM's certificate.
inline constexpr uint64_t kMaxBufferedBytes = uint64_t{2} << 30;
inline constexpr uint64_t kMaxBufferedBytesPerGuest = uint64_t{256} << 20;

// Bounds the memory of a server's calls. When the host is short of memory, it refuses the calls and
// the clients that hold most first, and those that act as guests before the operator's others.
// Thread-safe.
class BufferBudget {
  // Each kind of call has its own guarantees, so that none can lock out another.
  struct Kind {
    uint64_t size_bytes = 0;
    std::atomic<size_t> call_count = 0;
  };

 public:
  // One call's part of the budget. Its destructor releases what remains.
  class Share {
   public:
    Share(std::shared_ptr<BufferBudget> budget, const CallInfo& info);
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share();

    // ResourceExhausted, with the limit's name, if the call may not hold `size_bytes` more.
    absl::Status Charge(uint64_t size_bytes);
    void Release(uint64_t size_bytes);

   private:
    absl::Status CheckCharge(uint64_t size_bytes, uint64_t client_bytes) const;

    const std::shared_ptr<BufferBudget> budget_;
    // The VM's name for a guest certificate, and otherwise empty.
    const std::string guest_name_;
    Kind& kind_;
    const bool is_guest_call_;
    uint64_t size_bytes_ = 0;
  };

  // `account` must outlive every Charge.
  explicit BufferBudget(MemoryAccount& account) : account_(account) {}

 private:
  Kind& GetKind(const CallInfo& info);

  MemoryAccount& account_;
  std::mutex mutex_;
  Kind guest_calls_;
  Kind reader_calls_;
  Kind other_calls_;
  // Sums to the size of `guest_calls_`. Operators who act as guests share the empty name.
  std::map<std::string, uint64_t> bytes_by_guest_;
};

}  // namespace cutover
