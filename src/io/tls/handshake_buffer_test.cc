#include "tls/handshake_buffer.h"

#include <gtest/gtest.h>
#include <openssl/buffer.h>
#include <openssl/ssl.h>
#include <sys/mman.h>

#include <memory>
#include <string>

#include "hypervisor/guest_memory.h"

namespace cutover {
namespace {

class HandshakeBufferTest : public testing::Test {
 protected:
  // As libssl does at the start of a handshake.
  HandshakeBufferTest() { GrowMessages(SSL3_RT_MAX_PLAIN_LENGTH); }

  void GrowMessages(size_t size_bytes) {
    const HandshakeBuffer::TrackingScope scope(buffer_);
    ASSERT_EQ(BUF_MEM_grow(messages_.get(), size_bytes), size_bytes);
  }

  bool IsResident(size_t offset) const {
    char* const byte = messages_->data + offset;
    unsigned char flags = 0;
    EXPECT_EQ(mincore(byte - (reinterpret_cast<uintptr_t>(byte) % kPageSize), 1, &flags), 0);
    return (flags & 1) != 0;
  }

  HandshakeBuffer buffer_;
  std::unique_ptr<BUF_MEM, void (*)(BUF_MEM*)> messages_{BUF_MEM_new(), BUF_MEM_free};
};

TEST_F(HandshakeBufferTest, ReleasesThePagesAfterTheLastMessageAndChangesNoByte) {
  messages_->data[0] = messages_->data[kPageSize] = 'x';
  const std::string expected(messages_->data, messages_->length);
  buffer_.ReleaseZeroPages();
  EXPECT_FALSE(IsResident(2 * kPageSize));
  EXPECT_EQ(std::string(messages_->data, messages_->length), expected);
}

TEST_F(HandshakeBufferTest, ForgetsABufferThatWasReallocated) {
  GrowMessages(size_t{2} * SSL3_RT_MAX_PLAIN_LENGTH);
  buffer_.ReleaseZeroPages();
  EXPECT_TRUE(IsResident(2 * kPageSize));
}

}  // namespace
}  // namespace cutover
