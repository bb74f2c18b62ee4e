// Usage: write-streamer writer SINK_COUNT | sink | listener
//
// "writer" writes a page to each of "sink0", "sink1", ... and notifies "listener", every 5 ms. The
// listener prints each interval between two notifications that is above 200 ms.

#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "test_guest.h"

#define MAX_SINK_COUNT 64
#define MAX_INTERVAL_NS 200000000

static _Alignas(CUTOVER_PAGE_SIZE) uint8_t page[CUTOVER_PAGE_SIZE];

static void run_writer(int sink_count) {
  cutover_mapping mappings[MAX_SINK_COUNT];
  cutover_port port;
  REQUIRE(sink_count <= MAX_SINK_COUNT);
  REQUIRE(cutover_allocate_port(wait_for_vm("listener"), &port) == CUTOVER_OK);
  for (int index = 0; index < sink_count; ++index) {
    char name[32];
    snprintf(name, sizeof(name), "sink%d", index);
    mappings[index] = wait_for_mapping(wait_for_vm(name), 1);
  }
  while (true) {
    for (int index = 0; index < sink_count; ++index) {
      cutover_write_grant(mappings[index], 0, page, sizeof(page), NULL);
    }
    cutover_notify_port(port, NULL);
    cutover_wait_until(0);
    usleep(5000);
  }
}

static int64_t wait_for_notification(void) {
  while (cutover_take_pending() == 0) cutover_wait_until(CUTOVER_NO_DEADLINE);
  return cutover_get_time();
}

static void run_listener(void) {
  cutover_request request;
  cutover_port port;
  do {
    usleep(10000);
    cutover_bind_port(wait_for_vm("writer"), 1, &port, &request);
  } while (cutover_wait_for_request(&request) != CUTOVER_OK);
  // The bind itself makes the port pending.
  wait_for_notification();
  int64_t last_time = wait_for_notification();
  puts("listening");
  while (true) {
    const int64_t time = wait_for_notification();
    if (time - last_time > MAX_INTERVAL_NS) printf("waited %ld ns\n", time - last_time);
    last_time = time;
  }
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count >= 2);
  if (is_equal(arguments[1], "writer")) run_writer((int)strtol(arguments[2], NULL, 10));
  if (is_equal(arguments[1], "listener")) run_listener();
  uint32_t ref;
  REQUIRE(cutover_grant_page(wait_for_vm("writer"), page, true, &ref) == CUTOVER_OK);
  while (true) sleep(1000);
}
