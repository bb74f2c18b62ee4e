#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "base/ids.h"

namespace cutover {

inline constexpr size_t kGcmKeyBytes = 16;
inline constexpr size_t kGcmNonceBytes = 12;
inline constexpr size_t kGcmTagBytes = 16;

struct GcmMessage {
  std::span<const uint8_t, kGcmNonceBytes> nonce;
  ByteSpan associated_data;
  ByteSpan input;
  // As long as `input`, and either the same bytes or disjoint from them.
  uint8_t* output;
  std::span<uint8_t, kGcmTagBytes> tag;
};

// AES-128-GCM with one key, from a library. Any one thread at a time may use it.
class AesGcm {
 public:
  using Key = std::span<const uint8_t, kGcmKeyBytes>;

  enum class Library : uint8_t { kIpsecMb, kGcrypt };

  // False unless the CPU is an x86-64 with AES-NI. No other function may then be called.
  static bool IsSupported();
  // The faster library on this CPU for a text of `size_bytes` (journal/cipher.md).
  static Library SelectLibrary(size_t size_bytes);
  // Null if there is no memory for it.
  static std::unique_ptr<AesGcm> Create(Library library, Key key);

  // Erases the key.
  virtual ~AesGcm() = default;

  // Writes the output and the tag.
  virtual void Encrypt(const GcmMessage& message) = 0;
  // Returns false if the tag is wrong. The output is written in either case.
  virtual bool Decrypt(const GcmMessage& message) = 0;
};

}  // namespace cutover
