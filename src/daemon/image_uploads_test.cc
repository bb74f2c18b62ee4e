#include "daemon/image_uploads.h"

#include <gtest/gtest.h>

#include "native_guest/image_limits.h"

namespace cutover {
namespace {

class ImageUploadsTest : public testing::Test, public MemoryAccount {
 protected:
  absl::Status Charge(uint64_t size_bytes, MemoryUse /*use*/) override {
    return size_bytes <= available_bytes_ ? absl::OkStatus() : absl::ResourceExhaustedError("full");
  }

  absl::StatusCode Append(uint64_t offset, const std::string& data, uint64_t size_bytes = 6,
                          uint64_t vm_id = 1) {
    v1::UploadImageRequest request;
    request.set_vm_id(vm_id);
    request.set_size_bytes(size_bytes);
    request.set_offset(offset);
    request.set_data(data);
    return uploads_.Append(request).code();
  }

  uint64_t available_bytes_ = UINT64_MAX;
  ManualClock clock_;
  TimerQueue timers_{clock_};
  ImageUploads uploads_{timers_, *this};
};

using enum absl::StatusCode;

TEST_F(ImageUploadsTest, JoinsRepeatedRequestsAndGivesTheImageOnce) {
  EXPECT_EQ(Append(0, "ab"), kOk);
  EXPECT_EQ(Append(2, "cd"), kOk);
  EXPECT_EQ(Append(0, "ab"), kOk);
  EXPECT_EQ(Append(4, "ef"), kOk);
  EXPECT_EQ(uploads_.Take(1).value(), "abcdef");
  EXPECT_EQ(uploads_.Take(1).status().code(), kNotFound);
}

TEST_F(ImageUploadsTest, RefusesGapsExcessAndIncompleteImages) {
  EXPECT_EQ(Append(0, "", kMaxImageBytes + 1), kInvalidArgument);
  EXPECT_EQ(Append(0, "abcdefg"), kInvalidArgument);
  EXPECT_EQ(Append(0, "ab"), kOk);
  EXPECT_EQ(Append(UINT64_MAX, "cd"), kInvalidArgument);
  EXPECT_EQ(Append(2, "cd"), kNotFound);
  EXPECT_EQ(Append(0, "ab"), kOk);
  EXPECT_EQ(uploads_.Take(1).status().code(), kInvalidArgument);
}

TEST_F(ImageUploadsTest, StaysWithinTheMemoryAccount) {
  available_bytes_ = 5;
  EXPECT_EQ(Append(0, "ab"), kResourceExhausted);
  available_bytes_ = 6;
  EXPECT_EQ(Append(0, "ab"), kOk);
  available_bytes_ = 1;
  EXPECT_EQ(Append(2, "cd"), kResourceExhausted);
}

TEST_F(ImageUploadsTest, DiscardsIdleUploads) {
  for (uint64_t vm_id = 1; vm_id <= ImageUploads::kMaxUploadCount; ++vm_id) {
    ASSERT_EQ(Append(0, "ab", 6, vm_id), kOk);
  }
  EXPECT_EQ(Append(0, "ab", 6, 0), kResourceExhausted);
  clock_.Advance(ImageUploads::kIdleTimeout);
  timers_.FireDueTimers();
  EXPECT_EQ(Append(2, "cd"), kNotFound);
  EXPECT_EQ(Append(0, "ab", 6, 0), kOk);
}

}  // namespace
}  // namespace cutover
