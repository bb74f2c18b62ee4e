// Usage: duplex-checker requester|responder PEER_VM SLOT_BYTES
//
// The requester keeps a duplex ring full, and checks that each request gets one intact response.
// The responder answers each batch in reverse order.

#include "test_guest.h"

#define MAX_SLOT_COUNT 256
#define REPORT_INTERVAL 2000

typedef uint8_t slot[CUTOVER_MAX_DUPLEX_SLOT_BYTES];

static _Alignas(CUTOVER_PAGE_SIZE) uint8_t own_page[CUTOVER_PAGE_SIZE];
static cutover_duplex_ring ring;
static uint32_t slot_bytes;

// The first byte of a slot is its tag, and each other byte counts the uses of that tag.
static void fill_slot(slot bytes, uint8_t tag, uint8_t use_count) {
  memset(bytes, use_count, slot_bytes);
  bytes[0] = tag;
}

static void run_requester(void) {
  static uint8_t use_counts[MAX_SLOT_COUNT];
  slot request, response;
  uint32_t slot_count = 0;
  do fill_slot(request, slot_count, 0);
  while (cutover_send_slot(&ring, request) && ++slot_count > 0);
  REQUIRE(slot_count == CUTOVER_PAGE_SIZE / ((slot_bytes + 7) / 8 * 8 + 8));
  for (long count = 1;; ++count) {
    while (!cutover_receive_slot(&ring, response)) {
      cutover_flush_slots(&ring);
      wait_for_notification();
    }
    const uint8_t tag = response[0];
    fill_slot(request, tag, use_counts[tag]);
    REQUIRE(tag < slot_count && memcmp(request, response, slot_bytes) == 0);
    fill_slot(request, tag, ++use_counts[tag]);
    REQUIRE(cutover_send_slot(&ring, request) && !cutover_send_slot(&ring, request));
    if (count % REPORT_INTERVAL == 0) printf("verified %ld responses\n", count);
  }
}

static void run_responder(void) {
  static slot requests[MAX_SLOT_COUNT + 1];
  for (;; wait_for_notification()) {
    int count = 0;
    while (cutover_receive_slot(&ring, requests[count])) REQUIRE(++count <= MAX_SLOT_COUNT);
    while (count > 0) REQUIRE(cutover_send_slot(&ring, requests[--count]));
    cutover_flush_slots(&ring);
  }
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 4);
  const bool is_requester = is_equal(arguments[1], "requester");
  const cutover_vm peer = wait_for_vm(arguments[2]);
  slot_bytes = (int)strtol(arguments[3], NULL, 10);
  cutover_port port;
  uint32_t ref;
  // The responder's grant shows that it has offered its port.
  if (!is_requester) REQUIRE(cutover_allocate_port(peer, &port) == CUTOVER_OK);
  REQUIRE(cutover_grant_page(peer, own_page, true, &ref) == CUTOVER_OK);
  const cutover_mapping peer_page = wait_for_mapping(peer, ref);
  if (is_requester) {
    cutover_request request;
    cutover_bind_port(peer, 1, &port, &request);
    REQUIRE(cutover_wait_for_request(&request) == CUTOVER_OK);
  }
  REQUIRE(cutover_init_duplex_ring(&ring, own_page, peer_page, sizeof(slot) + 1, port) ==
          CUTOVER_OUT_OF_BOUNDS);
  REQUIRE(cutover_init_duplex_ring(&ring, own_page, peer_page, slot_bytes, port) == CUTOVER_OK);
  (is_requester ? run_requester : run_responder)();
}
