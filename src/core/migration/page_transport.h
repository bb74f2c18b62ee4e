#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "congestion/frame_pacer.h"
#include "hypervisor/guest_memory.h"

namespace cutover {

inline constexpr PageIndex kPagesPerHugePage = 512;
inline constexpr size_t kMaxBatchPages = kPagesPerHugePage;
inline constexpr size_t kBasicBatchPages = 256;

struct PageBatch {
  AttemptId attempt;
  std::shared_ptr<const GuestMemory> memory;
  // Distinct, and mostly ascending runs.
  std::vector<PageIndex> pages;
  // No page has been sent before in this attempt, so the receiver need not touch a zero page.
  bool is_first_copy = false;
  // The end of a pre-copy waits for it, so it overtakes queued batches.
  bool is_urgent = false;
  // With rates of 0, it leaves at once and as fast as TCP allows.
  PacingRates rates;
  // From Hypervisor::PrepareProtection. The result of NativePlatform::WrapPageTransport runs it.
  std::function<void()> protect_pages;
};

// Copies pages between hosts, off the host's thread. Batches may arrive in any order: the caller
// never has two copies of a page in flight. A page is read at any time before `done`, while the
// guest may be storing to it; the dirty log then causes another copy.
//
// Calls and callbacks are on the host's thread, and no callback runs from within a call.
class PageTransport {
 public:
  // Receives the batch's size on the wire once the destination has stored every page. After an
  // error, some of the pages may still be stored at any later time.
  using Callback = std::function<void(const absl::StatusOr<uint64_t>&)>;

  virtual ~PageTransport() = default;

  // Opens the connections to `to` ahead of the first Send.
  virtual void Connect(const HostRef& to) = 0;
  virtual void Send(const HostRef& to, PageBatch batch, Callback done) = 0;

  // Drops the attempt's queued batches. None of its callbacks runs afterwards.
  virtual void CancelSending(AttemptId attempt) = 0;

  // Stores the attempt's batches from `source` in `memory`. Any other batch fails.
  virtual void StartReceiving(AttemptId attempt, HostId source,
                              std::shared_ptr<GuestMemory> memory) = 0;
  virtual void StopReceiving(AttemptId attempt) = 0;

  // The operator's cap on the host's page traffic in each direction; 0 means unlimited. The
  // transport applies it to what it receives, and the caller of Send to what it sends.
  virtual void SetBandwidthLimit(uint64_t bytes_per_second) = 0;
  virtual uint64_t GetBandwidthLimit() const = 0;
};

}  // namespace cutover
