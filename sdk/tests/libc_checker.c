// Usage: libc-checker CHECK
//
// Prints "passed" if some functions of the C library give the right answer, or an error.

#include <errno.h>
#include <fcntl.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/mman.h>
#include <time.h>

#include "test_guest.h"

static void check_descriptors(void) {
  errno = ENOENT;
  perror("perror");
  REQUIRE(dprintf(1, "dprintf\n") == 8);
  const int duplicate = dup(1);
  FILE* file = fdopen(duplicate, "w");
  REQUIRE(file != NULL && fputs("fdopen\n", file) >= 0 && fclose(file) == 0);
  REQUIRE(write(duplicate, "x", 1) == -1 && errno == EBADF);
  REQUIRE(fclose(stderr) == 0 && close(2) == -1 && dup2(1, 2) == 2 && write(2, "dup2\n", 5) == 5);
}

static void check_clocks(void) {
  struct timespec value;
  REQUIRE(clock_getres(CLOCK_MONOTONIC, &value) == 0 && value.tv_sec == 0);
  REQUIRE(clock_gettime(CLOCK_TAI, &value) == 0 && labs(value.tv_sec - time(NULL)) < 100);
  REQUIRE(clock_gettime(1000, &value) == -1 && errno == EINVAL);
  REQUIRE(nanosleep(&(struct timespec){.tv_nsec = -1}, NULL) == -1 && errno == EINVAL);
  const clock_t start_time = clock();
  sleep(1);
  REQUIRE(start_time >= 0 && clock() - start_time < CLOCKS_PER_SEC / 2);
}

// The test moves the guest, and then creates the VM `moved`.
static void check_cpu_time(void) {
  const clock_t start_time = clock();
  // No processor runs 10^9 dependent multiplications in less than 0.1 s.
  for (long count = 0; count < 1000000000; ++count) __asm__ volatile("imul $1, %0" : "+r"(count));
  puts("computed");
  wait_for_vm("moved");
  REQUIRE(clock() - start_time > CLOCKS_PER_SEC / 10);
}

static void check_timed_wait(void) {
  sem_t semaphore;
  sem_init(&semaphore, 0, 0);
  const struct timespec deadline = {time(NULL) + 1, 0};
  REQUIRE(sem_timedwait(&semaphore, &deadline) == -1 && errno == ETIMEDOUT);
  REQUIRE(time(NULL) >= deadline.tv_sec);
}

static void handle_signal(int number) { (void)number; }

static void check_signals(void) {
  REQUIRE(signal(SIGPIPE, SIG_IGN) == SIG_DFL && raise(SIGPIPE) == 0 && raise(0) == 0);
  REQUIRE(signal(SIGPIPE, handle_signal) == SIG_IGN && raise(SIGPIPE) != 0);
  REQUIRE(signal(SIGSEGV, handle_signal) == SIG_ERR);
  sigset_t mask, old_mask;
  sigemptyset(&mask);
  sigaddset(&mask, SIGINT);
  REQUIRE(sigprocmask(SIG_BLOCK, &mask, &old_mask) == 0 && !sigismember(&old_mask, SIGINT));
  REQUIRE(sigprocmask(SIG_UNBLOCK, NULL, &mask) == 0 && sigismember(&mask, SIGINT));
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 2);
  const char* check = arguments[1];
  if (is_equal(check, "descriptors")) check_descriptors();
  if (is_equal(check, "clocks")) check_clocks();
  if (is_equal(check, "cpu-time")) check_cpu_time();
  if (is_equal(check, "timed-wait")) check_timed_wait();
  if (is_equal(check, "signals")) check_signals();
  if (is_equal(check, "protection")) {
    REQUIRE(mprotect(aligned_alloc(CUTOVER_PAGE_SIZE, CUTOVER_PAGE_SIZE), 1, PROT_NONE) == -1);
  }
  puts("passed");
}
