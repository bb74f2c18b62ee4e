// The guest's file descriptors: an empty standard input, the console, and their duplicates.

#include <errno.h>
#include <fcntl.h>

#include "emulation.h"
#include "machine.h"

#define DESCRIPTOR_COUNT 64

static struct descriptor {
  bool is_open;
  // O_RDONLY for the input, and O_WRONLY for the console.
  uint8_t access_mode;
  // FD_CLOEXEC or 0.
  uint8_t flags;
} descriptors[DESCRIPTOR_COUNT] = {{true, O_RDONLY, 0}, {true, O_WRONLY, 0}, {true, O_WRONLY, 0}};

static bool is_open(unsigned descriptor) {
  return descriptor < DESCRIPTOR_COUNT && descriptors[descriptor].is_open;
}

static bool has_access_mode(unsigned descriptor, int access_mode) {
  return is_open(descriptor) && descriptors[descriptor].access_mode == access_mode;
}

// The runner's filter passes a write to the first, and a close of the second, to the kernel.
static bool is_reserved(unsigned descriptor) {
  return descriptor == ABI_DOORBELL_FD || descriptor == ABI_SOCKET_FD;
}

long cutover_reject_descriptor(unsigned descriptor, int error_number) {
  return is_open(descriptor) ? -error_number : -EBADF;
}

long cutover_emulate_read(unsigned descriptor) {
  return has_access_mode(descriptor, O_RDONLY) ? 0 : -EBADF;
}

long cutover_emulate_write(unsigned descriptor, const uint8_t* bytes, size_t size) {
  if (!has_access_mode(descriptor, O_WRONLY)) return -EBADF;
  struct abi_console* console = (struct abi_console*)ABI_CONSOLE_ADDRESS;
  for (size_t remaining = size; remaining > 0;) {
    const size_t offset = console->written % ABI_CONSOLE_BYTES;
    const size_t available = ABI_CONSOLE_BYTES - offset;
    const size_t count = remaining < available ? remaining : available;
    STORE(console->reserved, console->written + count);
    copy_bytes(console->bytes + offset, bytes + size - remaining, count);
    STORE(console->written, console->reserved);
    remaining -= count;
  }
  return size;
}

long cutover_emulate_writev(unsigned descriptor, const struct iovec* parts, long part_count) {
  if (!has_access_mode(descriptor, O_WRONLY)) return -EBADF;
  if (part_count < 0) return -EINVAL;
  long total = 0;
  for (long index = 0; index < part_count; ++index) {
    total += cutover_emulate_write(descriptor, parts[index].iov_base, parts[index].iov_len);
  }
  return total;
}

long cutover_emulate_close(unsigned descriptor) {
  if (!is_open(descriptor)) return -EBADF;
  descriptors[descriptor].is_open = false;
  return 0;
}

long cutover_emulate_dup2(unsigned descriptor, unsigned new_descriptor) {
  if (!is_open(descriptor)) return -EBADF;
  if (descriptor == new_descriptor) return new_descriptor;
  if (new_descriptor >= DESCRIPTOR_COUNT || is_reserved(new_descriptor)) return -EBADF;
  descriptors[new_descriptor] = (struct descriptor){true, descriptors[descriptor].access_mode, 0};
  return new_descriptor;
}

static long duplicate_descriptor(unsigned descriptor, unsigned first_candidate, uint8_t flags) {
  for (unsigned candidate = first_candidate; candidate < DESCRIPTOR_COUNT; ++candidate) {
    if (is_open(candidate) || is_reserved(candidate)) continue;
    descriptors[candidate] = (struct descriptor){true, descriptors[descriptor].access_mode, flags};
    return candidate;
  }
  return -EMFILE;
}

long cutover_emulate_fcntl(unsigned descriptor, int command, unsigned argument) {
  if (!is_open(descriptor)) return -EBADF;
  switch (command) {
    case F_DUPFD:
      return duplicate_descriptor(descriptor, argument, 0);
    case F_DUPFD_CLOEXEC:
      return duplicate_descriptor(descriptor, argument, FD_CLOEXEC);
    case F_GETFD:
      return descriptors[descriptor].flags;
    case F_SETFD:
      descriptors[descriptor].flags = argument & FD_CLOEXEC;
      return 0;
    // Every write appends.
    case F_GETFL:
      return descriptors[descriptor].access_mode | O_APPEND;
    default:
      return -EINVAL;
  }
}
