#include "daemon/image_uploads.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/units.h"
#include "native_guest/image_limits.h"

namespace cutover {
namespace {

absl::Status CreateNotFoundError(uint64_t vm_id) {
  return absl::NotFoundError(fmt::format(
      "this host has no upload for VM id {:016x}; one ends with CreateVm, an error or {} idle "
      "seconds",
      vm_id, ImageUploads::kIdleTimeout / 1s));
}

}  // namespace

absl::Status ImageUploads::Append(const v1::UploadImageRequest& request) {
  if (!uploads_.contains(request.vm_id())) CUTOVER_RETURN_IF_ERROR(StartUpload(request));
  const absl::Status status = AppendData(request, uploads_.at(request.vm_id()));
  if (!status.ok()) uploads_.erase(request.vm_id());
  return status;
}

absl::Status ImageUploads::StartUpload(const v1::UploadImageRequest& request) {
  const uint64_t vm_id = request.vm_id();
  if (request.size_bytes() > kMaxImageBytes) {
    return absl::InvalidArgumentError(fmt::format("the image has {} bytes; the limit is {}",
                                                  request.size_bytes(),
                                                  FormatSize(kMaxImageBytes)));
  }
  if (request.offset() != 0) return CreateNotFoundError(vm_id);
  if (uploads_.size() == kMaxUploadCount) {
    return absl::ResourceExhaustedError(
        fmt::format("this host has {} unfinished uploads, which is the limit", kMaxUploadCount));
  }
  CUTOVER_RETURN_IF_ERROR(memory_.Charge(request.size_bytes(), MemoryUse::kBuffer));
  Upload& upload =
      uploads_.try_emplace(vm_id, timers_, [this, vm_id] { uploads_.erase(vm_id); }).first->second;
  upload.size_bytes = request.size_bytes();
  upload.bytes.reserve(upload.size_bytes);
  return absl::OkStatus();
}

absl::Status ImageUploads::AppendData(const v1::UploadImageRequest& request, Upload& upload) {
  const std::string& data = request.data();
  if (request.size_bytes() != upload.size_bytes || request.offset() > upload.bytes.size() ||
      request.offset() + data.size() > upload.size_bytes) {
    return absl::InvalidArgumentError(fmt::format(
        "data has {} bytes at offset {} of size_bytes {}, and the upload has {} of {} bytes",
        data.size(), request.offset(), request.size_bytes(), upload.bytes.size(),
        upload.size_bytes));
  }
  // The account does not count reserved pages until they are written.
  CUTOVER_RETURN_IF_ERROR(memory_.Charge(data.size(), MemoryUse::kBuffer));
  upload.bytes.replace(request.offset(), data.size(), data);
  upload.idle_timer.StartAfter(kIdleTimeout);
  return absl::OkStatus();
}

absl::StatusOr<std::string> ImageUploads::Take(uint64_t vm_id) {
  const auto node = uploads_.extract(vm_id);
  if (node.empty()) return CreateNotFoundError(vm_id);
  Upload& upload = node.mapped();
  if (upload.bytes.size() == upload.size_bytes) return std::move(upload.bytes);
  return absl::InvalidArgumentError(fmt::format("the uploaded image has only {} of its {} bytes",
                                                upload.bytes.size(), upload.size_bytes));
}

}  // namespace cutover
