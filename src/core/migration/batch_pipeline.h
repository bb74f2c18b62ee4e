#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>

#include "base/bitmap.h"
#include "base/counters.h"
#include "hypervisor/dirty_log.h"
#include "migration/block_hash_policy.h"
#include "migration/migration_options.h"
#include "migration/page_transport.h"

namespace cutover {

// Takes one attempt's batches ahead of their turn on the link, and has the transport compress them
// meanwhile. It never waits: if no compressed batch is ready, a raw one leaves. So the link and the
// idle cores are both used in full, whichever is the limit (journal/page-compression.md).
class BatchPipeline {
 public:
  // How many batches it takes ahead at most.
  static constexpr size_t kMaxDepth = 24;

  // The round's pages.
  class Source {
   public:
    virtual ~Source() = default;

    // Returns 1 to `max_pages` pages, whose dirty bits are now clear, or nullopt at the round's
    // end.
    virtual std::optional<PageBatch> SweepBatch(uint32_t max_pages) = 0;
    virtual bool IsWritableByPeer(PageIndex page) const = 0;
    // False while the hosts' page threads are the limit, to which compression would only add work.
    virtual bool MayNetworkBeTheLimit() const = 0;
    // Makes the log current, and returns it.
    virtual const DirtyLog& CollectDirtyPages() = 0;
  };

  BatchPipeline(Source& source, PageTransport& transport, Counters& counters, HostRef destination,
                CompressionPolicy policy, PageIndex page_count,
                Mutation mutation = Mutation::kNone);
  BatchPipeline(const BatchPipeline&) = delete;
  BatchPipeline& operator=(const BatchPipeline&) = delete;
  ~BatchPipeline();

  // The pages that it has taken from the source and not yet returned.
  uint64_t GetQueuedPageCount() const { return queued_page_count_; }
  // By compression, in the batches that it has returned.
  uint64_t GetSavedBytes() const { return saved_bytes_; }

  // The source or the queue must have a page. The batch takes about `max_pages` on the wire.
  PageBatch TakeBatch(uint32_t max_pages);

  void OnBatchEnded(PageIndex first_page, uint64_t wire_bytes) {
    hash_policy_.OnBatchEnded(first_page, wire_bytes);
  }
  // Must be called for each page whose bytes reach the destination other than in a batch.
  void OnPageSentInState(PageIndex page);

 private:
  PageBatch SelectBatch(uint32_t max_pages);
  PageBatch Dequeue(const std::deque<PageBatch>::iterator& position);
  void RecordResult(const PageCompression& compression);
  void FillQueue(uint32_t max_pages);
  void StartCompression(PageBatch& batch);
  CompressionLevel ChooseLevel() const;
  void DelayNextSample();
  void MarkSent(const PageBatch& batch);

  Source& source_;
  PageTransport& transport_;
  Counters& counters_;
  HostRef destination_;
  CompressionPolicy policy_;
  // Those that have been taken from the source or sent in state.
  Bitmap sent_pages_;
  BlockHashPolicy hash_policy_;
  uint64_t saved_bytes_ = 0;

  std::deque<PageBatch> queue_;
  uint64_t queued_page_count_ = 0;
  // It grows with each batch that shrinks, and falls with each that does not.
  size_t depth_ = 1;
  // Of the last compressed batch.
  double ratio_ = 1;
  // Incompressible memory is sampled at doubling intervals, which count batches.
  uint32_t sample_interval_ = 1;
  uint32_t batches_until_sample_ = 0;
};

}  // namespace cutover
