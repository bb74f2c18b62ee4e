// Usage: sparse-checker SIZE_MIB
//
// Stores once to each of some scattered pages that it has never touched, and checks that none of
// those stores is lost. Most of its memory stays untouched.

#include "test_guest.h"

#define STORE_INTERVAL_NS 2000000
#define STORES_PER_REPORT 50
#define PAGE_STRIDE 1000003

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 2);
  const size_t page_count = strtol(arguments[1], NULL, 10) * (1 << 20) / CUTOVER_PAGE_SIZE;
  volatile uint8_t* bytes = malloc(page_count * CUTOVER_PAGE_SIZE);
  REQUIRE(bytes != NULL);
  for (size_t count = 1; count < page_count; ++count) {
    bytes[count * PAGE_STRIDE % page_count * CUTOVER_PAGE_SIZE] = 1;
    for (const int64_t end = cutover_get_time() + STORE_INTERVAL_NS; cutover_get_time() < end;) {
    }
    if (count % STORES_PER_REPORT != 0) continue;
    for (size_t index = 1; index <= count; ++index) {
      REQUIRE(bytes[index * PAGE_STRIDE % page_count * CUTOVER_PAGE_SIZE] == 1);
    }
    printf("verified %zu stores\n", count);
  }
}
