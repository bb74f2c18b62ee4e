#include "migration/write_reference.h"

#include <openssl/sha.h>

#include "base/check.h"

namespace cutover {

WriteDigest ComputeWriteDigest(ByteSpan bytes) {
  WriteDigest digest;
  CUTOVER_CHECK(SHA256(bytes.data(), bytes.size(), digest.data()) != nullptr);
  return digest;
}

}  // namespace cutover
