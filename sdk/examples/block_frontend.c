#include "block_frontend.h"

#include "require.h"

static block_grant_pages own_pages;
uint8_t (*const block_pages)[BLOCK_BYTES] = own_pages.data;
static cutover_mapping data_pages[BLOCK_QUEUE_DEPTH];
static cutover_duplex_ring ring;

static void wait_for_notification(void) {
  while (cutover_take_pending() == 0) cutover_wait_until(CUTOVER_NO_DEADLINE);
}

static void map_backend_pages(cutover_port port) {
  const block_setup* setup = (const block_setup*)own_pages.data[0];
  while (__atomic_load_n(&setup->ring_ref, __ATOMIC_ACQUIRE) == 0) wait_for_notification();
  cutover_request requests[BLOCK_QUEUE_DEPTH], ring_request;
  for (int index = 0; index < BLOCK_QUEUE_DEPTH; ++index) {
    cutover_map_grant(port.remote, setup->data_refs[index], &data_pages[index], &requests[index]);
  }
  cutover_mapping ring_page;
  cutover_map_grant(port.remote, setup->ring_ref, &ring_page, &ring_request);
  for (int index = 0; index < BLOCK_QUEUE_DEPTH; ++index) {
    REQUIRE(cutover_wait_for_request(&requests[index]) == CUTOVER_OK);
  }
  REQUIRE(cutover_wait_for_request(&ring_request) == CUTOVER_OK);
  cutover_init_duplex_ring(&ring, own_pages.ring, ring_page, sizeof(block_request), port);
}

void connect_to_backend(const char* name) {
  const cutover_vm backend = wait_for_vm(name);
  uint32_t ref;
  REQUIRE(cutover_grant_page(backend, own_pages.ring, true, &ref) == CUTOVER_OK);
  for (int index = 0; index < BLOCK_QUEUE_DEPTH; ++index) {
    REQUIRE(cutover_grant_page(backend, own_pages.data[index], true, &ref) == CUTOVER_OK);
  }
  cutover_port port;
  REQUIRE(cutover_allocate_port(backend, &port) == CUTOVER_OK && port.number == BLOCK_PORT);
  map_backend_pages(port);
}

void submit_block_request(block_request request) {
  const uint16_t index = request.page_index;
  REQUIRE(!request.is_write || write_block(data_pages[index], own_pages.data[index]));
  REQUIRE(cutover_send_slot(&ring, &request));
}

block_request wait_for_block_response(void) {
  block_request response;
  while (!cutover_receive_slot(&ring, &response)) {
    cutover_flush_slots(&ring);
    wait_for_notification();
  }
  return response;
}
