#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <deque>
#include <optional>

#include "base/bitmap.h"
#include "hypervisor/dirty_log.h"

namespace cutover {

// The pages that peers have written to, oldest first, so that a page waits as long as possible for
// further writes. While peers stage their writes, it also keeps each write's own extent, since only
// that matches a staged copy. Such pages have a queue of their own, which no backlog delays.
class WriteQueue {
 public:
  using Extents = absl::InlinedVector<Extent, 2>;

  // The references to more writes would take a third of their page's size.
  static constexpr size_t kMaxStagedWritesPerPage = 32;

  // Starts with the pages that `log` has.
  explicit WriteQueue(const DirtyLog& log);

  // `merged` is what the log now has for the page.
  void OnWrite(const Extent& write, const Extent& merged, bool is_staged);
  // The destination lacks `extent`, which the log must have again.
  void OnCopyMissing(const Extent& extent);
  // Queues `page` again after a Pop, if peers have written to it.
  void Push(PageIndex page);

  bool HasPages(bool are_staged) const { return !queues_.at(are_staged ? 1 : 0).pages.empty(); }
  // The next page that only peers have written to, if there is one.
  std::optional<PageIndex> Pop(bool is_staged);
  // They cover the page's extent in the log. Empty if that is to be sent as bytes.
  Extents TakeStagedWrites(PageIndex page);
  // The part of the log's peer bytes that staged writes cover.
  uint64_t GetStagedBytes() const { return std::min(staged_bytes_, log_.GetPeerBytes()); }

 private:
  struct Queue {
    std::deque<PageIndex> pages;
    Bitmap members;
  };

  struct StagedPage {
    Extents writes;
    uint16_t merged_bytes = 0;
  };

  const DirtyLog& log_;
  // Indexed by whether their pages are in `staged_pages_`.
  std::array<Queue, 2> queues_;
  absl::flat_hash_map<PageIndex, StagedPage> staged_pages_;
  uint64_t staged_bytes_ = 0;
};

}  // namespace cutover
