#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>

namespace cutover {

inline int64_t GetUnixMilliseconds() {
  const auto elapsed = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(elapsed).count();
}

// The time since the machine booted, including any time that it was suspended.
inline std::chrono::nanoseconds GetMachineUptime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace cutover
