// Usage: counter [INTERVAL_MS [LINE_COUNT]]
//
// Prints numbered lines. It is an ordinary C program: linking it with the SDK makes it a guest.

#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  const long interval_ms = argument_count > 1 ? strtol(arguments[1], NULL, 10) : 500;
  const long line_count = argument_count > 2 ? strtol(arguments[2], NULL, 10) : LONG_MAX;
  for (long index = 0; index < line_count; ++index) {
    printf("line %ld\n", index);
    usleep(interval_ms * 1000);
  }
  return 0;
}
