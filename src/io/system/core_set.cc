#include "system/core_set.h"

#include <filesystem>
#include <string>

namespace cutover {

CoreSet::CoreSet(std::span<const uint32_t> cores) {
  for (const uint32_t core : cores) CPU_SET(core, &mask_);
}

CoreSet CoreSet::GetCurrent() {
  CoreSet cores;
  sched_getaffinity(0, sizeof(cores.mask_), &cores.mask_);
  return cores;
}

std::vector<uint32_t> CoreSet::ListCores() const {
  std::vector<uint32_t> cores;
  for (uint32_t core = 0; core <= kMaxCoreIndex; ++core) {
    if (CPU_ISSET(core, &mask_)) cores.push_back(core);
  }
  return cores;
}

CoreSet CoreSet::operator|(const CoreSet& other) const {
  CoreSet result;
  CPU_OR(&result.mask_, &mask_, &other.mask_);
  return result;
}

CoreSet CoreSet::operator-(const CoreSet& other) const {
  CoreSet result = *this | other;
  CPU_XOR(&result.mask_, &result.mask_, &other.mask_);
  return result;
}

bool CoreSet::ApplyToThread(pthread_t thread) const {
  return pthread_setaffinity_np(thread, sizeof(mask_), &mask_) == 0;
}

void CoreSet::ApplyToProcess() const {
  std::error_code error;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task", error)) {
    sched_setaffinity(std::stoi(task.path().filename()), sizeof(mask_), &mask_);
  }
}

}  // namespace cutover
