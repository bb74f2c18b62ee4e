#include "daemon/audit_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <tuple>

#include "system/file_descriptor.h"
#include "system/system_error.h"
#include "system/write_text.h"

namespace cutover {
namespace {

// 0 for anything but a regular file.
off_t GetFileSize(const FileDescriptor& file) {
  struct stat status = {};
  return fstat(file.Get(), &status) == 0 && S_ISREG(status.st_mode) ? status.st_size : 0;
}

// A power failure can leave a part of a line, as can a failed write to an append-only file.
bool HasUnterminatedLine(const std::string& path, off_t size_bytes) {
  if (size_bytes == 0) return false;
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  char last_byte = 0;
  return pread(file.Get(), &last_byte, 1, size_bytes - 1) == 1 && last_byte != '\n';
}

}  // namespace

absl::Status AppendAuditLines(const std::string& path, const std::string& lines) {
  if (path.empty()) {
    if (WriteText(STDERR_FILENO, lines) == lines.size()) return absl::OkStatus();
    return MakeSystemError("write the audit log to standard error");
  }
  const std::string operation = "write the audit log to " + path;
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0640));
  if (!file.IsValid()) return MakeSystemError(operation);
  const off_t size_bytes = GetFileSize(file);
  const bool needs_newline = !lines.empty() && HasUnterminatedLine(path, size_bytes);
  const std::string text = needs_newline ? '\n' + lines : lines;
  const size_t written_bytes = WriteText(file.Get(), text);
  // EINVAL means a pipe or a device.
  if (written_bytes == text.size() && (fdatasync(file.Get()) == 0 || errno == EINVAL))
    return absl::OkStatus();
  absl::Status error = MakeSystemError(operation);
  // Any other size means that another process has appended to the file or has truncated it.
  if (written_bytes > 0 && GetFileSize(file) == size_bytes + static_cast<off_t>(written_bytes))
    std::ignore = ftruncate(file.Get(), size_bytes);
  return error;
}

}  // namespace cutover
