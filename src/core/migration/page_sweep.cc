#include "migration/page_sweep.h"

#include <algorithm>
#include <numeric>

#include "migration/page_transport.h"

namespace cutover {
namespace {

// This many dirty pages mark a huge page as part of the working set, and not as scattered stores.
constexpr PageIndex kMinHotRegionPages = kPagesPerHugePage / 32;
// Protecting this many takes about a millisecond, for which the guest's page faults may wait.
constexpr uint64_t kMaxSkippedPages = 1 << 16;

}  // namespace

PageSweep::PageSweep(Domain& domain, bool defers_hot_pages)
    : domain_(domain),
      page_count_(domain.GetMemory().GetPageCount()),
      defers_hot_pages_(defers_hot_pages) {}

void PageSweep::StartPass(Pass pass) {
  pass_ = pass;
  cursor_ = 0;
  SeekPage();
}

PageIndex PageSweep::EstimateRemainingPageCount() const {
  const DirtyLog& log = GetDirtyLog();
  const uint64_t dirty_count =
      uint64_t{log.GetGuestPages().GetCount()} + log.GetPeerPages().GetCount();
  return std::min<uint64_t>(
      page_count_,
      GetUnsweptPageCount() + std::max<uint64_t>(dirty_count, deferred_pages_.GetCount()));
}

std::vector<PageIndex> PageSweep::SkipUntouchedPages() {
  if (pass_ != Pass::kColdPages) return {};
  const uint64_t count = std::min<uint64_t>(
      domain_.GetMemory().GetMemory()->SkipUntouchedPages(cursor_) - cursor_, kMaxSkippedPages);
  if (count <= kPagesPerHugePage) return {};
  std::vector<PageIndex> pages;
  TakePage(cursor_, pages);
  pages.resize(count);
  std::iota(pages.begin(), pages.end(), cursor_);
  cursor_ += count;
  SeekPage();
  return pages;
}

void PageSweep::MarkTouchedPagesDirty(PageIndex start, PageIndex end) {
  const GuestMemory& memory = *domain_.GetMemory().GetMemory();
  for (PageIndex page = memory.SkipUntouchedPages(start); page < end;
       page = memory.SkipUntouchedPages(page + 1)) {
    GetDirtyLog().MarkGuestPage(page);
  }
}

std::vector<PageIndex> PageSweep::TakePages(uint32_t max_pages) {
  const Pass pass = pass_;
  // The transport keeps a first copy of one huge page on one connection. Batches that straddled
  // huge pages would chain them all to it. Scattered hot pages share a batch all the same.
  const auto is_batch_ended = [&, region = cursor_ / kPagesPerHugePage] {
    if (pass_ != pass) return true;
    if (pass == Pass::kColdPages) return cursor_ / kPagesPerHugePage != region;
    return pass == Pass::kHotPages && cursor_ % kPagesPerHugePage == 0;
  };
  std::vector<PageIndex> pages;
  pages.reserve(max_pages);
  do {
    deferred_pages_.Erase(cursor_);
    TakePage(cursor_++, pages);
    SeekPage();
  } while (!is_batch_ended() && pages.size() < max_pages);
  return pages;
}

std::vector<PageIndex> PageSweep::TakeRedirtiedPages(uint32_t max_pages) {
  const DirtyLog& log = GetDirtyLog();
  std::vector<PageIndex> pages;
  for (PageIndex page = cursor_; page-- > 0 && pages.size() < max_pages;) {
    if (log.GetGuestPages().Contains(page) && log.IsCopied(page) &&
        !pages_in_flight_.Contains(page)) {
      TakePage(page, pages);
    }
  }
  std::ranges::reverse(pages);
  return pages;
}

void PageSweep::OnAcknowledged(std::span<const PageIndex> pages) {
  for (const PageIndex page : pages) pages_in_flight_.Erase(page);
}

void PageSweep::SeekPage() {
  cursor_ = FindNextPage(cursor_);
  while (cursor_ < page_count_ && pages_in_flight_.Contains(cursor_)) {
    cursor_ = FindNextPage(cursor_ + 1);
  }
  if (cursor_ < page_count_) return;
  if (pass_ == Pass::kColdPages) return StartPass(Pass::kHotPages);
  pass_ = Pass::kDone;
}

PageIndex PageSweep::FindNextPage(PageIndex start) {
  const DirtyLog& log = GetDirtyLog();
  switch (pass_) {
    case Pass::kColdPages:
      while (defers_hot_pages_ && start < page_count_ && IsHot(start)) {
        deferred_pages_.Insert(start++);
      }
      return start;
    case Pass::kHotPages:
      return deferred_pages_.FindNext(start);
    case Pass::kGuestPages:
      return log.GetGuestPages().FindNext(start);
    case Pass::kGuestAndPeerPages:
      return log.GetGuestPages().FindNextInUnion(log.GetPeerPages(), start);
    case Pass::kDone:
      break;
  }
  return page_count_;
}

// Within a working set, the pages that are still clean may be the very next to be dirtied.
bool PageSweep::IsHot(PageIndex page) {
  const Bitmap& dirty_pages = GetDirtyLog().GetGuestPages();
  if (page % kPagesPerHugePage == 0) {
    const uint64_t end = std::min<uint64_t>(page_count_, uint64_t{page} + kPagesPerHugePage);
    PageIndex dirty_count = 0;
    for (PageIndex other = page; other < end; ++other)
      dirty_count += dirty_pages.Contains(other) ? 1 : 0;
    is_in_hot_region_ = dirty_count >= kMinHotRegionPages;
  }
  return is_in_hot_region_ || dirty_pages.Contains(page) || domain_.IsWritableByPeer(page);
}

void PageSweep::TakePage(PageIndex page, std::vector<PageIndex>& pages) {
  GetDirtyLog().ClearPage(page);
  pages_in_flight_.Insert(page);
  pages.push_back(page);
}

}  // namespace cutover
