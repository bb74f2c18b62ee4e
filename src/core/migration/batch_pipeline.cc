#include "migration/batch_pipeline.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

constexpr uint32_t kMaxSampleInterval = 16;
// A guest that dirties pages at less than this part of the rate of their copy has short later
// rounds anyway. Fewer pages than the count say nothing of its rate.
constexpr uint64_t kHotGuestDivisor = 8;
constexpr uint64_t kMinHotPageCount = 16;

bool IsReady(const PageBatch& batch) {
  return batch.compression == nullptr || batch.compression->IsDone();
}

}  // namespace

BatchPipeline::BatchPipeline(Source& source, PageTransport& transport, Counters& counters,
                             HostRef destination, CompressionPolicy policy, PageIndex page_count,
                             Mutation mutation)
    : source_(source),
      transport_(transport),
      counters_(counters),
      destination_(std::move(destination)),
      policy_(policy),
      sent_pages_(page_count),
      stale_hash_pages_(page_count),
      mutation_(mutation) {}

BatchPipeline::~BatchPipeline() {
  for (const PageBatch& batch : queue_) {
    if (batch.compression != nullptr) batch.compression->is_cancelled = true;
  }
}

PageBatch BatchPipeline::TakeBatch(uint32_t max_pages) {
  records_hashes_ = policy_ != CompressionPolicy::kOff && IsGuestHot();
  PageBatch batch = SelectBatch(max_pages);
  batch.records_hashes = records_hashes_;
  taken_page_count_ += batch.pages.size();
  for (const PageIndex page : batch.pages) {
    if (stale_hash_pages_.Erase(page)) batch.stale_hash_pages.push_back(page);
  }
  if (batches_until_sample_ > 0) {
    --batches_until_sample_;
  } else if (policy_ != CompressionPolicy::kOff && !batch.is_urgent) {
    FillQueue(max_pages);
  }
  return batch;
}

// Otherwise: a batch sends A, a state sends a peer's B, the guest restores A, and B stays.
void BatchPipeline::OnPageSentInState(PageIndex page) {
  sent_pages_.Insert(page);
  if (!IsMutated(mutation_, Mutation::kKeepBlockHashes)) stale_hash_pages_.Insert(page);
}

bool BatchPipeline::IsGuestHot() {
  const DirtyLog& log = source_.CollectDirtyPages();
  if (taken_page_count_ == 0) initial_dirtied_page_count_ = log.GetDirtiedPageCount();
  const uint64_t page_count = sent_pages_.GetSize();
  const uint64_t dirtied_count = log.GetDirtiedPageCount() - initial_dirtied_page_count_;
  if (dirtied_count <= std::min(kMinHotPageCount, page_count / kMinHotPageCount)) return false;
  // A native guest's log has only the pages that have been taken, which stand for the others.
  const uint64_t estimated_count = log.GetRedirtiedPageCount() * page_count / taken_page_count_;
  return std::max(dirtied_count, estimated_count) * kHotGuestDivisor >= taken_page_count_;
}

PageBatch BatchPipeline::SelectBatch(uint32_t max_pages) {
  if (const auto ready = std::ranges::find_if(queue_, IsReady); ready != queue_.end()) {
    return Dequeue(ready);
  }
  if (std::optional<PageBatch> batch = source_.SweepBatch(max_pages)) {
    MarkSent(*batch);
    return *std::move(batch);
  }
  // The newest has had the least work.
  return Dequeue(std::prev(queue_.end()));
}

PageBatch BatchPipeline::Dequeue(const std::deque<PageBatch>::iterator& position) {
  PageBatch batch = std::move(*position);
  queue_.erase(position);
  queued_page_count_ -= batch.pages.size();
  const std::shared_ptr<PageCompression> compression = std::move(batch.compression);
  if (compression == nullptr) return batch;
  if (!compression->IsDone()) {
    compression->is_cancelled = true;
    return batch;
  }
  batch.protect_pages = nullptr;
  RecordResult(*compression);
  // The guest may have granted a page before the transport copied it.
  const auto is_writable = [this](PageIndex page) { return source_.IsWritableByPeer(page); };
  if (compression->wire_bytes == 0 || std::ranges::any_of(compression->pages, is_writable)) {
    return batch;
  }
  counters_.Add(Counter::kPagesCompressed, compression->pages.size());
  saved_bytes_ += (compression->pages.size() * kPageSize) - compression->wire_bytes;
  batch.compression = compression;
  return batch;
}

void BatchPipeline::RecordResult(const PageCompression& compression) {
  if (compression.wire_bytes == 0) {
    depth_ = 1;
    ratio_ = 1;
    batches_until_sample_ = sample_interval_ - 1;
    sample_interval_ = std::min(2 * sample_interval_, kMaxSampleInterval);
    return;
  }
  depth_ = std::min(depth_ + 2, kMaxDepth);
  ratio_ = static_cast<double>(compression.pages.size() * kPageSize) /
           static_cast<double>(compression.wire_bytes);
  batches_until_sample_ = 0;
  sample_interval_ = 1;
}

void BatchPipeline::FillQueue(uint32_t max_pages) {
  const auto page_count =
      static_cast<uint32_t>(std::min<double>(max_pages * ratio_, kMaxCompressedPages));
  while (queue_.size() < depth_ && transport_.CanCompress(destination_)) {
    std::optional<PageBatch> batch = source_.SweepBatch(page_count);
    if (!batch) return;
    StartCompression(*batch);
    MarkSent(*batch);
    queued_page_count_ += batch->pages.size();
    queue_.push_back(*std::move(batch));
    // A round of later copies would only be read earlier, and so dirtied again sooner.
    if (queue_.back().compression == nullptr) {
      batches_until_sample_ = sample_interval_;
      sample_interval_ = std::min(2 * sample_interval_, kMaxSampleInterval);
      return;
    }
  }
}

// docs/security.md says why these pages stay raw.
void BatchPipeline::StartCompression(PageBatch& batch) {
  std::vector<PageIndex> pages = batch.pages;
  std::erase_if(pages, [this](PageIndex page) {
    return source_.IsWritableByPeer(page) ||
           (policy_ == CompressionPolicy::kFirstCopies && sent_pages_.Contains(page));
  });
  if (pages.empty()) return;
  // Ready batches accumulate while the link is the limit, and unfinished ones while the cores are.
  const size_t ready_count = std::ranges::count_if(queue_, IsReady);
  batch.compression = std::make_shared<PageCompression>();
  PageCompression& compression = *batch.compression;
  compression.attempt = batch.attempt;
  compression.memory = batch.memory;
  compression.codec = 2 * ready_count >= queue_.size() ? PageCodec::kZstd : PageCodec::kLz4;
  compression.protect_pages = batch.protect_pages;
  compression.records_hashes = records_hashes_;
  compression.raw_page_count = batch.pages.size() - pages.size();
  compression.pages = std::move(pages);
  transport_.Compress(batch.compression);
}

void BatchPipeline::MarkSent(const PageBatch& batch) {
  for (const PageIndex page : batch.pages) sent_pages_.Insert(page);
}

}  // namespace cutover
