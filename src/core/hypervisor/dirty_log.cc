#include "hypervisor/dirty_log.h"

#include <algorithm>

namespace cutover {

void DirtyLog::MarkPeerExtent(const Extent& extent) {
  const PeerWrite write = RestorePeerExtent(extent);
  if (observer_) observer_(write);
}

DirtyLog::PeerWrite DirtyLog::RestorePeerExtent(const Extent& extent) {
  peer_pages_.Insert(extent.page);
  Extent& merged =
      peer_extents_.try_emplace(extent.page, Extent{extent.page, extent.offset, 0}).first->second;
  const Extent earlier = merged;
  const int end = std::max(earlier.offset + earlier.length, extent.offset + extent.length);
  merged.offset = std::min(earlier.offset, extent.offset);
  merged.length = static_cast<uint16_t>(end - merged.offset);
  peer_bytes_ += merged.length - earlier.length;
  return {extent, earlier, merged};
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
