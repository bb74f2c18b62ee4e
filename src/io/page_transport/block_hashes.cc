#include "page_transport/block_hashes.h"

#include <openssl/modes.h>
#include <openssl/rand.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "memory/mapped_memory.h"
#include "memory/thread_start.h"

namespace cutover {
namespace {

constexpr size_t kEntryBytes = sizeof(PageHashes) + 1;

// GCM uses its cipher to derive the hash's key, and to mask a tag that others will see. Here the
// key is random already, and nobody sees the tag.
void CopyKey(const uint8_t* /*input*/, uint8_t* output, const void* key) {
  std::memcpy(output, key, sizeof(BlockHashKey));
}

}  // namespace

BlockHasher::BlockHasher(const BlockHashKey& key)
    : context_(CRYPTO_gcm128_new(const_cast<uint8_t*>(key.data()), CopyKey),
               CRYPTO_gcm128_release) {}

PageHashes BlockHasher::HashPage(ByteSpan page) {
  static constexpr std::array<uint8_t, 12> kNonce{};
  PageHashes hashes;
  for (size_t block = 0; block < kBlocksPerPage; ++block) {
    CRYPTO_gcm128_setiv(context_.get(), kNonce.data(), kNonce.size());
    CRYPTO_gcm128_aad(context_.get(), page.data() + (block * kBlockBytes), kBlockBytes);
    CRYPTO_gcm128_tag(context_.get(), hashes[block].data(), sizeof(BlockHash));
  }
  return hashes;
}

std::shared_ptr<BlockHashTable> BlockHashTable::Create(
    PageIndex page_count, const std::shared_ptr<LoopThread>& reclaim_thread) {
  BlockHashKey key;
  if (RAND_priv_bytes(key.data(), key.size()) != 1 ||
      !StartThreadWithinLimits(*reclaim_thread).ok()) {
    return nullptr;
  }
  const size_t size_bytes = page_count * kEntryBytes;
  void* const mapping = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return nullptr;
  // A huge page would hold entries that have not been charged.
  madvise(mapping, size_bytes, MADV_NOHUGEPAGE);
  return std::make_shared<BlockHashTable>(
      MutableByteSpan(static_cast<uint8_t*>(mapping), size_bytes), page_count, key, reclaim_thread);
}

BlockHashTable::BlockHashTable(MutableByteSpan mapping, PageIndex page_count,
                               const BlockHashKey& key, std::shared_ptr<LoopThread> reclaim_thread)
    : mapping_(mapping),
      entries_(reinterpret_cast<PageHashes*>(mapping.data())),
      is_valid_(mapping.last(page_count).data()),
      key_(key),
      charged_regions_((page_count / kPagesPerHugePage) + 1),
      reclaim_thread_(std::move(reclaim_thread)) {}

BlockHashTable::~BlockHashTable() {
  reclaim_thread_->Post([mapping = mapping_] {
    ReleasePages(mapping);
    munmap(mapping.data(), mapping.size());
  });
}

bool BlockHashTable::ChargeEntries(std::span<const PageIndex> pages, MemoryAccount& account) {
  return std::ranges::all_of(pages, [&](PageIndex page) {
    const uint32_t region = page / kPagesPerHugePage;
    return charged_regions_.Contains(region) ||
           (account.Charge(kPagesPerHugePage * kEntryBytes, MemoryUse::kBuffer).ok() &&
            charged_regions_.Insert(region));
  });
}

BlockMask BlockHashTable::Replace(PageIndex page, const PageHashes& hashes) {
  BlockMask changed = kAllBlocks;
  if (Contains(page)) {
    for (size_t block = 0; block < kBlocksPerPage; ++block) {
      if (entries_[page][block] == hashes[block]) changed &= ~(1U << block);
    }
  }
  entries_[page] = hashes;
  is_valid_[page] = 1;
  return changed;
}

}  // namespace cutover
