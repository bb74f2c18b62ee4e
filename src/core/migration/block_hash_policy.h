#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/bitmap.h"
#include "base/mutation.h"
#include "hypervisor/dirty_log.h"
#include "migration/page_transport.h"

namespace cutover {

// Decides which of one attempt's batches record block hashes, and which hashes are stale. Hashes
// pay for a guest that dirties pages fast and changes a part of each (journal/changed-blocks.md).
class BlockHashPolicy {
 public:
  BlockHashPolicy(PageIndex page_count, Mutation mutation);

  // Call it before each batch, with a current `log`.
  void MeasureDirtyRate(const DirtyLog& log);
  bool ShouldRecordHashes(const PageBatch& batch) const;

  // Sets the batch's records_hashes and stale_hash_pages, as it leaves.
  void PrepareBatch(PageBatch& batch);
  void OnBatchEnded(PageIndex first_page, uint64_t wire_bytes);
  // Must be called for each page whose bytes reach the destination other than in a batch.
  void OnPageSentInState(PageIndex page);

 private:
  struct ComparedBatch {
    int64_t page_count = 0;
    int64_t hashed_page_count = 0;
  };

  Mutation mutation_;
  Bitmap hashed_pages_;
  // Those that have been sent in state since their last batch.
  Bitmap stale_hash_pages_;
  // Both since the first batch.
  uint64_t sent_page_count_ = 0;
  uint64_t initial_dirtied_page_count_ = 0;
  bool is_guest_hot_ = false;
  // What the guest dirtied while the attempt waited, if that is much. Further stores to those pages
  // show only once they are sent.
  std::optional<Bitmap> initial_dirty_pages_;
  // Those in flight that resend pages with hashes, by their first page.
  std::map<PageIndex, ComparedBatch> compared_batches_;
  // Such pages, less the blocks that their hashes have saved. It saturates at both ends.
  int64_t unrewarded_page_count_ = 0;
};

}  // namespace cutover
