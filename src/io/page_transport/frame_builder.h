#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "page_transport/block_hashes.h"
#include "page_transport/page_frame.h"
#include "socket/segment_list.h"

namespace cutover {

// A batch that the host thread has handed to a page thread.
struct OutboundBatch {
  uint64_t id = 0;
  // Its compression is the page thread's, which drops it as soon as the payload has left.
  PageBatch batch;
  // The attempt's, or null while none of its batches has recorded hashes.
  std::shared_ptr<BlockHashTable> hashes;
  // Of a frame that the destination could not decode.
  uint64_t wasted_bytes = 0;
  // Skips the batch unless its frame has been started.
  std::atomic<bool> is_cancelled = false;
  // It has been written, or its connection takes no more bytes.
  std::atomic<bool> awaits_peer = false;
};

struct PageFrame {
  PageFrameLayout layout;
  // From the header to the block masks.
  ByteQueue prefix;
  SegmentList body;
  // True if `body` is all guest memory. A splice could still refer to a buffer after another VM's
  // bytes have been put in it.
  bool may_splice = true;
  // Keeps the payload in `body` valid.
  std::shared_ptr<PageCompression> compression;
};

// Decides in which form each page of a batch leaves: zero, compressed, as its changed blocks, or
// whole. It belongs to one connection.
class FrameBuilder {
 public:
  explicit FrameBuilder(MemoryAccount& account) : account_(account) {}

  // The frame's body is valid until the next call of either method. The hashes then describe the
  // pages as the frame has them, so the attempt must end unless the frame is stored or built again.
  PageFrame BuildFrame(OutboundBatch& outbound, bool may_encode);
  void ReleaseBuffers();

 private:
  // Moves the partial pages out of `data_pages`, and drops those that have not changed.
  void CompareBlocks(const OutboundBatch& outbound, std::vector<PageIndex>& data_pages);
  bool ReserveBuffers(size_t page_count);

  MemoryAccount& account_;
  uint64_t charged_bytes_ = 0;

  // Of the last frame. The copies are of the pages in which every block has changed.
  ByteQueue page_copies_;
  ByteQueue blocks_;
  std::vector<PageIndex> partial_pages_;
  std::vector<BlockMask> block_masks_;
};

}  // namespace cutover
