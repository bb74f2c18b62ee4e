// Usage: shared-ring-checker requester|responder PEER_VM
//
// The requester keeps a shared ring full of counters, and checks that each returns once, in order.

#include "test_guest.h"

#define REPORT_INTERVAL 2000

static void run_requester(cutover_vm peer) {
  static _Alignas(CUTOVER_PAGE_SIZE) cutover_ring_page page;
  cutover_front_ring ring;
  cutover_port port;
  uint32_t ref;
  REQUIRE(cutover_allocate_port(peer, &port) == CUTOVER_OK);
  cutover_init_front_ring(&ring, &page, sizeof(long), port);
  REQUIRE(cutover_grant_page(peer, &page, true, &ref) == CUTOVER_OK);
  // A notification before the bind would be refused.
  wait_for_notification();
  for (long request = 1, count = 1;; ++count) {
    while (cutover_push_request(&ring, &request)) ++request;
    long response;
    while (!cutover_pop_response(&ring, &response)) {
      cutover_flush_requests(&ring);
      wait_for_notification();
    }
    REQUIRE(response == -count);
    if (count % REPORT_INTERVAL == 0) printf("verified %ld responses\n", count);
  }
}

static void run_responder(cutover_vm peer) {
  static cutover_back_ring ring;
  const cutover_mapping page = wait_for_mapping(peer, 1);
  cutover_port port;
  cutover_request request;
  cutover_bind_port(peer, 1, &port, &request);
  REQUIRE(cutover_wait_for_request(&request) == CUTOVER_OK);
  cutover_init_back_ring(&ring, page, sizeof(long), port);
  cutover_notify_port(port, NULL);
  for (;; cutover_wait_until(CUTOVER_NO_DEADLINE)) {
    if (cutover_take_pending() != 0) cutover_mark_ring_pending(&ring);
    for (long value; cutover_pop_request(&ring, &value);) {
      cutover_push_response(&ring, &(long){-value});
    }
    cutover_flush_responses(&ring);
  }
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 3);
  (is_equal(arguments[1], "requester") ? run_requester : run_responder)(wait_for_vm(arguments[2]));
}
