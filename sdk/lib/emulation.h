// The system calls that the SDK emulates. Each returns what Linux's would: a result, or a negated
// error number. Their state is in guest memory, so it migrates.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>

long cutover_emulate_clock_gettime(int clock, struct timespec* output);
long cutover_emulate_clock_getres(int clock, struct timespec* output);
long cutover_emulate_gettimeofday(struct timeval* output, struct timezone* zone);
long cutover_emulate_time(long* output);
long cutover_emulate_clock_nanosleep(int clock, int flags, const struct timespec* time);
long cutover_emulate_futex(const uint32_t* word, int operation, uint32_t value,
                           const struct timespec* timeout);

long cutover_emulate_read(unsigned descriptor);
long cutover_emulate_write(unsigned descriptor, const uint8_t* bytes, size_t size);
long cutover_emulate_writev(unsigned descriptor, const struct iovec* parts, long part_count);
long cutover_emulate_close(unsigned descriptor);
long cutover_emulate_dup2(unsigned descriptor, unsigned new_descriptor);
long cutover_emulate_fcntl(unsigned descriptor, int command, unsigned argument);
// For a call that no descriptor supports. Returns `-error_number` if `descriptor` is open.
long cutover_reject_descriptor(unsigned descriptor, int error_number);

long cutover_emulate_brk(uint64_t address);
long cutover_emulate_mmap(uint64_t address, uint64_t size, int protection, int flags,
                          unsigned descriptor);
long cutover_emulate_munmap(uint64_t address, uint64_t size);
long cutover_emulate_mremap(uint64_t address, uint64_t size, uint64_t new_size, int flags);
long cutover_emulate_mprotect(uint64_t address, uint64_t size, int protection);
long cutover_emulate_madvise(uint64_t address, uint64_t size, int advice);

long cutover_emulate_getrandom(uint8_t* output, size_t size, unsigned flags);

struct kernel_sigaction {
  uint64_t handler, flags, restorer, mask;
};

long cutover_emulate_sigaction(unsigned number, const struct kernel_sigaction* action,
                               struct kernel_sigaction* old_action);
long cutover_emulate_sigprocmask(int operation, const uint64_t* mask, uint64_t* old_mask);
// `instruction` is for the report, if the signal ends the guest.
long cutover_emulate_tgkill(unsigned number, uint64_t instruction);
