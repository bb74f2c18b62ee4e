#include "migration/batch_pipeline.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

constexpr uint32_t kMaxSampleInterval = 16;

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
      hash_policy_(page_count, mutation) {}

BatchPipeline::~BatchPipeline() {
  for (const PageBatch& batch : queue_) {
    if (batch.compression != nullptr) batch.compression->is_cancelled = true;
  }
}

PageBatch BatchPipeline::TakeBatch(uint32_t max_pages) {
  const bool may_encode = policy_ != CompressionPolicy::kOff;
  if (may_encode) hash_policy_.MeasureDirtyRate(source_.CollectDirtyPages());
  PageBatch batch = SelectBatch(max_pages);
  hash_policy_.PrepareBatch(batch);
  if (batches_until_sample_ > 0) {
    --batches_until_sample_;
  } else if (may_encode && !batch.is_urgent && source_.MayNetworkBeTheLimit()) {
    FillQueue(max_pages);
  }
  return batch;
}

void BatchPipeline::OnPageSentInState(PageIndex page) {
  sent_pages_.Insert(page);
  hash_policy_.OnPageSentInState(page);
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
    ratio_ = 1;
    if (depth_ == 1) return DelayNextSample();
    --depth_;
    return;
  }
  depth_ = std::min(depth_ + 2, kMaxDepth);
  ratio_ = static_cast<double>(compression.pages.size() * kPageSize) /
           static_cast<double>(compression.wire_bytes);
  batches_until_sample_ = 0;
  sample_interval_ = 1;
}

void BatchPipeline::DelayNextSample() {
  batches_until_sample_ = sample_interval_ - 1;
  sample_interval_ = std::min(2 * sample_interval_, kMaxSampleInterval);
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
    if (queue_.back().compression == nullptr) return DelayNextSample();
  }
}

// docs/security.md says why these pages stay raw.
void BatchPipeline::StartCompression(PageBatch& batch) {
  std::vector<PageIndex> pages = batch.pages;
  const bool records_hashes = hash_policy_.ShouldRecordHashes(batch);
  // Changed blocks are smaller than compressed pages.
  const bool compresses_later_copies = policy_ == CompressionPolicy::kAll && !records_hashes;
  std::erase_if(pages, [&](PageIndex page) {
    return source_.IsWritableByPeer(page) ||
           (!compresses_later_copies && sent_pages_.Contains(page));
  });
  if (pages.empty()) return;
  batch.compression = std::make_shared<PageCompression>();
  PageCompression& compression = *batch.compression;
  compression.attempt = batch.attempt;
  compression.memory = batch.memory;
  compression.level = ChooseLevel();
  compression.protect_pages = batch.protect_pages;
  compression.records_hashes = records_hashes;
  compression.raw_page_count = batch.pages.size() - pages.size();
  compression.pages = std::move(pages);
  transport_.Compress(batch.compression);
}

// Ready batches accumulate while the link is the limit, and unfinished ones while the cores are.
// A lower level gives up much more than a higher one gains, so it waits until few batches are left.
CompressionLevel BatchPipeline::ChooseLevel() const {
  const size_t ready_count = std::ranges::count_if(queue_, IsReady);
  if (3 * ready_count >= 2 * kMaxDepth) return CompressionLevel::kHigh;
  return ready_count >= queue_.size() / 8 ? CompressionLevel::kMedium : CompressionLevel::kLow;
}

void BatchPipeline::MarkSent(const PageBatch& batch) {
  for (const PageIndex page : batch.pages) sent_pages_.Insert(page);
}

}  // namespace cutover
