// Usage: ping-pong offerer|binder PEER_VM
//
// The two guests take turns to write a value to the other's page and notify it. Each prints every
// value that it sends or receives. A value is the sender's time, so a guest that repeats a round
// from stale state prints another one. Exits with 0 if the peer is lost.

#include "test_guest.h"

enum { WORD_COUNT = 32, PROBE_INTERVAL_NS = 100000000, MAX_PROBE_COUNT = 20 };

static _Alignas(CUTOVER_PAGE_SIZE) volatile union {
  struct {
    // The latest round whose notification was acknowledged to the peer.
    uint64_t acknowledged_round;
    // Each is the value plus the round.
    uint64_t words[WORD_COUNT];
  };
  uint8_t bytes[CUTOVER_PAGE_SIZE];
} page;
static cutover_mapping peer_page;
static cutover_port port;
static cutover_request request;

// Returns false if the result is `retry_result`.
static bool finish_call(cutover_result retry_result) {
  const cutover_result result = cutover_wait_for_request(&request);
  if (result == CUTOVER_REMOTE_GONE || result == CUTOVER_OUTCOME_UNKNOWN ||
      result == CUTOVER_PORT_NOT_BOUND) {
    puts("peer lost");
    exit(0);
  }
  REQUIRE(result == CUTOVER_OK || result == retry_result);
  return result == CUTOVER_OK;
}

static void connect_to_peer(cutover_vm peer, bool is_offerer) {
  uint32_t ref;
  // The port comes first, so the binder finds it once it has mapped the page.
  if (is_offerer) REQUIRE(cutover_allocate_port(peer, &port) == CUTOVER_OK);
  REQUIRE(cutover_grant_page(peer, (void*)&page, true, &ref) == CUTOVER_OK);
  do {
    usleep(10000);
    cutover_map_grant(peer, ref, &peer_page, &request);
  } while (!finish_call(CUTOVER_INVALID_GRANT));
  if (is_offerer) return;
  cutover_bind_port(peer, 1, &port, &request);
  finish_call(CUTOVER_OK);
  while (cutover_take_pending() == 0) cutover_wait_until(CUTOVER_NO_DEADLINE);
}

static void send_value(uint64_t round) {
  const uint64_t value = cutover_get_time();
  const uint64_t word = value + round;
  printf("%lu sent %lu\n", round, value);
  for (size_t index = 1; index <= WORD_COUNT; ++index) {
    // The pauses spread the plain stores of a same-host peer over the phases of a migration.
    usleep(random() % 1000);
    cutover_write_grant(peer_page, index * sizeof(word), &word, sizeof(word), NULL);
  }
  cutover_notify_port(port, &request);
  finish_call(CUTOVER_OK);
  cutover_write_grant(peer_page, 0, &round, sizeof(round), NULL);
}

static void receive_value(uint64_t round) {
  for (int probe_count = 0; cutover_take_pending() == 0;) {
    const int64_t deadline = cutover_get_time() + PROBE_INTERVAL_NS;
    cutover_wait_until(deadline);
    if (cutover_get_time() < deadline) continue;
    // Only a call shows that the peer is lost.
    uint64_t word;
    cutover_read_grant(peer_page, 0, &word, sizeof(word), &request);
    finish_call(CUTOVER_OK);
    const bool is_notification_lost =
        page.acknowledged_round == round && ++probe_count > MAX_PROBE_COUNT;
    REQUIRE(!is_notification_lost);
  }
  for (int index = 1; index < WORD_COUNT; ++index) REQUIRE(page.words[index] == page.words[0]);
  printf("%lu received %lu\n", round, page.words[0] - round);
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 3);
  const bool is_offerer = is_equal(arguments[1], "offerer");
  connect_to_peer(wait_for_vm(arguments[2]), is_offerer);
  for (uint64_t round = 1;; ++round) (round % 2 == is_offerer ? receive_value : send_value)(round);
}
