#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "base/units.h"
#include "tls/test_directory.h"

namespace cutover {

// A stand-in for /proc and /sys. At first the process is empty, and the machine has 1 GiB free.
class TestSystemFiles {
 public:
  TestSystemFiles() {
    WriteProcessMemory(0, 0);
    WriteAvailableMemory(1024);
  }

  const std::filesystem::path& GetRoot() const { return root_; }

  void WriteFile(const std::string& name, const std::string& text) const {
    const std::filesystem::path path = root_ / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text;
  }

  void WriteAvailableMemory(uint64_t size_mib) const {
    WriteFile("proc/meminfo",
              fmt::format("MemTotal: 9999999 kB\nMemAvailable:  {} kB\n", size_mib * kKiB));
  }

  void WriteProcessMemory(uint64_t mapped_mib, uint64_t resident_mib) const {
    WriteFile("proc/self/statm",
              fmt::format("{0} {1} 0 0 0 {0} 0", mapped_mib * kMiB / getpagesize(),
                          resident_mib * kMiB / getpagesize()));
  }

 private:
  CredentialDirectory directory_;
  std::filesystem::path root_ = directory_.GetFiles().ca_file.parent_path();
};

}  // namespace cutover
