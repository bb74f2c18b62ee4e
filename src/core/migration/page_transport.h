#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "congestion/frame_pacer.h"
#include "hypervisor/guest_memory.h"

namespace cutover {

inline constexpr PageIndex kPagesPerHugePage = 512;
inline constexpr size_t kMaxBatchPages = kPagesPerHugePage;
inline constexpr size_t kBasicBatchPages = 256;
// A compressor's copy of this many pages stays in its core's cache.
inline constexpr size_t kMaxCompressedPages = 128;

// The unit in which a changed page is sent again.
inline constexpr size_t kBlocksPerPage = 16;
inline constexpr size_t kBlockBytes = kPageSize / kBlocksPerPage;

// The first saves the most bytes for each second of CPU time, and the last the most for each page.
enum class CompressionLevel : uint8_t { kLow, kMedium, kHigh };

// Some pages of a batch, which the transport copies and compresses ahead of the batch's Send.
struct PageCompression {
  bool IsDone() const { return is_done.load(std::memory_order_acquire); }

  // From Compress until IsDone(), only the transport may access these.
  AttemptId attempt;
  // Weak, so that a compression that gets no core does not keep a departed VM's memory.
  std::weak_ptr<const GuestMemory> memory;
  CompressionLevel level = CompressionLevel::kLow;
  // Both as in PageBatch.
  std::function<void()> protect_pages;
  bool records_hashes = false;
  // Ascending, and at most kMaxCompressedPages. The transport removes those that are zero.
  std::vector<PageIndex> pages;
  // The other pages of the batch.
  size_t raw_page_count = 0;
  // Of the compressed `pages`, with padding; 0 if they did not shrink.
  uint64_t wire_bytes = 0;
  // The transport's own. They are valid as long as this object.
  ByteSpan payload;
  ByteSpan hashes;

  std::atomic<bool> is_done = false;
  // The result will not be used, so the transport may skip the work.
  std::atomic<bool> is_cancelled = false;
};

struct PageBatch {
  // The size on the wire, if compression has fixed it.
  std::optional<uint64_t> GetWireBytes() const {
    if (compression == nullptr) return std::nullopt;
    return compression->wire_bytes + (compression->raw_page_count * kPageSize);
  }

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
  // Null, or done and with wire_bytes above 0. It then stands for those of `pages` that it lists.
  std::shared_ptr<PageCompression> compression;
  // The transport may keep hashes of the blocks that it sends, until CancelSending. Of the next
  // copy of such a page it then sends only the blocks that differ, whatever that batch has here.
  bool records_hashes = false;
  // Those of `pages` whose bytes have reached the destination by other means since their last
  // batch.
  std::vector<PageIndex> stale_hash_pages;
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
  // True if a batch for `to` waits for this host's threads, and not for the network or the peer.
  virtual bool HasUnsentBatch(const HostRef& /*to*/) const { return false; }

  // True if `to` can decompress, and the host has the memory for one more Compress.
  virtual bool CanCompress(const HostRef& /*to*/) { return false; }
  // Uses only idle cores, so the compression may never be done. There is no callback.
  virtual void Compress(std::shared_ptr<PageCompression> /*compression*/) {}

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
