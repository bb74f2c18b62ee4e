#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <map>
#include <string>

#include "base/memory_account.h"
#include "base/timer.h"
#include "cutover/v1/api.pb.h"

namespace cutover {

// The images that are too large for one request, from their first UploadImage to their CreateVm. It
// belongs to the thread of `timers`, which must not be the host loop: it copies megabytes.
class ImageUploads {
 public:
  static constexpr size_t kMaxUploadCount = 1024;
  // An upload with no request for this long is discarded.
  static constexpr Duration kIdleTimeout = 30s;

  ImageUploads(TimerQueue& timers, MemoryAccount& memory) : timers_(timers), memory_(memory) {}

  // A repeated request has no effect. Any other error ends the upload.
  absl::Status Append(const v1::UploadImageRequest& request);
  // Ends the upload. Fails unless it was complete.
  absl::StatusOr<std::string> Take(uint64_t vm_id);

 private:
  struct Upload {
    Upload(TimerQueue& timers, std::function<void()> on_idle)
        : idle_timer(timers, std::move(on_idle)) {}

    uint64_t size_bytes = 0;
    std::string bytes;
    Timer idle_timer;
  };

  absl::Status StartUpload(const v1::UploadImageRequest& request);
  absl::Status AppendData(const v1::UploadImageRequest& request, Upload& upload);

  TimerQueue& timers_;
  MemoryAccount& memory_;
  std::map<uint64_t, Upload> uploads_;
};

}  // namespace cutover
