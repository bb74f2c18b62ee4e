#include "tls/handshake_buffer.h"

#include <openssl/crypto.h>
#include <openssl/ssl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <memory>
#include <string_view>
#include <utility>

namespace cutover {
namespace {

// What BUF_MEM_grow allocates for one record's plaintext.
constexpr size_t kBufferBytes = (size_t{SSL3_RT_MAX_PLAIN_LENGTH} + 3) / 3 * 4;

// Null outside a TrackingScope.
thread_local void** tracked_data = nullptr;

void StopTracking(const void* data) {
  if (tracked_data != nullptr && *tracked_data == data) *tracked_data = nullptr;
}

void* AllocateBlock(size_t size_bytes, const char* /*file*/, int /*line*/) {
  if (size_bytes != kBufferBytes || tracked_data == nullptr) return std::malloc(size_bytes);
  return *tracked_data = std::calloc(1, size_bytes);
}

void FreeBlock(void* data, const char* /*file*/, int /*line*/) {
  StopTracking(data);
  std::free(data);
}

void* ResizeBlock(void* data, size_t size_bytes, const char* file, int line) {
  if (data == nullptr) return AllocateBlock(size_bytes, file, line);
  StopTracking(data);
  return std::realloc(data, size_bytes);
}

// OpenSSL accepts them only before its first allocation.
[[maybe_unused]] const bool kHasAllocationHooks =
    CRYPTO_set_mem_functions(AllocateBlock, ResizeBlock, FreeBlock) == 1;

}  // namespace

HandshakeBuffer::TrackingScope::TrackingScope(HandshakeBuffer& buffer) {
  tracked_data = &buffer.data_;
}

HandshakeBuffer::TrackingScope::~TrackingScope() { tracked_data = nullptr; }

void HandshakeBuffer::ReleaseZeroPages() {
  char* const data = static_cast<char*>(std::exchange(data_, nullptr));
  if (data == nullptr) return;
  const size_t used_bytes = std::string_view(data, kBufferBytes).find_last_not_of('\0') + 1;
  const auto page_bytes = static_cast<size_t>(getpagesize());
  void* start = data + used_bytes;
  size_t size_bytes = kBufferBytes - used_bytes;
  if (std::align(page_bytes, page_bytes, start, size_bytes) == nullptr) return;
  madvise(start, size_bytes - (size_bytes % page_bytes), MADV_DONTNEED);
}

}  // namespace cutover
