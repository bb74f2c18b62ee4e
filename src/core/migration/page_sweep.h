#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bitmap.h"
#include "vm/domain.h"

namespace cutover {

// The order in which a round takes pages, and which pages are in flight. Copies can overtake each
// other, so no page is taken again until its last copy is acknowledged.
//
// The first round takes every page once, in two passes. The guest's working set, as far as it shows
// by then, and the pages that peers can write wait for the second: an early copy would only be
// wasted.
class PageSweep {
 public:
  enum class Pass : uint8_t { kColdPages, kHotPages, kGuestPages, kGuestAndPeerPages, kDone };

  // The domain must be tracking during each call.
  PageSweep(Domain& domain, bool defers_hot_pages);

  // Any pass but kHotPages, which follows kColdPages by itself.
  void StartPass(Pass pass);
  Pass GetPass() const { return pass_; }
  bool IsFirstCopy() const { return pass_ <= Pass::kHotPages; }
  // The pages that the cold pass has yet to reach.
  PageIndex GetUnsweptPageCount() const {
    return pass_ == Pass::kColdPages ? page_count_ - cursor_ : 0;
  }
  // Those, and all that are deferred or dirty.
  PageIndex EstimateRemainingPageCount() const;

  // If the cold pass has reached a long run of untouched pages, passes over it and returns it. Only
  // its first page is then in flight: the others are zero at the destination already.
  std::vector<PageIndex> SkipUntouchedPages();
  // A guest whose stores are logged only once its pages are protected may have stored in between.
  // Call it after the protection, with the run's first page and the page after its last.
  void MarkTouchedPagesDirty(PageIndex start, PageIndex end);

  // Returns 1 to `max_pages` ascending pages, which are now clean and in flight. The pass must not
  // be kDone.
  std::vector<PageIndex> TakePages(uint32_t max_pages);
  // The same for the pages last copied in this pass that the guest has dirtied again. There
  // may be none.
  std::vector<PageIndex> TakeRedirtiedPages(uint32_t max_pages);

  // For a page with bytes in a state.
  void MarkInFlight(PageIndex page) { pages_in_flight_.Insert(page); }
  bool IsInFlight(PageIndex page) const { return pages_in_flight_.Contains(page); }
  void OnAcknowledged(std::span<const PageIndex> pages);

 private:
  // Moves the cursor to the first page to take at or after it, in this pass or the next.
  void SeekPage();
  PageIndex FindNextPage(PageIndex start);
  // The cold pass calls it once for each page, in order.
  bool IsHot(PageIndex page);
  void TakePage(PageIndex page, std::vector<PageIndex>& pages);
  DirtyLog& GetDirtyLog() const { return domain_.GetMemory().GetDirtyLog(); }

  Domain& domain_;
  PageIndex page_count_;
  bool defers_hot_pages_;
  Pass pass_ = Pass::kDone;
  PageIndex cursor_ = 0;
  bool is_in_hot_region_ = false;
  Bitmap deferred_pages_{page_count_};
  Bitmap pages_in_flight_{page_count_};
};

}  // namespace cutover
