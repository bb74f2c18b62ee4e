#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <memory>
#include <string>

#include "base/ids.h"
#include "system/file_descriptor.h"

namespace cutover {

// A sparse, mapped file for one Ledger.
class LedgerFile {
 public:
  // With an empty `path` the file is in memory, where no store waits for a file system, and lasts
  // while any process has it open.
  static absl::StatusOr<std::unique_ptr<LedgerFile>> Create(const std::filesystem::path& path);

  LedgerFile(FileDescriptor file, MutableByteSpan region)
      : file_(std::move(file)), region_(region) {}
  ~LedgerFile();

  int GetDescriptor() const { return file_.Get(); }
  MutableByteSpan GetRegion() const { return region_; }

 private:
  FileDescriptor file_;
  MutableByteSpan region_;
};

// The result is empty, which RunRecord::AddLedger rejects, if `file` is not a ledger file.
std::string ExportLedgerFile(const FileDescriptor& file);

}  // namespace cutover
