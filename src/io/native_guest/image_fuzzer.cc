#include "base/check.h"
#include "native_guest/image_loader.h"
#include "native_guest/test_image.h"

// The input is XORed with a valid image, so that mutations start near one.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const auto kMemory = cutover::CreateTestMemory();
  cutover::TestImage valid_image;
  std::vector<uint8_t> file(data, data + size);
  if (size % 2 == 0) file.resize(std::max(size, sizeof(valid_image)));
  for (size_t index = 0; index < std::min(file.size(), sizeof(valid_image)); ++index) {
    file[index] ^= valid_image.GetBytes()[index];
  }
  const auto image = cutover::LoadImage(file, {}, *kMemory);
  CUTOVER_CHECK(!image.ok() || image->entry_point() - ABI_MEMORY_ADDRESS < kMemory->GetSizeBytes());
  return 0;
}
