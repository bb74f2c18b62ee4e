// Usage: write-streamer writer SINK_COUNT | reader SINK_COUNT | old-reader SINK_COUNT | sink
//
// "writer" writes a page to each of "sink0", "sink1", ... every 5 ms. "reader" reads from each as
// many pages as it may, and sleeps while their results arrive. "old-reader" does so once, as
// the SDK of version 0.5 would, and then writes to "sink0", which prints that. Each of the three
// must be named "streamer".

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "machine.h"
#include "test_guest.h"

#define MAX_SINK_COUNT 64
#define READ_COUNT 128

static _Alignas(CUTOVER_PAGE_SIZE) uint8_t page[CUTOVER_PAGE_SIZE];

// Reads no event. The queue must not wrap.
static void queue_access(cutover_mapping mapping, enum abi_kind kind) {
  const struct abi_message call = {.kind = kind,
                                   .target = mapping.handle,
                                   .read_bytes = kind == ABI_READ ? sizeof(page) : 0,
                                   .payload_bytes = kind == ABI_WRITE ? 1 : 0};
  uint8_t* const bytes = CONTROL->calls.bytes + CONTROL->calls.tail;
  REQUIRE(CONTROL->calls.tail + sizeof(call) < ABI_QUEUE_BYTES);
  memcpy(bytes, &call, sizeof(call));
  bytes[sizeof(call)] = 1;
  STORE(CONTROL->calls.tail, CONTROL->calls.tail + sizeof(call) + call.payload_bytes);
  signal_doorbell();
}

static void run_old_reader(const cutover_mapping* mappings, int sink_count) {
  for (int index = 0; index < sink_count * READ_COUNT; ++index) {
    queue_access(mappings[index % sink_count], ABI_READ);
  }
  sleep(2);
  queue_access(mappings[0], ABI_WRITE);
  while (true) sleep(1000);
}

static void run_streamer(const char* mode, int sink_count) {
  const bool is_reading = is_equal(mode, "reader");
  cutover_mapping mappings[MAX_SINK_COUNT];
  REQUIRE(sink_count <= MAX_SINK_COUNT);
  for (int index = 0; index < sink_count; ++index) {
    char name[32];
    snprintf(name, sizeof(name), "sink%d", index);
    mappings[index] = wait_for_mapping(wait_for_vm(name), 1);
  }
  puts("streaming");
  if (is_equal(mode, "old-reader")) run_old_reader(mappings, sink_count);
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
    run_streamer(arguments[1], (int)strtol(arguments[2], NULL, 10));
  }
  uint32_t ref;
  REQUIRE(cutover_grant_page(wait_for_vm("streamer"), page, true, &ref) == CUTOVER_OK);
  while (LOAD(page[0]) == 0) usleep(200000);
  puts("written");
  while (true) sleep(1000);
}
