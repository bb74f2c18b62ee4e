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
// further writes. The log has one range for each page. This keeps the writes' own extents, which
// may be far smaller, and which staged copies match. Pages whose writes are all staged have a
// queue of their own, which no backlog delays.
class WriteQueue {
 public:
  // The references to more writes would take a third of their page's size.
  static constexpr size_t kMaxExtentsPerPage = 32;

  struct PageWrites {
    // They cover all of the page's unsent writes. If there are none, the log's range does.
    absl::InlinedVector<Extent, 2> extents;
    bool are_staged = false;
    // The length of the log's range.
    uint16_t merged_bytes = 0;
  };

  // Starts with the pages that `log` has.
  explicit WriteQueue(const DirtyLog& log);

  void OnWrite(const DirtyLog::PeerWrite& write, bool is_staged);
  // The destination lacks `extent`, which the log must have again.
  void OnCopyMissing(const Extent& extent);
  // Queues `page` again after a Pop, if peers have written to it.
  void Push(PageIndex page);

  bool HasPages(bool are_staged) const { return !queues_.at(are_staged ? 1 : 0).pages.empty(); }
  // The next page that only peers have written to, if there is one.
  std::optional<PageIndex> Pop(bool is_staged);
  PageWrites TakeWrites(PageIndex page);
  // The part of the log's peer bytes that staged writes cover.
  uint64_t GetStagedBytes() const { return std::min(staged_bytes_, log_.GetPeerBytes()); }

 private:
  struct Queue {
    std::deque<PageIndex> pages;
    Bitmap members;
  };

  bool IsStaged(PageIndex page) const;

  const DirtyLog& log_;
  // Indexed by IsStaged.
  std::array<Queue, 2> queues_;
  absl::flat_hash_map<PageIndex, PageWrites> writes_by_page_;
  uint64_t staged_bytes_ = 0;
};

}  // namespace cutover
