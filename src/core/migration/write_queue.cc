#include "migration/write_queue.h"

#include <utility>

namespace cutover {
namespace {

bool Covers(const Extent& outer, const Extent& inner) {
  return outer.offset <= inner.offset && inner.offset + inner.length <= outer.offset + outer.length;
}

}  // namespace

WriteQueue::WriteQueue(const DirtyLog& log) : log_(log) {
  const Bitmap& pages = log.GetPeerPages();
  for (Queue& queue : queues_) queue.members = Bitmap(pages.GetSize());
  for (PageIndex page = pages.FindNext(0); page < pages.GetSize(); page = pages.FindNext(page + 1))
    Push(page);
}

void WriteQueue::OnWrite(const Extent& write, const Extent& merged, bool is_staged) {
  Extents writes = TakeStagedWrites(write.page);
  const bool is_only_write = write.length == merged.length;
  if (is_staged && (is_only_write || !writes.empty()) && writes.size() < kMaxStagedWritesPerPage) {
    const auto is_replaced = [&](const Extent& earlier) {
      return is_only_write || Covers(write, earlier);
    };
    writes.erase(std::remove_if(writes.begin(), writes.end(), is_replaced), writes.end());
    writes.push_back(write);
    staged_pages_[write.page] = {std::move(writes), merged.length};
    staged_bytes_ += merged.length;
  }
  Push(write.page);
}

void WriteQueue::OnCopyMissing(const Extent& extent) {
  const auto staged = staged_pages_.find(extent.page);
  const auto replaces_extent = [&](const Extent& write) { return Covers(write, extent); };
  if (staged != staged_pages_.end() && std::ranges::none_of(staged->second.writes, replaces_extent))
    TakeStagedWrites(extent.page);
  Push(extent.page);
}

void WriteQueue::Push(PageIndex page) {
  if (!log_.GetPeerPages().Contains(page)) return static_cast<void>(TakeStagedWrites(page));
  Queue& queue = queues_.at(staged_pages_.contains(page) ? 1 : 0);
  if (queue.members.Insert(page)) queue.pages.push_back(page);
}

std::optional<PageIndex> WriteQueue::Pop(bool is_staged) {
  for (Queue& queue = queues_.at(is_staged ? 1 : 0); !queue.pages.empty();) {
    const PageIndex page = queue.pages.front();
    queue.pages.pop_front();
    queue.members.Erase(page);
    // A page that the guest has dirtied is sent whole.
    if (!log_.GetPeerPages().Contains(page) || log_.GetGuestPages().Contains(page)) {
      TakeStagedWrites(page);
    } else if (staged_pages_.contains(page) == is_staged) {
      return page;
    }
  }
  return std::nullopt;
}

WriteQueue::Extents WriteQueue::TakeStagedWrites(PageIndex page) {
  auto staged = staged_pages_.extract(page);
  if (staged.empty()) return {};
  staged_bytes_ -= staged.mapped().merged_bytes;
  return std::move(staged.mapped().writes);
}

}  // namespace cutover
