#pragma once

#include <stdio.h>
#include <stdlib.h>

// Ends the program with status 1 unless `condition` holds.
#define REQUIRE(condition) \
  ((condition) ? (void)0 : (printf("FAILED: %s:%d: %s\n", __func__, __LINE__, #condition), exit(1)))
