#include "native_guest/prefault.h"

#include "abi.h"
#include "memory/mapped_memory.h"
#include "system/contention_monitor.h"

namespace cutover {

void PrefaultRunner(const std::weak_ptr<RunnerProcess>& weak_process, const SharedMemory& memory,
                    uint64_t first_address) {
  ContentionMonitor contention;
  for (uint64_t address = first_address; address < memory.GetSizeBytes();) {
    const std::shared_ptr<RunnerProcess> process = weak_process.lock();
    if (process == nullptr) return;
    const int64_t result = process->MapResidentPages(
        ABI_MEMORY_ADDRESS + address, std::min(memory.GetSizeBytes() - address, kHugePageSize));
    if (result > 0) {
      address += result;
      contention.YieldUnlessContended();
    } else if (result == -EEXIST) {
      address += kPageSize;
    } else if (result == -EFAULT) {
      address = memory.FindData(address + kPageSize);
    } else {
      return;
    }
  }
}

}  // namespace cutover
