#include "block_frontend.h"

#include "require.h"

_Alignas(CUTOVER_PAGE_SIZE) uint8_t block_pages[BLOCK_QUEUE_DEPTH][BLOCK_BYTES];
static _Alignas(CUTOVER_PAGE_SIZE) cutover_ring_page ring_page;
static cutover_front_ring ring;

void connect_to_backend(const char* name) {
  const cutover_vm backend = wait_for_vm(name);
  cutover_port port = {backend, BLOCK_PORT};
  cutover_init_front_ring(&ring, &ring_page, sizeof(block_request), port);
  uint32_t ref;
  REQUIRE(cutover_grant_page(backend, &ring_page, true, &ref) == CUTOVER_OK);
  for (int index = 0; index < BLOCK_QUEUE_DEPTH; ++index) {
    REQUIRE(cutover_grant_page(backend, block_pages[index], true, &ref) == CUTOVER_OK);
  }
  REQUIRE(cutover_allocate_port(backend, &port) == CUTOVER_OK && port.number == BLOCK_PORT);
}

void submit_block_request(block_request request) { REQUIRE(cutover_push_request(&ring, &request)); }

block_request wait_for_block_response(void) {
  block_request response;
  while (!cutover_pop_response(&ring, &response)) {
    cutover_flush_requests(&ring);
    while (cutover_take_pending() == 0) cutover_wait_until(CUTOVER_NO_DEADLINE);
  }
  return response;
}
