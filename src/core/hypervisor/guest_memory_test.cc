#include "hypervisor/guest_memory.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

namespace cutover {
namespace {

TEST(GeneratePatternTest, EveryLengthIsAPrefixOfTheUncachedPage) {
  alignas(64) std::array<uint8_t, kPageSize> page{};
  GeneratePageUncached(/*seed=*/7, page.data());
  for (size_t length = 1; length <= kPageSize; ++length) {
    std::vector<uint8_t> bytes(length);
    GeneratePattern(/*seed=*/7, bytes);
    ASSERT_EQ(AsText(bytes), AsText(ByteSpan(page).first(length)));
  }
}

}  // namespace
}  // namespace cutover
