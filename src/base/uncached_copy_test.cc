#include "base/uncached_copy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <numeric>

namespace cutover {
namespace {

TEST(UncachedCopyTest, CopiesExactlyTheBytesAtEveryAlignmentAndSize) {
  std::array<uint8_t, 70> input{};
  std::iota(input.begin(), input.end(), 1);
  for (size_t offset = 0; offset <= 16; ++offset) {
    for (size_t size = 0; size < input.size(); ++size) {
      alignas(64) std::array<uint8_t, 128> output{};
      std::array<uint8_t, 128> expected{};
      std::copy_n(input.data() + 1, size, expected.data() + offset);
      CopyUncached({input.data() + 1, size}, output.data() + offset);
      FenceUncachedStores();
      ASSERT_EQ(output, expected) << "offset " << offset << ", size " << size;
    }
  }
}

}  // namespace
}  // namespace cutover
