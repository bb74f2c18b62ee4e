#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "base/ids.h"

namespace cutover {

using PageIndex = uint32_t;

inline constexpr uint32_t kPageSize = 4096;
inline constexpr uint64_t kMaxVmMemoryBytes = uint64_t{1} << 40;

// Writes the incompressible bytes that `seed` stands for. A shorter output is a prefix of a longer.
void GeneratePattern(uint64_t seed, MutableByteSpan output);
// Writes the same bytes to an aligned page, without first reading it into the cache.
void GeneratePageUncached(uint64_t seed, uint8_t* page);

// The bytes of one VM, initially zero. It keeps no dirty log, and callers check bounds.
//
// The host's thread makes every call. Page threads use only GetData(), MarkTouched() and
// RemoveHoles().
class GuestMemory {
 public:
  virtual ~GuestMemory() = default;

  virtual uint64_t GetSizeBytes() const = 0;
  virtual void Read(uint64_t address, MutableByteSpan output) const = 0;
  virtual void Write(uint64_t address, ByteSpan bytes) = 0;

  // Writes GeneratePattern(seed) to a range within one page. Compact memory keeps only the seed.
  virtual void Fill(uint64_t address, uint32_t length, uint64_t seed) = 0;

  // The contiguous bytes, or null for memory that is stored compactly. A store to them must follow
  // MarkTouched for its page.
  virtual uint8_t* GetData() const = 0;
  virtual void MarkTouched(PageIndex /*page*/) {}

  // Returns `start` or a later page, up to GetPageCount(). The pages in between are zero. It reads
  // none of them.
  virtual PageIndex SkipUntouchedPages(PageIndex start) const { return start; }

  // Removes from `pages`, in ascending order, those that a read would allocate. They are zero.
  virtual void RemoveHoles(std::vector<PageIndex>& /*pages*/) const {}
  // A hint that every page from `first_page` on is about to be written.
  virtual void PopulateFrom(PageIndex /*first_page*/) {}

  PageIndex GetPageCount() const { return static_cast<PageIndex>(GetSizeBytes() / kPageSize); }
};

class MemoryAllocator {
 public:
  virtual ~MemoryAllocator() = default;

  // `size_bytes` is a multiple of kPageSize. Neither this call nor dropping the last reference
  // may take time in proportion to the size.
  virtual absl::StatusOr<std::shared_ptr<GuestMemory>> Allocate(uint64_t size_bytes) = 0;
};

}  // namespace cutover
