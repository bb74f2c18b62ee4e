// Usage: store-rate RESIDENT_MIB WORKING_SET_MIB PAGES_PER_SECOND
//
// Alternates a fixed amount of computation with a store to a scattered page. The amount gives the
// requested rate at the start, or is none for a rate of 0. It reports its rate 20 times a second.

#include "test_guest.h"

#define REPORT_INTERVAL_NS 50000000
#define CALIBRATION_STEP_COUNT 1000000
#define PAGE_STRIDE 7919

static void compute(long step_count) {
  for (uint64_t value = 1; step_count > 0; --step_count) {
    value *= value + 1;
    __asm__ volatile("" : "+r"(value));
  }
}

static long calibrate_steps(double pages_per_second) {
  int64_t least_ns = INT64_MAX;
  for (int trial = 0; trial < 50; ++trial) {
    const int64_t start_time = cutover_get_time();
    compute(CALIBRATION_STEP_COUNT);
    const int64_t duration_ns = cutover_get_time() - start_time;
    if (duration_ns < least_ns) least_ns = duration_ns;
  }
  return pages_per_second == 0 ? 0 : 1e9 / pages_per_second * CALIBRATION_STEP_COUNT / least_ns;
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 4);
  const size_t resident_bytes = strtol(arguments[1], NULL, 10) << 20;
  const size_t page_count = (strtol(arguments[2], NULL, 10) << 20) / CUTOVER_PAGE_SIZE;
  uint8_t* bytes = malloc(resident_bytes);
  REQUIRE(bytes != NULL);
  memset(bytes, 1, resident_bytes);
  volatile uint8_t* working_set = bytes + resident_bytes - page_count * CUTOVER_PAGE_SIZE;
  const long step_count = calibrate_steps(strtod(arguments[3], NULL));

  int64_t report_time = cutover_get_time();
  for (uint64_t count = 1, reported_count = 0;; ++count) {
    compute(step_count);
    ++working_set[count * PAGE_STRIDE % page_count * CUTOVER_PAGE_SIZE];
    if (count % 64 != 0) continue;
    const int64_t now = cutover_get_time();
    if (now - report_time < REPORT_INTERVAL_NS) continue;
    printf("%.0f a second\n", (count - reported_count) * 1e9 / (now - report_time));
    report_time = now;
    reported_count = count;
  }
}
