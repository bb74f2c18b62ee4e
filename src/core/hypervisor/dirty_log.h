#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <utility>

#include "base/bitmap.h"
#include "hypervisor/guest_memory.h"

namespace cutover {

// A range of bytes within one page.
struct Extent {
  PageIndex page = 0;
  uint16_t offset = 0;
  uint16_t length = 0;

  uint64_t GetAddress() const { return uint64_t{page} * kPageSize + offset; }
};

// What changed in a VM's memory since it was last copied. It exists only during a migration.
//
// Guest stores dirty whole pages, as hardware reports them. Peer writes that arrive by stream are
// kept apart, as byte ranges, because throttling or pausing the guest does not slow them.
class DirtyLog {
 public:
  explicit DirtyLog(PageIndex page_count)
      : guest_pages_(page_count), peer_pages_(page_count), copied_pages_(page_count) {}

  void MarkGuestPage(PageIndex page) {
    if (!guest_pages_.Insert(page)) return;
    ++dirtied_page_count_;
    if (IsCopied(page)) ++redirtied_page_count_;
  }

  void MarkPeerExtent(const Extent& extent);
  // Such an extent, and the range that covers its page's peer writes without it and with it.
  struct PeerWrite {
    Extent extent;
    Extent earlier;
    Extent merged;
  };
  using PeerWriteObserver = std::function<void(const PeerWrite&)>;
  void SetPeerWriteObserver(PeerWriteObserver observer) { observer_ = std::move(observer); }
  // The same without the observer, for bytes that were taken and did not arrive.
  PeerWrite RestorePeerExtent(const Extent& extent);

  // Call before the whole page is read for copying.
  void ClearPage(PageIndex page);
  bool IsCopied(PageIndex page) const { return copied_pages_.Contains(page); }

  // Clears and returns the range that covers the peer writes to `page`, which must have some.
  Extent TakePeerExtent(PageIndex page);

  const Bitmap& GetGuestPages() const { return guest_pages_; }
  const Bitmap& GetPeerPages() const { return peer_pages_; }
  uint64_t GetGuestBytes() const { return uint64_t{guest_pages_.GetCount()} * kPageSize; }
  uint64_t GetPeerBytes() const { return peer_bytes_; }

  // How often a guest store has dirtied a clean page, and how often that has cost a further copy.
  uint64_t GetDirtiedPageCount() const { return dirtied_page_count_; }
  uint64_t GetRedirtiedPageCount() const { return redirtied_page_count_; }

 private:
  Bitmap guest_pages_;
  Bitmap peer_pages_;
  Bitmap copied_pages_;
  absl::flat_hash_map<PageIndex, Extent> peer_extents_;
  PeerWriteObserver observer_;
  uint64_t peer_bytes_ = 0;
  uint64_t dirtied_page_count_ = 0;
  uint64_t redirtied_page_count_ = 0;
};

}  // namespace cutover
