#pragma once

#include <array>
#include <cstdint>

#include "hypervisor/guest_memory.h"

namespace cutover {

// The expected contents of one page. A memory that is stored compactly can supply a model that
// compares without expanding the bytes. Ranges lie within the page.
class PageModel {
 public:
  virtual ~PageModel() = default;

  // Makes the page zero.
  virtual void Clear() = 0;
  virtual void Write(uint32_t offset, ByteSpan bytes) = 0;
  virtual void Fill(uint32_t offset, uint32_t length, uint64_t seed) = 0;
  virtual bool Matches(const GuestMemory& memory, PageIndex page) const = 0;
};

// Works with any memory.
class BytePageModel final : public PageModel {
 public:
  void Clear() override;
  void Write(uint32_t offset, ByteSpan bytes) override;
  void Fill(uint32_t offset, uint32_t length, uint64_t seed) override;
  bool Matches(const GuestMemory& memory, PageIndex page) const override;

  ByteSpan GetBytes() const { return bytes_; }

 private:
  std::array<uint8_t, kPageSize> bytes_{};
};

}  // namespace cutover
