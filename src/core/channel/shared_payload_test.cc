#include "channel/shared_payload.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace cutover {
namespace {

TEST(SharedPayloadTest, FirstPayloadTakesOverTheStagingBufferAndASecondCopiesIt) {
  const MutableByteSpan buffer = SharedPayload::GetStagingBuffer();
  std::ranges::fill(buffer, 'a');
  // Other payloads leave the buffer alone.
  EXPECT_EQ(*SharedPayload(AsBytes("b")).GetData(), 'b');
  const SharedPayload first(buffer);
  const SharedPayload second(buffer);
  EXPECT_EQ(first.GetData(), buffer.data());
  EXPECT_NE(second.GetData(), buffer.data());

  std::ranges::fill(SharedPayload::GetStagingBuffer(), 'c');
  for (const SharedPayload* payload : {&first, &second}) {
    EXPECT_EQ(std::count(payload->GetData(), payload->GetData() + buffer.size(), 'a'),
              buffer.size());
  }
}

}  // namespace
}  // namespace cutover
