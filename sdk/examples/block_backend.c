// Usage: block-backend FRONTEND_VM SIZE_MIB
//
// Serves a disk, which is in its memory, to one frontend.

#include <string.h>
#include <unistd.h>

#include "block_protocol.h"
#include "require.h"

static block_grant_pages own_pages;
static cutover_duplex_ring ring;
static cutover_mapping data_pages[BLOCK_QUEUE_DEPTH];
static uint8_t (*disk)[BLOCK_BYTES];
static uint32_t block_count;

static void map_grant(cutover_vm frontend, uint32_t ref, cutover_mapping* mapping) {
  cutover_request request;
  cutover_map_grant(frontend, ref, mapping, &request);
  REQUIRE(cutover_wait_for_request(&request) == CUTOVER_OK);
}

static void connect_to_frontend(cutover_vm frontend) {
  cutover_port port;
  cutover_request request;
  do {
    usleep(10000);
    cutover_bind_port(frontend, BLOCK_PORT, &port, &request);
  } while (cutover_wait_for_request(&request) == CUTOVER_PORT_NOT_OFFERED);
  REQUIRE(request.result == CUTOVER_OK);
  cutover_mapping ring_page;
  map_grant(frontend, BLOCK_RING_REF, &ring_page);
  block_setup setup;
  REQUIRE(cutover_grant_page(frontend, own_pages.ring, true, &setup.ring_ref) == CUTOVER_OK);
  for (int index = 0; index < BLOCK_QUEUE_DEPTH; ++index) {
    map_grant(frontend, BLOCK_FIRST_DATA_REF + index, &data_pages[index]);
    REQUIRE(cutover_grant_page(frontend, own_pages.data[index], true, &setup.data_refs[index]) ==
            CUTOVER_OK);
  }
  cutover_init_duplex_ring(&ring, own_pages.ring, ring_page, sizeof(block_request), port);
  cutover_write_grant(data_pages[0], 0, &setup, sizeof(setup), NULL);
  cutover_notify_port(port, NULL);
}

static bool execute_request(block_request request) {
  if (request.block >= block_count || request.page_index >= BLOCK_QUEUE_DEPTH) return false;
  if (request.is_write) {
    memcpy(disk[request.block], own_pages.data[request.page_index], BLOCK_BYTES);
    return true;
  }
  return write_block(data_pages[request.page_index], disk[request.block]);
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 3);
  block_count = strtol(arguments[2], NULL, 10) * (1 << 20) / BLOCK_BYTES;
  disk = calloc(block_count, BLOCK_BYTES);
  REQUIRE(disk != NULL);
  connect_to_frontend(wait_for_vm(arguments[1]));
  printf("serving %u blocks to %s\n", block_count, arguments[1]);
  for (;;) {
    cutover_take_pending();
    for (block_request request; cutover_receive_slot(&ring, &request);) {
      request.is_failed = !execute_request(request);
      cutover_send_slot(&ring, &request);
    }
    cutover_flush_slots(&ring);
    cutover_wait_until(CUTOVER_NO_DEADLINE);
  }
}
