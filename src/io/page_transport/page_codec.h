#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <optional>

#include "page_transport/block_hashes.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace cutover {

// Holds the pages of one compression, or their compressed form.
using CompressionBuffer = std::array<uint8_t, kMaxCompressedPages * kPageSize>;

// What the results of one PageCompression refer to.
struct CompressionOutput {
  CompressionBuffer payload;
  std::array<PageHashes, kMaxCompressedPages> hashes;
};

// One thread's state for compressing pages.
class PageEncoder {
 public:
  // With zstd's tables.
  static constexpr size_t kMemoryBytes = sizeof(CompressionBuffer) + (size_t{1280} << 10);

  PageEncoder();

  // Sets the results of `compression`, but not is_done. It has hashes only if there is a
  // `hash_key`.
  void Compress(PageCompression& compression, CompressionOutput& output,
                const std::optional<BlockHashKey>& hash_key = std::nullopt);

 private:
  ByteSpan CopyPages(PageCompression& compression);
  // Returns 0 if `output` is too small.
  size_t CompressBytes(CompressionLevel level, ByteSpan input, MutableByteSpan output);

  std::unique_ptr<CompressionBuffer> copy_;
  std::unique_ptr<ZSTD_CCtx_s, size_t (*)(ZSTD_CCtx_s*)> zstd_context_;
};

// One thread's state for decompressing pages. It allocates with its first call.
class PageDecoder {
 public:
  static constexpr size_t kMemoryBytes = sizeof(CompressionBuffer) + (size_t{160} << 10);

  PageDecoder();

  // Returns the pages, which are valid until the next call. The result is empty unless `payload`
  // holds exactly `page_count` pages, which must be at most kMaxCompressedPages.
  ByteSpan Decompress(PageCodec codec, ByteSpan payload, size_t page_count);

 private:
  std::unique_ptr<CompressionBuffer> pages_;
  std::unique_ptr<ZSTD_DCtx_s, size_t (*)(ZSTD_DCtx_s*)> zstd_context_;
};

}  // namespace cutover
