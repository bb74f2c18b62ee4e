#pragma once

#include <absl/status/status.h>

#include <cstdint>

namespace cutover {

// What memory is for, in descending order of how much it must leave free.
enum class MemoryUse : uint8_t {
  // Data whose sender can wait or repeat it: long send logs, and large requests and replies.
  kBuffer,
  // The state of a VM that is arriving, whose attempt can be rejected.
  kArrival,
  // What a resident VM keeps: table entries and stored results.
  kState,
  // The little that a resident VM, a client or a departing VM needs to make progress.
  kEssential,
};

// Decides whether a host's memory may grow. It measures what is in use, so nothing is credited back
// when memory is freed. Thread-safe. This base class has no limit.
class MemoryAccount {
 public:
  static MemoryAccount& GetUnlimited() {
    static MemoryAccount account;
    return account;
  }

  virtual ~MemoryAccount() = default;

  // Call it just before allocating `size_bytes`. After ResourceExhausted, which names the limit,
  // the work must wait or be refused.
  virtual absl::Status Charge(uint64_t /*size_bytes*/, MemoryUse /*use*/) {
    return absl::OkStatus();
  }

  // About the largest size that Charge would accept.
  virtual uint64_t GetAvailableBytes(MemoryUse /*use*/) { return UINT64_MAX; }

  // False if allocating `size_bytes` now could end the process. It charges nothing and leaves no
  // margin, so it is for the bounded amounts that a host takes even when Charge refuses.
  virtual bool CanAllocate(uint64_t /*size_bytes*/) { return true; }
};

}  // namespace cutover
