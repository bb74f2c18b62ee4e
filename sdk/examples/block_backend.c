// Usage: block-backend FRONTEND_VM SIZE_MIB
//
// Serves a disk, which is in its memory, to one frontend.

#include <unistd.h>

#include "block_protocol.h"
#include "require.h"

static cutover_back_ring ring;
static cutover_mapping data_pages[BLOCK_QUEUE_DEPTH];
static uint8_t (*disk)[BLOCK_BYTES];
static uint32_t block_count;

// The requests that wait for their data, which arrives in order.
static struct {
  block_request request;
  cutover_request copy;
} writes[BLOCK_QUEUE_DEPTH];
static uint32_t started_write_count, finished_write_count;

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
  for (int index = 0; index < BLOCK_QUEUE_DEPTH; ++index) {
    map_grant(frontend, BLOCK_FIRST_DATA_REF + index, &data_pages[index]);
  }
  cutover_init_back_ring(&ring, ring_page, sizeof(block_request), port);
}

static void start_request(block_request request) {
  if (request.block >= block_count || request.page_index >= BLOCK_QUEUE_DEPTH) {
    request.is_failed = true;
  } else if (request.is_write) {
    const uint32_t index = started_write_count++ % BLOCK_QUEUE_DEPTH;
    writes[index].request = request;
    cutover_read_grant(data_pages[request.page_index], 0, disk[request.block], BLOCK_BYTES,
                       &writes[index].copy);
    return;
  } else {
    // Calls to one VM take effect in order, so the response cannot overtake the data.
    request.is_failed = cutover_write_grant(data_pages[request.page_index], 0, disk[request.block],
                                            BLOCK_BYTES, NULL) != CUTOVER_OK;
  }
  cutover_push_response(&ring, &request);
}

static void finish_writes(void) {
  for (; finished_write_count != started_write_count; ++finished_write_count) {
    const uint32_t index = finished_write_count % BLOCK_QUEUE_DEPTH;
    if (!writes[index].copy.is_done) return;
    writes[index].request.is_failed = writes[index].copy.result != CUTOVER_OK;
    cutover_push_response(&ring, &writes[index].request);
  }
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 3);
  block_count = strtol(arguments[2], NULL, 10) * (1 << 20) / BLOCK_BYTES;
  disk = calloc(block_count, BLOCK_BYTES);
  REQUIRE(disk != NULL);
  connect_to_frontend(wait_for_vm(arguments[1]));
  printf("serving %u blocks to %s\n", block_count, arguments[1]);
  for (;;) {
    if (cutover_take_pending() != 0) cutover_mark_ring_pending(&ring);
    block_request request;
    while (started_write_count - finished_write_count < BLOCK_QUEUE_DEPTH &&
           cutover_pop_request(&ring, &request)) {
      start_request(request);
    }
    finish_writes();
    cutover_flush_responses(&ring);
    cutover_wait_until(CUTOVER_NO_DEADLINE);
  }
}
