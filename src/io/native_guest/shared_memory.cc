#include "native_guest/shared_memory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstring>

#include "abi.h"
#include "memory/mapped_memory.h"
#include "system/contention_monitor.h"
#include "system/system_error.h"

namespace cutover {
namespace {

// A running guest must see a ring index change in one step, and after the slots before it.
// `address` is the guest's address of the bytes.
void CopySharedBytes(uint8_t* destination, const uint8_t* source, uint64_t address, size_t size) {
  if (size > ABI_MAX_ORDERED_BYTES) {
    std::copy_n(source, size, destination);
    return;
  }
  for (size_t offset = 0; offset < size;) {
    const auto copy_unit = [&]<typename Unit>(Unit) {
      if ((address + offset) % sizeof(Unit) != 0 || size - offset < sizeof(Unit)) return false;
      std::memcpy(destination + offset, source + offset, sizeof(Unit));
      offset += sizeof(Unit);
      return true;
    };
    if (!copy_unit(uint64_t{}) && !copy_unit(uint32_t{})) copy_unit(uint8_t{});
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
}

// Huge pages need an address that is aligned as their offset is.
void* MapAligned(int file, uint64_t size_bytes) {
  void* const range =
      mmap(nullptr, size_bytes + kHugePageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (range == MAP_FAILED) return range;
  const size_t padding_bytes = -reinterpret_cast<uintptr_t>(range) % kHugePageSize;
  uint8_t* const start = static_cast<uint8_t*>(range) + padding_bytes;
  void* const data =
      mmap(start, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file, 0);
  munmap(range, padding_bytes);
  munmap(start + size_bytes, kHugePageSize - padding_bytes);
  if (data == MAP_FAILED) munmap(start, size_bytes);
  return data;
}

}  // namespace

void WakeFutex(uint32_t& word) { syscall(SYS_futex, &word, FUTEX_WAKE, 1); }

absl::StatusOr<std::shared_ptr<SharedMemory>> SharedMemory::Create(
    uint64_t size_bytes, std::shared_ptr<LoopThread> reclaim_thread) {
  size_bytes = (size_bytes + kPageSize - 1) / kPageSize * kPageSize;
  FileDescriptor file(memfd_create("cutover-guest", MFD_CLOEXEC));
  void* data = MAP_FAILED;
  if (file.IsValid() && ftruncate(file.Get(), static_cast<off_t>(size_bytes)) == 0) {
    data = MapAligned(file.Get(), size_bytes);
  }
  if (data == MAP_FAILED) {
    return absl::ResourceExhaustedError(
        MakeSystemError(fmt::format("map {} bytes of shared memory{}", size_bytes,
                                    errno == EFBIG ? " under RLIMIT_FSIZE" : ""))
            .message());
  }
  const MutableByteSpan bytes(static_cast<uint8_t*>(data), size_bytes);
  MarkAsGuestMemory(bytes);
  return std::make_shared<SharedMemory>(
      SharedPages{std::make_shared<FileDescriptor>(std::move(file)), 0, bytes}, size_bytes,
      /*is_populated=*/false, std::move(reclaim_thread));
}

SharedMemory::SharedMemory(SharedPages pages, uint64_t size_bytes, bool is_populated,
                           std::shared_ptr<LoopThread> reclaim_thread)
    : pages_(std::move(pages)),
      bytes_(pages_.bytes.first(size_bytes)),
      is_populated_(is_populated),
      reclaim_thread_(std::move(reclaim_thread)) {}

// Closing the file would free nothing while another guest's runner still maps a granted page.
SharedMemory::~SharedMemory() {
  reclaim_thread_->Post([pages = pages_] {
    ContentionMonitor contention;
    for (uint64_t offset = 0; offset < pages.bytes.size(); offset += kHugePageSize) {
      const uint64_t size_bytes = std::min(pages.bytes.size() - offset, kHugePageSize);
      // Otherwise each page would be unmapped by itself.
      madvise(pages.bytes.data() + offset, size_bytes, MADV_DONTNEED);
      fallocate(pages.file->Get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                static_cast<off_t>(pages.file_offset + offset), static_cast<off_t>(size_bytes));
      contention.YieldUnlessContended();
    }
    munmap(pages.bytes.data(), pages.bytes.size());
  });
}

PageIndex SharedMemory::SkipUntouchedPages(PageIndex start) const {
  if (is_populated_) return start;
  return std::min<uint64_t>(FindData(uint64_t{start} * kPageSize) / kPageSize, GetPageCount());
}

// SEEK_HOLE would scan the whole file, and mincore alone would take a swapped page for a hole.
void SharedMemory::RemoveHoles(std::vector<PageIndex>& pages) const {
  if (is_populated_ || pages.empty()) return;
  const PageIndex first_page = pages.front();
  std::vector<uint8_t> is_resident(pages.back() - first_page + 1);
  mincore(bytes_.data() + (uint64_t{first_page} * kPageSize), is_resident.size() * kPageSize,
          is_resident.data());
  uint64_t data_address = 0;
  std::erase_if(pages, [&](PageIndex page) {
    if ((is_resident[page - first_page] & 1) != 0) return false;
    const uint64_t address = uint64_t{page} * kPageSize;
    if (data_address <= address) data_address = FindData(address);
    return address < data_address;
  });
}

uint64_t SharedMemory::FindData(uint64_t address) const {
  const off_t offset =
      lseek(GetDescriptor(), static_cast<off_t>(GetFileOffset() + address), SEEK_DATA);
  if (offset >= 0) return offset - GetFileOffset();
  return errno == ENXIO ? bytes_.size() : address;
}

void SharedMemory::PopulateFrom(PageIndex first_page) {
  PopulateSharedPages(
      bytes_.subspan(uint64_t{first_page} * kPageSize / kHugePageSize * kHugePageSize));
}

uint64_t SharedMemory::MeasureHoleBytes() const {
  struct stat status{};
  if (is_populated_ || fstat(GetDescriptor(), &status) != 0) return 0;
  return bytes_.size() - std::min<uint64_t>(status.st_blocks * S_BLKSIZE, bytes_.size());
}

void SharedMemory::Read(uint64_t address, MutableByteSpan output) const {
  // A peer's read of a ring's producer index must not overtake its write of the event index.
  __sync_synchronize();
  CopySharedBytes(output.data(), bytes_.data() + address, address, output.size());
}

void SharedMemory::Write(uint64_t address, ByteSpan bytes) {
  CopySharedBytes(bytes_.data() + address, bytes.data(), address, bytes.size());
}

void SharedMemory::Fill(uint64_t address, uint32_t length, uint64_t seed) {
  GeneratePattern(seed, bytes_.subspan(address, length));
}

}  // namespace cutover
