// Reports two results of CPUID 100 times a second.

#include <cpuid.h>

#include "test_guest.h"

int main(void) {
  for (;; usleep(10000)) {
    uint32_t features, unused;
    __cpuid(1, unused, unused, features, unused);
    printf("ssse3 %d popcnt %d\n", (features & bit_SSSE3) != 0, (features & bit_POPCNT) != 0);
  }
}
