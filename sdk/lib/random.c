// Random bytes come from the host's kernel. The guest holds no generator, whose state a copy of its
// memory would repeat.

#include <errno.h>
#include <sys/random.h>

#include "emulation.h"
#include "machine.h"

long cutover_emulate_getrandom(uint8_t* output, size_t size, unsigned flags) {
  if ((flags & ~(GRND_NONBLOCK | GRND_RANDOM | GRND_INSECURE)) != 0) return -EINVAL;
  if (output == NULL && size > 0) return -EFAULT;
  for (size_t offset = 0; offset < size;) {
    const size_t count = size - offset < ABI_RANDOM_BYTES ? size - offset : ABI_RANDOM_BYTES;
    const uint64_t generation = LOAD(CONTROL->clock_generation);
    const long result = call_kernel(SYS_getrandom, (long)CONTROL->random_buffer, count, flags, 0);
    if (result < 0) return result;
    copy_bytes(output + offset, CONTROL->random_buffer, result);
    // The buffer does not migrate, so a copy that a move has interrupted is repeated.
    if (generation == LOAD(CONTROL->clock_generation)) offset += result;
  }
  return size;
}
