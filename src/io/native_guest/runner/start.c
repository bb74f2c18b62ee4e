#include <linux/userfaultfd.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include "runner.h"

// The daemon receives an error number and the operation's name. Success is the end of the stream.
long require_success(long result, const char* operation) {
  if (result >= 0) return result;
  char message[128];
  size_t size = 0;
  message[size++] = (char)-result;
  while (*operation != 0) message[size++] = *operation++;
  call_kernel(SYS_write, ABI_SOCKET_FD, (long)message, size, 0);
  for (;;) call_kernel(SYS_exit_group, 1, 0, 0, 0);
}

static void map_file(uint64_t address, uint64_t size, int protection, int descriptor,
                     uint64_t offset) {
  require_success(
      call_kernel6(SYS_mmap, address, size, protection, MAP_SHARED | MAP_FIXED, descriptor, offset),
      "map guest memory");
}

// A write to a protected page raises SIGBUS in this process, so a fault wakes no other thread
// (journal/native-guests.md).
static int register_memory(void) {
  const int descriptor = require_success(call_kernel(SYS_userfaultfd, UFFD_USER_MODE_ONLY, 0, 0, 0),
                                         "create a userfaultfd");
  struct uffdio_api api = {.api = UFFD_API,
                           .features = UFFD_FEATURE_SIGBUS | UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
  require_success(call_kernel(SYS_ioctl, descriptor, UFFDIO_API, (long)&api, 0),
                  "write-protect shared memory, which needs Linux 5.19");
  struct uffdio_register registration = {.range = {ABI_MEMORY_ADDRESS, CONTROL->memory_bytes},
                                         .mode = UFFDIO_REGISTER_MODE_WP};
  require_success(call_kernel(SYS_ioctl, descriptor, UFFDIO_REGISTER, (long)&registration, 0),
                  "register guest memory with a userfaultfd");
  return descriptor;
}

static void send_descriptor(int descriptor) {
  union {
    struct cmsghdr header;
    char bytes[CMSG_SPACE(sizeof(int))];
  } buffer = {.header = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
  copy_bytes(CMSG_DATA(&buffer.header), &descriptor, sizeof(descriptor));
  char error_number = 0;
  struct iovec part = {&error_number, 1};
  const struct msghdr message = {
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = &buffer, .msg_controllen = sizeof(buffer)};
  require_success(call_kernel(SYS_sendmsg, ABI_SOCKET_FD, (long)&message, 0, 0),
                  "send a descriptor");
}

__attribute__((force_align_arg_pointer)) _Noreturn void _start(void) {
  require_success(call_kernel(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL, 0, 0), "set PDEATHSIG");
  call_kernel(SYS_prctl, PR_SET_NAME, (long)"cutover-runner", 0, 0);
  // The default would delay each of the guest's timers by up to 50 us.
  call_kernel(SYS_prctl, PR_SET_TIMERSLACK, 1000, 0, 0);
  require_success(call_kernel(SYS_prctl, PR_SET_DUMPABLE, 0, 0, 0), "disable core dumps");
  require_success(call_kernel(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1, 0, 0), "set NO_NEW_PRIVS");
  require_success(call_kernel(SYS_close_range, ABI_SOCKET_FD + 1, ~0U, 0, 0), "close descriptors");

  map_file(ABI_CONTROL_ADDRESS, sizeof(*CONTROL), PROT_READ | PROT_WRITE, ABI_CONTROL_FD, 0);
  // The daemon may have died before PDEATHSIG was set.
  if (call_kernel(SYS_getppid, 0, 0, 0, 0) != CONTROL->daemon_pid) report_crash(SIGKILL, 0, 0);
  map_file(ABI_MEMORY_ADDRESS, CONTROL->memory_bytes, PROT_READ | PROT_WRITE, ABI_MEMORY_FD,
           CONTROL->memory_file_offset);
  map_file(CONTROL->text_address, CONTROL->text_bytes, PROT_READ | PROT_EXEC, ABI_MEMORY_FD,
           CONTROL->memory_file_offset + CONTROL->text_address - ABI_MEMORY_ADDRESS);
  call_kernel(SYS_close_range, ABI_MEMORY_FD, ABI_CONTROL_FD, 0, 0);

  const int fault_descriptor = register_memory();
  install_signal_handlers(fault_descriptor);
  enable_cpuid_trap();
  send_descriptor(fault_descriptor);
  send_descriptor(install_window_filter());
  install_confinement_filter(fault_descriptor);
  call_kernel(SYS_close, ABI_SOCKET_FD, 0, 0, 0);

  // The daemon pauses this loop, and resumes the guest's registers instead.
  for (uint32_t word = 0;;) wait_on_futex(&word, 0, INT64_MAX);
}
