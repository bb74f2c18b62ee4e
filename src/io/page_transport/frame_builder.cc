#include "page_transport/frame_builder.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/prefetch.h"
#include "page_transport/racing_read.h"

namespace cutover {
namespace {

// Removes the zero pages from `pages`, and returns those that the destination has to clear.
std::vector<PageIndex> ExtractZeroPages(const PageBatch& batch, std::vector<PageIndex>& pages) {
  if (batch.is_first_copy) batch.memory->RemoveHoles(pages);
  for (const PageIndex page : pages) Prefetch(GetProbedWord(GetPage(*batch.memory, page)));
  std::vector<PageIndex> zero_pages;
  std::erase_if(pages, [&](PageIndex page) {
    if (!ReadRacingMemory([&] { return IsZeroPage(GetPage(*batch.memory, page)); })) return false;
    if (!batch.is_first_copy) zero_pages.push_back(page);
    return true;
  });
  return zero_pages;
}

void ErasePages(BlockHashTable& table, std::span<const PageIndex> pages) {
  for (const PageIndex page : pages) table.Erase(page);
}

void RecordCompressedPages(const OutboundBatch& outbound, const PageCompression& compression) {
  if (!outbound.batch.records_hashes || compression.hashes.empty()) {
    return ErasePages(*outbound.hashes, compression.pages);
  }
  ByteSpan bytes = compression.hashes;
  for (const PageIndex page : compression.pages) {
    PageHashes hashes;
    ConsumeRecord(bytes, hashes);
    outbound.hashes->Replace(page, hashes);
  }
}

}  // namespace

PageFrame FrameBuilder::BuildFrame(OutboundBatch& outbound, bool may_encode) {
  PageBatch& batch = outbound.batch;
  PageFrame frame{.compression = std::move(batch.compression)};
  if (!may_encode) frame.compression = nullptr;
  const PageCompression* const compression = frame.compression.get();
  const std::span<const PageIndex> compressed_pages =
      compression != nullptr ? compression->pages : std::span<const PageIndex>();
  std::vector<PageIndex> data_pages = batch.pages;
  std::erase_if(data_pages,
                [&](PageIndex page) { return std::ranges::binary_search(compressed_pages, page); });
  const std::vector<PageIndex> zero_pages = ExtractZeroPages(batch, data_pages);

  page_copies_.Clear();
  blocks_.Clear();
  partial_pages_.clear();
  block_masks_.clear();
  if (outbound.hashes != nullptr) {
    // A frame that is built again has not been stored, though the hashes say so.
    ErasePages(*outbound.hashes, outbound.wasted_bytes > 0 ? batch.pages : batch.stale_hash_pages);
    ErasePages(*outbound.hashes, zero_pages);
    if (compression != nullptr) RecordCompressedPages(outbound, *compression);
    if (may_encode) {
      CompareBlocks(outbound, data_pages);
    } else {
      ErasePages(*outbound.hashes, data_pages);
    }
  }

  auto& [header, extension] = frame.layout;
  header = {.attempt = batch.attempt,
            .data_page_count = static_cast<uint32_t>(data_pages.size()),
            .zero_page_count = static_cast<uint16_t>(zero_pages.size()),
            .is_urgent = batch.is_urgent,
            .has_extension = compression != nullptr || !partial_pages_.empty()};
  if (compression != nullptr) {
    extension.payload_bytes = compression->payload.size();
    extension.compressed_page_count = compressed_pages.size();
    extension.codec = static_cast<uint16_t>(GetCodec(compression->level));
    frame.body.Append({compression->payload.data(), compression->wire_bytes});
  }
  extension.partial_page_count = partial_pages_.size();
  extension.block_count = blocks_.GetSize() / kBlockBytes;
  frame.prefix.Append(header);
  if (header.has_extension != 0) frame.prefix.Append(extension);
  frame.prefix.Append(GetIndexBytes(data_pages));
  frame.prefix.Append(GetIndexBytes(zero_pages));
  frame.prefix.Append(GetIndexBytes(compressed_pages));
  frame.prefix.Append(GetIndexBytes(partial_pages_));
  for (const BlockMask mask : block_masks_) frame.prefix.Append(mask);

  frame.body.Append(blocks_.GetBytes());
  frame.body.Append(page_copies_.GetBytes());
  frame.may_splice = frame.body.IsEmpty();
  if (page_copies_.IsEmpty()) {
    for (const PageIndex page : data_pages) frame.body.Append(GetPage(*batch.memory, page));
  }
  return frame;
}

// The guest may store between a hash and a send from its memory, so both use one copy.
void FrameBuilder::CompareBlocks(const OutboundBatch& outbound,
                                 std::vector<PageIndex>& data_pages) {
  BlockHashTable& table = *outbound.hashes;
  const auto needs_hashes = [&](PageIndex page) {
    return outbound.batch.records_hashes || table.Contains(page);
  };
  if (std::ranges::none_of(data_pages, needs_hashes)) return;
  BlockHasher hasher(table.GetKey());
  if (!hasher.IsValid() || !ReserveBuffers(data_pages.size())) return ErasePages(table, data_pages);
  std::erase_if(data_pages, [&](PageIndex page) {
    const MutableByteSpan copy = page_copies_.Prepare(kPageSize);
    ReadRacingMemory([&] {
      return std::memcpy(copy.data(), GetPage(*outbound.batch.memory, page).data(), kPageSize);
    });
    const BlockMask mask =
        needs_hashes(page) ? table.Replace(page, hasher.HashPage(copy)) : kAllBlocks;
    if (mask == kAllBlocks) {
      page_copies_.Commit(kPageSize);
      return false;
    }
    if (mask == 0) return true;
    partial_pages_.push_back(page);
    block_masks_.push_back(mask);
    ForEachBlock(mask, copy, [this](ByteSpan block) { blocks_.Append(block); });
    return true;
  });
}

bool FrameBuilder::ReserveBuffers(size_t page_count) {
  const uint64_t size_bytes = page_count * kPageSize;
  if (2 * size_bytes > charged_bytes_) {
    if (!account_.Charge((2 * size_bytes) - charged_bytes_, MemoryUse::kBuffer).ok()) return false;
    charged_bytes_ = 2 * size_bytes;
  }
  page_copies_.Prepare(size_bytes);
  blocks_.Prepare(size_bytes);
  return true;
}

void FrameBuilder::ReleaseBuffers() {
  page_copies_ = {};
  blocks_ = {};
}

}  // namespace cutover
