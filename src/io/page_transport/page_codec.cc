#include "page_transport/page_codec.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "page_transport/page_frame.h"
#include "page_transport/racing_read.h"

namespace cutover {
namespace {

// Level 3 takes half as much CPU time again to save 3% of the bytes (journal/page-compression.md).
constexpr int kLz4Acceleration = 4;
constexpr int kMediumZstdLevel = 1;
constexpr int kHighZstdLevel = 2;
// A smaller saving than this part is not worth the destination's CPU time.
constexpr size_t kMinSavingDivisor = 16;
constexpr size_t kSampleBytes = 64;

// Encrypted or compressed data repeats a byte as rarely as chance does. Sampling it costs a
// thirtieth of what the codecs take to give up.
bool HasUniformBytes(const GuestMemory& memory, std::span<const PageIndex> pages) {
  const auto get_sample = [&](PageIndex page) {
    return reinterpret_cast<const uint8_t*>(GetProbedWord(GetPage(memory, page)));
  };
  for (const PageIndex page : pages) Prefetch(get_sample(page));
  std::array<uint32_t, 256> counts{};
  uint64_t equal_pair_count = 0;
  for (const PageIndex page : pages) {
    for (const uint8_t byte : ByteSpan(get_sample(page), kSampleBytes)) {
      equal_pair_count += counts[byte]++;
    }
  }
  const uint64_t sample_count = pages.size() * kSampleBytes;
  const uint64_t expected_count = sample_count * sample_count / 2 / counts.size();
  return equal_pair_count <= expected_count + (expected_count / 4);
}

}  // namespace

PageEncoder::PageEncoder()
    : copy_(std::make_unique_for_overwrite<CompressionBuffer>()),
      zstd_context_(ZSTD_createCCtx(), ZSTD_freeCCtx) {}

void PageEncoder::Compress(PageCompression& compression, CompressionOutput& output,
                           const std::optional<BlockHashKey>& hash_key) {
  const ByteSpan input = ReadRacingMemory([&] { return CopyPages(compression); });
  if (input.empty()) return;
  const size_t max_bytes = (input.size() - (input.size() / kMinSavingDivisor)) /
                           kPayloadPaddingBytes * kPayloadPaddingBytes;
  const size_t size_bytes =
      CompressBytes(compression.level, input, std::span(output.payload).first(max_bytes));
  compression.payload = std::span(output.payload).first(size_bytes);
  compression.wire_bytes = GetPaddedBytes(size_bytes);
  // The buffer may hold another VM's bytes.
  std::memset(output.payload.data() + size_bytes, 0, compression.wire_bytes - size_bytes);
  if (size_bytes == 0 || !hash_key.has_value()) return;
  BlockHasher hasher(*hash_key);
  if (!hasher.IsValid()) return;
  for (size_t index = 0; index < compression.pages.size(); ++index) {
    output.hashes[index] = hasher.HashPage(input.subspan(index * kPageSize, kPageSize));
  }
  compression.hashes = GetRecordBytes(output.hashes);
}

// A codec reads a byte several times. If the guest changed it in between, the output could refer to
// it for a page that the guest never stored to, and that no later round would repair.
ByteSpan PageEncoder::CopyPages(PageCompression& compression) {
  const std::shared_ptr<const GuestMemory> memory = compression.memory.lock();
  if (memory == nullptr) return {};
  memory->RemoveHoles(compression.pages);
  if (HasUniformBytes(*memory, compression.pages)) return {};
  size_t size_bytes = 0;
  std::erase_if(compression.pages, [&](PageIndex page) {
    const MutableByteSpan copy = std::span(*copy_).subspan(size_bytes, kPageSize);
    std::memcpy(copy.data(), GetPage(*memory, page).data(), kPageSize);
    if (IsZeroPage(copy)) return true;
    size_bytes += kPageSize;
    return false;
  });
  return std::span(*copy_).first(size_bytes);
}

size_t PageEncoder::CompressBytes(CompressionLevel level, ByteSpan input, MutableByteSpan output) {
  if (GetCodec(level) == PageCodec::kLz4) {
    return LZ4_compress_fast(reinterpret_cast<const char*>(input.data()),
                             reinterpret_cast<char*>(output.data()), static_cast<int>(input.size()),
                             static_cast<int>(output.size()), kLz4Acceleration);
  }
  if (zstd_context_ == nullptr) return 0;
  const size_t result = ZSTD_compressCCtx(
      zstd_context_.get(), output.data(), output.size(), input.data(), input.size(),
      level == CompressionLevel::kHigh ? kHighZstdLevel : kMediumZstdLevel);
  return ZSTD_isError(result) != 0 ? 0 : result;
}

PageDecoder::PageDecoder() : zstd_context_(nullptr, ZSTD_freeDCtx) {}

// Both libraries write only within `output`, and zstd's one-shot call allocates no window.
ByteSpan PageDecoder::Decompress(PageCodec codec, ByteSpan payload, size_t page_count) {
  if (pages_ == nullptr) pages_ = std::make_unique_for_overwrite<CompressionBuffer>();
  const MutableByteSpan output = std::span(*pages_).first(page_count * kPageSize);
  size_t size_bytes = 0;
  if (codec == PageCodec::kLz4) {
    size_bytes = LZ4_decompress_safe(
        reinterpret_cast<const char*>(payload.data()), reinterpret_cast<char*>(output.data()),
        static_cast<int>(payload.size()), static_cast<int>(output.size()));
  } else if (codec == PageCodec::kZstd) {
    if (zstd_context_ == nullptr) zstd_context_.reset(ZSTD_createDCtx());
    if (zstd_context_ == nullptr) return {};
    size_bytes = ZSTD_decompressDCtx(zstd_context_.get(), output.data(), output.size(),
                                     payload.data(), payload.size());
  }
  return size_bytes == output.size() ? output : ByteSpan();
}

}  // namespace cutover
