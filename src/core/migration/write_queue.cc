#include "migration/write_queue.h"

#include <functional>
#include <span>
#include <utility>

namespace cutover {
namespace {

bool Covers(const Extent& outer, const Extent& inner) {
  return outer.offset <= inner.offset && inner.offset + inner.length <= outer.offset + outer.length;
}

bool IsCovered(const Extent& inner, std::span<const Extent> extents) {
  return std::ranges::any_of(extents, [&](const Extent& outer) { return Covers(outer, inner); });
}

}  // namespace

WriteQueue::WriteQueue(const DirtyLog& log) : log_(log) {
  const Bitmap& pages = log.GetPeerPages();
  for (Queue& queue : queues_) queue.members = Bitmap(pages.GetSize());
  for (PageIndex page = pages.FindNext(0); page < pages.GetSize(); page = pages.FindNext(page + 1))
    Push(page);
}

void WriteQueue::OnWrite(const DirtyLog::PeerWrite& write, bool is_staged) {
  const Extent& extent = write.extent;
  PageWrites writes = TakeWrites(extent.page);
  auto& extents = writes.extents;
  if (extent.length == write.merged.length) {
    writes = {.are_staged = true};
  } else if (extents.empty()) {
    extents = {write.earlier};
  }
  writes.are_staged = writes.are_staged && is_staged;
  writes.merged_bytes = write.merged.length;
  extents.erase(std::ranges::remove_if(extents, std::bind_front(Covers, extent)).begin(),
                extents.end());
  if (writes.are_staged || !IsCovered(extent, extents)) extents.push_back(extent);
  if (extents.size() <= kMaxExtentsPerPage && (writes.are_staged || extents.size() > 1)) {
    if (writes.are_staged) staged_bytes_ += writes.merged_bytes;
    writes_by_page_[extent.page] = std::move(writes);
  }
  Push(extent.page);
}

void WriteQueue::OnCopyMissing(const Extent& extent) {
  const auto writes = writes_by_page_.find(extent.page);
  if (writes != writes_by_page_.end() && !IsCovered(extent, writes->second.extents))
    TakeWrites(extent.page);
  Push(extent.page);
}

void WriteQueue::Push(PageIndex page) {
  if (!log_.GetPeerPages().Contains(page)) return static_cast<void>(TakeWrites(page));
  Queue& queue = queues_.at(IsStaged(page) ? 1 : 0);
  if (queue.members.Insert(page)) queue.pages.push_back(page);
}

std::optional<PageIndex> WriteQueue::Pop(bool is_staged) {
  for (Queue& queue = queues_.at(is_staged ? 1 : 0); !queue.pages.empty();) {
    const PageIndex page = queue.pages.front();
    queue.pages.pop_front();
    queue.members.Erase(page);
    // A page that the guest has dirtied is sent whole.
    if (!log_.GetPeerPages().Contains(page) || log_.GetGuestPages().Contains(page)) {
      TakeWrites(page);
    } else if (IsStaged(page) == is_staged) {
      return page;
    }
  }
  return std::nullopt;
}

WriteQueue::PageWrites WriteQueue::TakeWrites(PageIndex page) {
  auto writes = writes_by_page_.extract(page);
  if (writes.empty()) return {};
  if (writes.mapped().are_staged) staged_bytes_ -= writes.mapped().merged_bytes;
  return std::move(writes.mapped());
}

bool WriteQueue::IsStaged(PageIndex page) const {
  const auto writes = writes_by_page_.find(page);
  return writes != writes_by_page_.end() && writes->second.are_staged;
}

}  // namespace cutover
