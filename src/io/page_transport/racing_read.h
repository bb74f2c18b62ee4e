#pragma once

#include <absl/base/config.h>

#ifdef ABSL_HAVE_THREAD_SANITIZER
extern "C" void AnnotateIgnoreReadsBegin(const char* file, int line);
extern "C" void AnnotateIgnoreReadsEnd(const char* file, int line);
#endif

namespace cutover {

// Runs `read`, whose reads of guest memory race with the guest on purpose (docs/transport.md).
template <typename Function>
auto ReadRacingMemory(Function read) {
#ifdef ABSL_HAVE_THREAD_SANITIZER
  AnnotateIgnoreReadsBegin(__FILE__, __LINE__);
  auto result = read();
  AnnotateIgnoreReadsEnd(__FILE__, __LINE__);
  return result;
#else
  return read();
#endif
}

}  // namespace cutover
