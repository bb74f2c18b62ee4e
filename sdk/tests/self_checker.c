// Usage: self-checker SIZE_MIB [PAGE_STRIDE]
//
// Dirties its memory as fast as it can, and checks that no store, register or tick of its clock is
// lost. With a size of 0 it spends its time on the registers.

#include "test_guest.h"

#define REPORT_INTERVAL_NS 100000000
#define WORDS_PER_PAGE (CUTOVER_PAGE_SIZE / sizeof(uint64_t))

typedef uint64_t vector __attribute__((vector_size(64)));

static _Thread_local volatile uint64_t thread_local_count;

// The sums stay in the widest vector registers that the processor has, and in the x87 stack.
__attribute__((target_clones("avx512f", "avx2", "default"))) static void check_registers(
    long count) {
  vector sum = {0};
  long double float_sum = 0;
  for (long index = 0; index < count; ++index) {
    uint64_t step = 1;
    __asm__ volatile("" : "+r"(step));
    sum += (vector){1, 2, 3, 4, 5, 6, 7, 8} + step;
    float_sum += 1;
  }
  for (long lane = 0; lane < 8; ++lane) REQUIRE(sum[lane] == (uint64_t)((lane + 2) * count));
  REQUIRE(float_sum == count);
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count >= 2);
  const size_t page_count = strtol(arguments[1], NULL, 10) * (1 << 20) / CUTOVER_PAGE_SIZE;
  const size_t stride = argument_count > 2 ? strtol(arguments[2], NULL, 10) : 7919;
  volatile uint64_t* words = calloc(page_count + 1, CUTOVER_PAGE_SIZE);
  REQUIRE(words != NULL);
  int64_t last_time = cutover_get_time();
  int64_t report_time = last_time;
  int64_t longest_ns = 0;
  for (uint64_t pass = 0;; ++pass) {
    for (size_t index = 0; index < page_count; ++index) {
      REQUIRE(words[index * stride % page_count * WORDS_PER_PAGE]++ == pass);
    }
    // A short loop ends before the pause's interrupt arrives, and the next system call takes the
    // signal.
    check_registers(page_count == 0 ? 1000000 : 10000);
    REQUIRE(thread_local_count++ == pass);
    const int64_t now = cutover_get_time();
    REQUIRE(now >= last_time);
    if (now - last_time > longest_ns) longest_ns = now - last_time;
    last_time = now;
    if (now - report_time < REPORT_INTERVAL_NS) continue;
    printf("verified %lu passes, longest %.2f ms\n", pass + 1, longest_ns / 1e6);
    report_time = now;
    longest_ns = 0;
  }
}
