#include "bench/process_usage.h"

#include <fmt/format.h>

#include <array>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>
#include <thread>

#include "base/clock.h"
#include "base/units.h"

namespace cutover {
namespace {

// One read of this size covers about one mapping, and holds the process's mmap lock for no longer.
constexpr size_t kSmapsBufferBytes = 1024;
constexpr Duration kWorkTime = 50us;
constexpr Duration kSleepTime = 100us;
// On a saturated machine each sleep lasts milliseconds, which would make the samples too rare.
constexpr Duration kMaxPacedTime = 40ms;

}  // namespace

std::optional<double> ReadCpuSeconds(int pid) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    return std::nullopt;
  }
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

std::optional<uint64_t> ReadOverheadBytes(int pid) {
  std::array<char, kSmapsBufferBytes> buffer;
  std::ifstream smaps;
  smaps.rdbuf()->pubsetbuf(buffer.data(), buffer.size());
  smaps.open(fmt::format("/proc/{}/smaps", pid));
  if (!smaps) return std::nullopt;
  return ParseOverheadBytes(smaps);
}

// The whole file takes about 5 ms, for which a host loop that woke on this core would wait. A yield
// does not give the core to another scheduler group, but a sleep does.
uint64_t ParseOverheadBytes(std::istream& smaps) {
  const SteadyClock clock;
  const TimePoint start = clock.Now();
  TimePoint work_start = start;
  uint64_t overhead_bytes = 0;
  uint64_t resident_bytes = 0;
  for (std::string line; std::getline(smaps, line);) {
    if (line.starts_with("Rss:")) {
      resident_bytes = std::strtoull(line.c_str() + 4, nullptr, 10) * kKiB;
    } else if (line.starts_with("VmFlags:")) {
      // Only the guest memory allocator sets both MADV_DONTDUMP and MADV_HUGEPAGE.
      const bool is_guest =
          line.find(" dd") != std::string::npos && line.find(" hg") != std::string::npos;
      if (!is_guest) overhead_bytes += resident_bytes;
      if (const TimePoint now = clock.Now();
          now - work_start >= kWorkTime && now - start < kMaxPacedTime) {
        std::this_thread::sleep_for(kSleepTime);
        work_start = clock.Now();
      }
    }
  }
  return overhead_bytes;
}

std::optional<uint64_t> FindSocketInode(uint16_t local_port, uint16_t remote_port) {
  constexpr int kInodeColumn = 9;
  const std::string addresses =
      fmt::format(" 0100007F:{:04X} 0100007F:{:04X} ", local_port, remote_port);
  std::ifstream table("/proc/net/tcp");
  for (std::string line; std::getline(table, line);) {
    if (line.find(addresses) == std::string::npos) continue;
    std::istringstream columns(line);
    std::string skipped;
    for (int column = 0; column < kInodeColumn; ++column) columns >> skipped;
    if (uint64_t inode = 0; columns >> inode) return inode;
  }
  return std::nullopt;
}

bool DoesProcessOwnSocket(int pid, uint64_t inode) {
  const std::string target = fmt::format("socket:[{}]", inode);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end;
       !error && entry != end; entry.increment(error)) {
    std::error_code ignored;
    if (std::filesystem::read_symlink(entry->path(), ignored) == target) return true;
  }
  return false;
}

}  // namespace cutover
