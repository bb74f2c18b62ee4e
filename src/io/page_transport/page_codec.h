#pragma once

#include <array>
#include <cstddef>
#include <memory>

#include "migration/page_transport.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace cutover {

// Holds the pages of one compression, or their compressed form.
using CompressionBuffer = std::array<uint8_t, kMaxCompressedPages * kPageSize>;

// One thread's state for compressing pages.
class PageEncoder {
 public:
  // With zstd's tables.
  static constexpr size_t kMemoryBytes = sizeof(CompressionBuffer) + (size_t{640} << 10);

  PageEncoder();

  // Sets the results of `compression`, but not is_done. The payload and its padding are in
  // `output`.
  void Compress(PageCompression& compression, CompressionBuffer& output);

 private:
  ByteSpan CopyPages(PageCompression& compression);
  // Returns 0 if `output` is too small.
  size_t CompressBytes(PageCodec codec, ByteSpan input, MutableByteSpan output);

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
