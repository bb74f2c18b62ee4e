#include "hypervisor/dirty_log.h"

#include <algorithm>

namespace cutover {

void DirtyLog::MarkPeerExtent(const Extent& extent) {
  const Extent merged = RestorePeerExtent(extent);
  if (observer_) observer_(extent, merged);
}

Extent DirtyLog::RestorePeerExtent(const Extent& extent) {
  Extent merged = extent;
  if (peer_pages_.Contains(extent.page)) {
    const Extent earlier = TakePeerExtent(extent.page);
    const int end = std::max(earlier.offset + earlier.length, extent.offset + extent.length);
    merged.offset = std::min(earlier.offset, extent.offset);
    merged.length = static_cast<uint16_t>(end - merged.offset);
  }
  peer_pages_.Insert(merged.page);
  peer_extents_.emplace(merged.page, merged);
  peer_bytes_ += merged.length;
  return merged;
}

void DirtyLog::ClearPage(PageIndex page) {
  copied_pages_.Insert(page);
  guest_pages_.Erase(page);
  if (peer_pages_.Contains(page)) TakePeerExtent(page);
}

Extent DirtyLog::TakePeerExtent(PageIndex page) {
  peer_pages_.Erase(page);
  const Extent extent = peer_extents_.extract(page).mapped();
  peer_bytes_ -= extent.length;
  return extent;
}

}  // namespace cutover
