#include "migration/block_hash_policy.h"

#include <algorithm>

namespace cutover {
namespace {

// A guest that dirties pages at less than this part of the rate of their copy has short later
// rounds anyway. Fewer pages than the count say nothing of its rate.
constexpr uint64_t kHotGuestDivisor = 8;
constexpr uint64_t kMinHotPageCount = 16;
// After this many pages that have saved less than a block each, only one huge page in each interval
// is hashed. Those show when the guest's stores become smaller.
constexpr int64_t kMaxUnrewardedPageCount = 64;
constexpr PageIndex kSampleInterval = 8;

}  // namespace

BlockHashPolicy::BlockHashPolicy(PageIndex page_count, Mutation mutation)
    : mutation_(mutation), hashed_pages_(page_count), stale_hash_pages_(page_count) {}

void BlockHashPolicy::MeasureDirtyRate(const DirtyLog& log) {
  const uint64_t page_count = hashed_pages_.GetSize();
  if (sent_page_count_ == 0) {
    initial_dirtied_page_count_ = log.GetDirtiedPageCount();
    if (log.GetGuestPages().GetCount() * kHotGuestDivisor > page_count)
      initial_dirty_pages_ = log.GetGuestPages();
  }
  const uint64_t dirtied_count = log.GetDirtiedPageCount() - initial_dirtied_page_count_;
  if (dirtied_count <= std::min(kMinHotPageCount, page_count / kMinHotPageCount)) return;
  // A native guest's log has only the pages that have been sent, which stand for the others.
  const uint64_t estimated_count = log.GetRedirtiedPageCount() * page_count / sent_page_count_;
  is_guest_hot_ = std::max(dirtied_count, estimated_count) * kHotGuestDivisor >= sent_page_count_;
}

bool BlockHashPolicy::ShouldRecordHashes(const PageBatch& batch) const {
  const bool is_hot = is_guest_hot_ || (initial_dirty_pages_ &&
                                        std::ranges::any_of(batch.pages, [this](PageIndex page) {
                                          return initial_dirty_pages_->Contains(page);
                                        }));
  return is_hot && (unrewarded_page_count_ < kMaxUnrewardedPageCount ||
                    batch.pages.front() / kPagesPerHugePage % kSampleInterval == 0);
}

void BlockHashPolicy::PrepareBatch(PageBatch& batch) {
  batch.records_hashes = ShouldRecordHashes(batch);
  sent_page_count_ += batch.pages.size();
  ComparedBatch compared{.page_count = std::ssize(batch.pages)};
  for (const PageIndex page : batch.pages) {
    if (stale_hash_pages_.Erase(page)) batch.stale_hash_pages.push_back(page);
    if (hashed_pages_.Contains(page)) ++compared.hashed_page_count;
    if (batch.records_hashes) hashed_pages_.Insert(page);
  }
  if (compared.hashed_page_count > 0 && batch.compression == nullptr) {
    compared_batches_[batch.pages.front()] = compared;
  }
}

void BlockHashPolicy::OnBatchEnded(PageIndex first_page, uint64_t wire_bytes) {
  const auto entry = compared_batches_.extract(first_page);
  if (entry.empty()) return;
  const int64_t saved_block_count = (entry.mapped().page_count * int64_t{kBlocksPerPage}) -
                                    static_cast<int64_t>(wire_bytes / kBlockBytes);
  unrewarded_page_count_ =
      std::clamp<int64_t>(unrewarded_page_count_ + entry.mapped().hashed_page_count -
                              std::max<int64_t>(saved_block_count, 0),
                          0, kMaxUnrewardedPageCount);
}

// Otherwise: a batch sends A, a state sends a peer's B, the guest restores A, and B stays.
void BlockHashPolicy::OnPageSentInState(PageIndex page) {
  hashed_pages_.Erase(page);
  if (!IsMutated(mutation_, Mutation::kKeepBlockHashes)) stale_hash_pages_.Insert(page);
}

}  // namespace cutover
