// The cost of a first store to a page under each way of tracking dirty pages
// (journal/native-guests.md).

#include <benchmark/benchmark.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <thread>

namespace {

constexpr uint64_t kPageBytes = 4096;
constexpr uint64_t kPageCount = 16384;
constexpr uint64_t kSizeBytes = kPageCount * kPageBytes;
constexpr uint64_t kPageStride = 7919;
// UFFD_FEATURE_WP_ASYNC of Linux 6.7.
constexpr uint64_t kAsyncFeature = 1 << 15;

int fault_descriptor = -1;

void SetProtection(uint64_t address, uint64_t size_bytes, uint64_t mode) {
  uffdio_writeprotect request{.range = {address / kPageBytes * kPageBytes, size_bytes},
                              .mode = mode};
  ioctl(fault_descriptor, UFFDIO_WRITEPROTECT, &request);
}

void HandleSignal(int /*number*/, siginfo_t* information, void* /*context*/) {
  SetProtection(reinterpret_cast<uint64_t>(information->si_addr), kPageBytes,
                UFFDIO_WRITEPROTECT_MODE_DONTWAKE);
}

void HandleFaults() {
  uffd_msg message{};
  for (uint64_t count = 0;
       count < kPageCount && read(fault_descriptor, &message, sizeof(message)) > 0; ++count) {
    SetProtection(message.arg.pagefault.address, kPageBytes, 0);
  }
}

// With no feature, another thread handles each fault.
void MeasureFirstStores(benchmark::State& state, uint64_t feature) {
  const int file = memfd_create("guest", 0);
  if (ftruncate(file, kSizeBytes) != 0) return state.SkipWithError("cannot create a memfd");
  auto* bytes =
      static_cast<uint8_t*>(mmap(nullptr, kSizeBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  const auto address = reinterpret_cast<uint64_t>(bytes);
  for (uint64_t offset = 0; offset < kSizeBytes; offset += kPageBytes) bytes[offset] = 1;
  fault_descriptor = static_cast<int>(syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY));
  uffdio_api api{.api = UFFD_API, .features = feature | UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
  uffdio_register registration{.range = {address, kSizeBytes}, .mode = UFFDIO_REGISTER_MODE_WP};
  if (ioctl(fault_descriptor, UFFDIO_API, &api) != 0 ||
      ioctl(fault_descriptor, UFFDIO_REGISTER, &registration) != 0) {
    state.SkipWithError("the kernel lacks this kind of write protection");
  }
  struct sigaction action{};
  action.sa_sigaction = HandleSignal;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGBUS, &action, nullptr);
  while (state.KeepRunningBatch(kPageCount)) {
    SetProtection(address, kSizeBytes, UFFDIO_WRITEPROTECT_MODE_WP);
    std::jthread handler;
    if (feature == 0) handler = std::jthread(HandleFaults);
    for (uint64_t index = 0; index < kPageCount; ++index) {
      benchmark::DoNotOptimize(++bytes[index * kPageStride % kPageCount * kPageBytes]);
    }
  }
  munmap(bytes, kSizeBytes);
  close(fault_descriptor);
  close(file);
}

BENCHMARK_CAPTURE(MeasureFirstStores, signal, UFFD_FEATURE_SIGBUS)->UseRealTime();
BENCHMARK_CAPTURE(MeasureFirstStores, handler_thread, 0)->UseRealTime();
BENCHMARK_CAPTURE(MeasureFirstStores, asynchronous, kAsyncFeature)->UseRealTime();

}  // namespace

BENCHMARK_MAIN();
