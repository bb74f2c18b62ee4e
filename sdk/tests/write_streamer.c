// Usage: write-streamer writer SINK_COUNT | reader SINK_COUNT | sink
//
// "writer" writes a page to each of "sink0", "sink1", ... every 5 ms. "reader" reads from each as
// many pages as it may, and sleeps while their results arrive. Both must be named "streamer".

#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "test_guest.h"

#define MAX_SINK_COUNT 64
#define READ_COUNT 128

static _Alignas(CUTOVER_PAGE_SIZE) uint8_t page[CUTOVER_PAGE_SIZE];

static void run_streamer(int sink_count, bool is_reading) {
  cutover_mapping mappings[MAX_SINK_COUNT];
  REQUIRE(sink_count <= MAX_SINK_COUNT);
  for (int index = 0; index < sink_count; ++index) {
    char name[32];
    snprintf(name, sizeof(name), "sink%d", index);
    mappings[index] = wait_for_mapping(wait_for_vm(name), 1);
  }
  puts("streaming");
  while (true) {
    for (int index = 0; index < sink_count; ++index) {
      if (!is_reading) cutover_write_grant(mappings[index], 0, page, sizeof(page), NULL);
      for (int count = 0; is_reading && count < READ_COUNT; ++count) {
        cutover_read_grant(mappings[index], 0, page, sizeof(page), NULL);
      }
    }
    usleep(is_reading ? 100000 : 5000);
    cutover_wait_until(0);
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count == 3) {
    run_streamer((int)strtol(arguments[2], NULL, 10), is_equal(arguments[1], "reader"));
  }
  uint32_t ref;
  REQUIRE(cutover_grant_page(wait_for_vm("streamer"), page, true, &ref) == CUTOVER_OK);
  while (true) sleep(1000);
}
