// Usage: segment-checker
//
// Sets the segment registers that a C program leaves alone, and checks that they keep their values.

#include "test_guest.h"

#define USER_DATA_SELECTOR 0x2b
// arch_prctl refuses it.
#define GS_BASE 0xffffffffffff0000

int main(void) {
  __asm__ volatile("mov %0, %%ds; mov %0, %%es; mov %0, %%gs; wrgsbase %1"
                   :
                   : "r"(USER_DATA_SELECTOR), "r"(GS_BASE));
  for (uint64_t count = 1;; ++count) {
    uint32_t ds, es, gs;
    uint64_t gs_base;
    __asm__ volatile("mov %%ds, %0; mov %%es, %1; mov %%gs, %2; rdgsbase %3"
                     : "=r"(ds), "=r"(es), "=r"(gs), "=r"(gs_base));
    REQUIRE(gs_base == GS_BASE);
    REQUIRE(ds == USER_DATA_SELECTOR && es == USER_DATA_SELECTOR && gs == USER_DATA_SELECTOR);
    printf("verified %lu times\n", count);
    usleep(20000);
  }
}
