#include "native_guest/image_loader.h"

#include <gmock/gmock.h>

#include "native_guest/test_image.h"

namespace cutover {
namespace {

using ::testing::HasSubstr;

std::string GetLoadError(const std::function<void(TestImage&)>& corrupt) {
  TestImage image;
  corrupt(image);
  return std::string(LoadImage(image.GetBytes(), {}, *CreateTestMemory()).status().message());
}

TEST(ImageLoaderTest, PutsTheArgumentsOnAnAlignedStack) {
  const auto memory = CreateTestMemory();
  const std::vector<std::string> arguments = {"name", "first"};
  const auto image = LoadImage(TestImage().GetBytes(), arguments, *memory);
  ASSERT_EQ(image.status(), absl::OkStatus());
  EXPECT_EQ(image->stack_pointer() % 16, 0);
  const auto* stack = reinterpret_cast<uint64_t*>(memory->GetData() +
                                                  (image->stack_pointer() - ABI_MEMORY_ADDRESS));
  EXPECT_EQ(stack[0], 2);
  EXPECT_STREQ(reinterpret_cast<char*>(memory->GetData() + (stack[2] - ABI_MEMORY_ADDRESS)),
               "first");
  EXPECT_EQ(stack[3], 0);
}

TEST(ImageLoaderTest, NamesWhatIsWrong) {
  EXPECT_THAT(GetLoadError([](TestImage& image) { image.header.e_machine = EM_AARCH64; }),
              HasSubstr("not for x86-64"));
  EXPECT_THAT(GetLoadError([](TestImage& image) { image.header.e_type = ET_DYN; }),
              HasSubstr("-static-pie"));
  EXPECT_THAT(GetLoadError([](TestImage& image) { image.header.e_entry = 0; }),
              HasSubstr("entry point"));
  EXPECT_THAT(GetLoadError([](TestImage& image) { image.text.p_flags |= PF_W; }),
              HasSubstr("not writable"));
  EXPECT_THAT(GetLoadError([](TestImage& image) { image.text.p_vaddr = 0x1000; }),
              HasSubstr("at 0x1000"));
  EXPECT_THAT(GetLoadError([](TestImage& image) { image.text.p_memsz = UINT64_MAX; }),
              HasSubstr("has a segment"));
  EXPECT_THAT(GetLoadError([](TestImage& image) { image.note.version = 99; }),
              HasSubstr("version 99"));
}

}  // namespace
}  // namespace cutover
