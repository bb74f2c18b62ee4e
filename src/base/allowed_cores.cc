#include "base/allowed_cores.h"

#include <sched.h>

#include <array>

#include "base/check.h"

namespace cutover {

uint32_t CountAllowedCores() {
  // Linux rejects a mask shorter than its own, which holds up to 8,192 cores.
  std::array<cpu_set_t, 8192 / CPU_SETSIZE> mask{};
  CUTOVER_CHECK(sched_getaffinity(0, sizeof(mask), mask.data()) == 0);
  return CPU_COUNT_S(sizeof(mask), mask.data());
}

}  // namespace cutover
