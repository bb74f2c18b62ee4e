// The guest's clocks, and its sleeps.

#include <errno.h>

#include "emulation.h"
#include "machine.h"
#include "queues.h"

#define NANOSECONDS_PER_SECOND 1000000000L

// The host's clock from which the guest's `clock` is computed, or -1 if there is none.
static int get_host_clock(int clock) {
  switch (clock) {
    case CLOCK_REALTIME:
    case CLOCK_REALTIME_COARSE:
      return CLOCK_REALTIME;
    case CLOCK_TAI:
      return CLOCK_TAI;
    case CLOCK_MONOTONIC:
    case CLOCK_MONOTONIC_COARSE:
    case CLOCK_MONOTONIC_RAW:
    case CLOCK_BOOTTIME:
      return CLOCK_MONOTONIC;
    case CLOCK_PROCESS_CPUTIME_ID:
    case CLOCK_THREAD_CPUTIME_ID:
      return CLOCK_PROCESS_CPUTIME_ID;
    default:
      return -1;
  }
}

// `offset_ns` may be null.
static int64_t read_offset_clock(int host_clock, const int64_t* offset_ns) {
  for (;;) {
    const uint64_t generation = LOAD(CONTROL->clock_generation);
    call_kernel(SYS_clock_gettime, host_clock, (long)CONTROL->clock_buffer, 0, 0);
    const int64_t time = LOAD(CONTROL->clock_buffer[0]) * NANOSECONDS_PER_SECOND +
                         LOAD(CONTROL->clock_buffer[1]) +
                         (offset_ns == NULL ? 0 : LOAD(*offset_ns));
    if (generation == LOAD(CONTROL->clock_generation)) return time;
  }
}

// A host of version 0.5 counts from 0 again, so the clock then continues from its last value.
static int64_t read_cpu_clock(void) {
  static int64_t last_time, correction_ns;
  const int64_t time = read_offset_clock(CLOCK_PROCESS_CPUTIME_ID, &CONTROL->cpu_clock_offset_ns);
  if (time + correction_ns < last_time) correction_ns = last_time - time;
  return last_time = time + correction_ns;
}

static int64_t read_clock(int host_clock) {
  if (host_clock == CLOCK_PROCESS_CPUTIME_ID) return read_cpu_clock();
  return read_offset_clock(host_clock,
                           host_clock == CLOCK_MONOTONIC ? &CONTROL->clock_offset_ns : NULL);
}

int64_t cutover_get_time(void) { return read_clock(CLOCK_MONOTONIC); }

int64_t cutover_get_host_time(void) {
  return read_offset_clock(CLOCK_MONOTONIC, &CONTROL->host_clock_offset_ns);
}

long cutover_emulate_clock_gettime(int clock, struct timespec* output) {
  if (get_host_clock(clock) < 0) return -EINVAL;
  if (output == NULL) return -EFAULT;
  const int64_t time = read_clock(get_host_clock(clock));
  *output = (struct timespec){time / NANOSECONDS_PER_SECOND, time % NANOSECONDS_PER_SECOND};
  return 0;
}

long cutover_emulate_clock_getres(int clock, struct timespec* output) {
  if (get_host_clock(clock) < 0) return -EINVAL;
  if (output != NULL) *output = (struct timespec){.tv_nsec = 1};
  return 0;
}

long cutover_emulate_gettimeofday(struct timeval* output, struct timezone* zone) {
  const int64_t time = read_clock(CLOCK_REALTIME);
  if (output != NULL) {
    *output = (struct timeval){time / NANOSECONDS_PER_SECOND, time % NANOSECONDS_PER_SECOND / 1000};
  }
  if (zone != NULL) *zone = (struct timezone){0};
  return 0;
}

long cutover_emulate_time(long* output) {
  const long seconds = read_clock(CLOCK_REALTIME) / NANOSECONDS_PER_SECOND;
  if (output != NULL) *output = seconds;
  return seconds;
}

// A move clears the futex, so a wait that began on another host ends.
static void sleep_until(int host_clock, int64_t deadline) {
  for (int64_t remaining; (remaining = deadline - read_clock(host_clock)) > 0;) {
    STORE(CONTROL->is_guest_waiting, 1);
    wait_on_futex(&CONTROL->is_guest_waiting, 1, remaining);
  }
}

long cutover_emulate_clock_nanosleep(int clock, int flags, const struct timespec* time) {
  int host_clock = get_host_clock(clock);
  if (time == NULL) return -EFAULT;
  if (host_clock < 0 || host_clock == CLOCK_PROCESS_CPUTIME_ID || time->tv_sec < 0 ||
      time->tv_nsec < 0 || time->tv_nsec >= NANOSECONDS_PER_SECOND) {
    return -EINVAL;
  }
  const long max_seconds = INT64_MAX / NANOSECONDS_PER_SECOND / 2;
  int64_t deadline =
      (time->tv_sec < max_seconds ? time->tv_sec : max_seconds) * NANOSECONDS_PER_SECOND +
      time->tv_nsec;
  if ((flags & TIMER_ABSTIME) == 0) {
    host_clock = CLOCK_MONOTONIC;
    deadline += read_clock(host_clock);
  }
  sleep_until(host_clock, deadline);
  return 0;
}

// A guest has one thread, so only its timeout ends a wait.
long cutover_emulate_futex(const uint32_t* word, int operation, uint32_t value,
                           const struct timespec* timeout) {
  const int command = operation & FUTEX_CMD_MASK;
  if (command == FUTEX_WAKE || command == FUTEX_WAKE_BITSET) return 0;
  if (command != FUTEX_WAIT && command != FUTEX_WAIT_BITSET) return -ENOSYS;
  if (LOAD(*word) != value) return -EAGAIN;
  if (timeout == NULL) sleep_until(CLOCK_REALTIME, INT64_MAX);
  const long result = cutover_emulate_clock_nanosleep(
      (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC,
      command == FUTEX_WAIT_BITSET ? TIMER_ABSTIME : 0, timeout);
  return result < 0 ? result : -ETIMEDOUT;
}
