#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

#include "base/bitmap.h"
#include "base/memory_account.h"
#include "event_loop/loop_thread.h"
#include "page_transport/page_frame.h"

struct gcm128_context;

namespace cutover {

using BlockHashKey = std::array<uint8_t, 16>;
using BlockHash = std::array<uint8_t, 16>;
using PageHashes = std::array<BlockHash, kBlocksPerPage>;

// GHASH, the universal hash of AES-GCM. Whoever chooses two blocks without knowing the key makes
// them collide with a probability below 2^-123. Neither a key nor a hash may leave the host.
class BlockHasher {
 public:
  // `key` must outlive it.
  explicit BlockHasher(const BlockHashKey& key);

  // False if it could not allocate its state.
  bool IsValid() const { return context_ != nullptr; }
  // `page` must not change meanwhile.
  PageHashes HashPage(ByteSpan page);

 private:
  std::unique_ptr<gcm128_context, void (*)(gcm128_context*)> context_;
};

// The hashes of the blocks that one attempt's destination holds, for some of its pages. A page's
// entry belongs to the thread that sends its batch. An entry takes a sixteenth of its page's size.
class BlockHashTable {
 public:
  // Null if the system refuses the address space, a key or `reclaim_thread`, which unmaps it.
  static std::shared_ptr<BlockHashTable> Create(PageIndex page_count,
                                                const std::shared_ptr<LoopThread>& reclaim_thread);

  BlockHashTable(MutableByteSpan mapping, PageIndex page_count, const BlockHashKey& key,
                 std::shared_ptr<LoopThread> reclaim_thread);
  BlockHashTable(const BlockHashTable&) = delete;
  BlockHashTable& operator=(const BlockHashTable&) = delete;
  ~BlockHashTable();

  const BlockHashKey& GetKey() const { return key_; }

  // On the host's thread. Returns false if `account` has no memory for the entries of `pages`.
  bool ChargeEntries(std::span<const PageIndex> pages, MemoryAccount& account);

  bool Contains(PageIndex page) const { return is_valid_[page] != 0; }
  void Erase(PageIndex page) {
    if (Contains(page)) is_valid_[page] = 0;
  }
  // Returns the blocks whose hash differed, which are all if the page had no entry.
  BlockMask Replace(PageIndex page, const PageHashes& hashes);

 private:
  MutableByteSpan mapping_;
  PageHashes* entries_;
  uint8_t* is_valid_;
  BlockHashKey key_;
  // Huge pages of the guest.
  Bitmap charged_regions_;
  std::shared_ptr<LoopThread> reclaim_thread_;
};

}  // namespace cutover
