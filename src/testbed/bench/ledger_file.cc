#include "bench/ledger_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "system/system_error.h"
#include "workload/ledger.h"

namespace cutover {

absl::StatusOr<std::unique_ptr<LedgerFile>> LedgerFile::Create(const std::filesystem::path& path) {
  FileDescriptor file(
      path.empty() ? memfd_create("ledger", MFD_CLOEXEC)
                   : open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  void* address = MAP_FAILED;
  if (file.IsValid() && ftruncate(file.Get(), kLedgerRegionBytes) == 0) {
    address = mmap(nullptr, kLedgerRegionBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.Get(), 0);
  }
  if (address == MAP_FAILED) {
    return MakeSystemError("create the ledger " + path.string());
  }
  return std::make_unique<LedgerFile>(
      std::move(file), MutableByteSpan(static_cast<uint8_t*>(address), kLedgerRegionBytes));
}

LedgerFile::~LedgerFile() { munmap(region_.data(), region_.size()); }

std::string ExportLedgerFile(const FileDescriptor& file) {
  struct stat status{};
  if (fstat(file.Get(), &status) != 0 || status.st_size != kLedgerRegionBytes) return "";
  void* address = mmap(nullptr, kLedgerRegionBytes, PROT_READ, MAP_SHARED, file.Get(), 0);
  if (address == MAP_FAILED) return "";
  std::string exported =
      Ledger::ExportRegion({static_cast<const uint8_t*>(address), kLedgerRegionBytes});
  munmap(address, kLedgerRegionBytes);
  return exported;
}

}  // namespace cutover
