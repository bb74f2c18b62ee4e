#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <memory>

#include "system/file_descriptor.h"

namespace cutover {

// A private directory below TMPDIR that is removed however this process ends, by SIGKILL too: a
// child process waits for the end of a pipe and then removes it.
class SelfRemovingDirectory {
 public:
  // It forks, so call it while the process has one thread.
  static absl::StatusOr<std::unique_ptr<SelfRemovingDirectory>> Create();

  SelfRemovingDirectory(std::filesystem::path path, int remover_pid, FileDescriptor pipe)
      : path_(std::move(path)), remover_pid_(remover_pid), pipe_(std::move(pipe)) {}
  // Waits for the removal.
  ~SelfRemovingDirectory();

  const std::filesystem::path& GetPath() const { return path_; }

 private:
  std::filesystem::path path_;
  int remover_pid_;
  FileDescriptor pipe_;
};

}  // namespace cutover
