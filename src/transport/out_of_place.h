#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace cutover {

// libssl transforms a TLS 1.3 record in its own buffer, and its BIO copies the ciphertext into or
// out of that buffer. These classes let the built-in cipher (cipher_provider.h) read or write the
// BIO's bytes instead, which saves that copy (journal/cipher.md).
//
// libssl passes no context from its caller to a cipher, so an object applies to the calls that its
// thread makes while it exists. A thread has at most one object of each class.

// Spans one SSL_read. It requires the built-in cipher: any other fails to authenticate the record.
class OutOfPlaceRead {
 public:
  OutOfPlaceRead();
  OutOfPlaceRead(const OutOfPlaceRead&) = delete;
  OutOfPlaceRead& operator=(const OutOfPlaceRead&) = delete;
  ~OutOfPlaceRead();

  // For the BIO. Copies `bytes` to the front of libssl's `buffer`. If they end a large record, it
  // copies only the tag, and `bytes` must outlive the object.
  static void CopyInput(ByteSpan bytes, MutableByteSpan buffer);

  // For the cipher. Returns the ciphertext that libssl expects to be in `buffer`.
  static ByteSpan TakeCiphertext(ByteSpan buffer);

 private:
  // The copy that was left out.
  ByteSpan source_;
  uint8_t* destination_ = nullptr;
};

// Spans one SSL_write whose BIO appends to `output`.
class OutOfPlaceWrite {
 public:
  explicit OutOfPlaceWrite(ByteQueue& output);
  OutOfPlaceWrite(const OutOfPlaceWrite&) = delete;
  OutOfPlaceWrite& operator=(const OutOfPlaceWrite&) = delete;
  ~OutOfPlaceWrite();

  // For the cipher. Returns where to write the ciphertext that libssl expects in `buffer`.
  static uint8_t* ReserveCiphertext(MutableByteSpan buffer);

  // For the BIO. Appends libssl's `record` to `output`.
  static void AppendOutput(ByteSpan record, ByteQueue& output);

 private:
  ByteQueue& output_;
  // The part of libssl's buffer that still holds plaintext.
  ByteSpan bypassed_;
};

}  // namespace cutover
