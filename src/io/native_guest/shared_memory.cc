#include "native_guest/shared_memory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <cstring>

#include "abi.h"
#include "system/core_yielder.h"
#include "system/system_error.h"

namespace cutover {
namespace {

constexpr uint64_t kReleaseStepBytes = uint64_t{2} << 20;

// A running guest must see a ring index change in one step, and after the slots before it.
void CopySharedBytes(uint8_t* destination, const uint8_t* source, size_t size) {
  if (size == sizeof(uint32_t)) {
    std::memcpy(destination, source, sizeof(uint32_t));
  } else if (size % sizeof(uint64_t) == 0 && size <= ABI_MAX_ORDERED_BYTES) {
    for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
      std::memcpy(destination + offset, source + offset, sizeof(uint64_t));
      std::atomic_signal_fence(std::memory_order_seq_cst);
    }
  } else {
    std::copy_n(source, size, destination);
  }
}

}  // namespace

void WakeFutex(uint32_t& word) { syscall(SYS_futex, &word, FUTEX_WAKE, 1); }

absl::StatusOr<std::shared_ptr<SharedMemory>> SharedMemory::Create(
    uint64_t size_bytes, std::shared_ptr<LoopThread> reclaim_thread) {
  FileDescriptor file(memfd_create("cutover-guest", MFD_CLOEXEC));
  void* data = MAP_FAILED;
  if (file.IsValid() && ftruncate(file.Get(), static_cast<off_t>(size_bytes)) == 0) {
    data = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.Get(), 0);
  }
  if (data == MAP_FAILED) {
    return absl::ResourceExhaustedError(
        MakeSystemError(fmt::format("map {} bytes of shared memory", size_bytes)).message());
  }
  madvise(data, size_bytes, MADV_DONTDUMP);
  return std::make_shared<SharedMemory>(std::move(file),
                                        MutableByteSpan(static_cast<uint8_t*>(data), size_bytes),
                                        std::move(reclaim_thread));
}

SharedMemory::SharedMemory(FileDescriptor file, MutableByteSpan bytes,
                           std::shared_ptr<LoopThread> reclaim_thread)
    : file_(std::move(file)), bytes_(bytes), reclaim_thread_(std::move(reclaim_thread)) {}

// Closing the file would free nothing while another guest's runner still maps a granted page.
SharedMemory::~SharedMemory() {
  reclaim_thread_->Post(
      [file = std::make_shared<FileDescriptor>(std::move(file_)), bytes = bytes_] {
        CoreYielder yielder;
        for (uint64_t offset = 0; offset < bytes.size(); offset += kReleaseStepBytes) {
          fallocate(file->Get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                    static_cast<off_t>(offset), kReleaseStepBytes);
          yielder.YieldCore();
        }
        munmap(bytes.data(), bytes.size());
      });
}

void SharedMemory::Read(uint64_t address, MutableByteSpan output) const {
  // A peer's read of a ring's producer index must not overtake its write of the event index.
  __sync_synchronize();
  CopySharedBytes(output.data(), bytes_.data() + address, output.size());
}

void SharedMemory::Write(uint64_t address, ByteSpan bytes) {
  CopySharedBytes(bytes_.data() + address, bytes.data(), bytes.size());
}

void SharedMemory::Fill(uint64_t address, uint32_t length, uint64_t seed) {
  GeneratePattern(seed, bytes_.subspan(address, length));
}

}  // namespace cutover
