#include "native_guest/guest_limits.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "memory/memory_limits.h"
#include "system/file_descriptor.h"

namespace cutover {
namespace {

// A guest keeps six descriptors, and leaves as many to peers and to the API, through which an
// operator can remove it. A host with its I/O threads holds about 90 itself.
constexpr uint64_t kDescriptorsPerGuest = 12;
constexpr uint64_t kHostDescriptorCount = 128;

bool CanProtectSharedMemory() {
  const FileDescriptor file(
      static_cast<int>(syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY | O_CLOEXEC)));
  // A shortage says nothing about support.
  if (!file.IsValid()) return errno == EMFILE || errno == ENFILE || errno == ENOMEM;
  uffdio_api api = {.api = UFFD_API, .features = UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
  return ioctl(file.Get(), UFFDIO_API, &api) == 0;
}

}  // namespace

uint64_t GetMaxNativeGuestCount() {
  return SubtractSaturating(getdtablesize(), kHostDescriptorCount) / kDescriptorsPerGuest;
}

uint64_t GetMaxNativeGuestBytes() {
  static const bool kIsSupported = CanProtectSharedMemory();
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  return kIsSupported ? limit.rlim_cur : 0;
}

}  // namespace cutover
