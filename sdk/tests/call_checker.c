// Usage: call-checker CHECK PEER_VM
//
// Checks one promise of cutover.h, and exits with 0 if it holds. The test starts a step of a check
// by creating a VM.

#include "machine.h"
#include "queues.h"
#include "test_guest.h"

#define WRITE_COUNT 8192
#define WORDS_PER_PAGE (CUTOVER_PAGE_SIZE / 4)
#define PEER_COUNT 20
#define READS_PER_PEER 120
#define MAX_GRANT_COUNT 1048575
#define ROUND_COUNT 1000
#define ORDERED_BYTES 508
#define ORDERED_WORD_COUNT (ORDERED_BYTES / 8)
#define ORDERED_WRITE_COUNT 200000

static _Alignas(CUTOVER_PAGE_SIZE) volatile uint64_t page[CUTOVER_PAGE_SIZE / 8];

static void grant_page(cutover_vm peer) {
  uint32_t ref;
  REQUIRE(cutover_grant_page(peer, (void*)page, true, &ref) == CUTOVER_OK);
}

// As the SDK of version 0.5 does, which reads no event while it queues a call.
static void queue_raw_call(struct abi_message call, uint32_t payload) {
  const uint32_t size = sizeof(call) + call.payload_bytes;
  while (CONTROL->calls.tail - LOAD(CONTROL->calls.head) > ABI_QUEUE_BYTES - size) usleep(100);
  const struct {
    struct abi_message call;
    uint32_t payload;
  } message = {call, payload};
  for (uint32_t index = 0; index < size; ++index) {
    CONTROL->calls.bytes[(CONTROL->calls.tail + index) % ABI_QUEUE_BYTES] =
        ((const uint8_t*)&message)[index];
  }
  STORE(CONTROL->calls.tail, CONTROL->calls.tail + size);
  signal_doorbell();
}

// Word N of the peer's pages becomes N + 1. It never reads an event after the first write.
static void write_without_reading(cutover_vm peer) {
  for (uint32_t ref = 1; ref <= WRITE_COUNT / WORDS_PER_PAGE; ++ref) wait_for_mapping(peer, ref);
  for (uint32_t index = 0; index < WRITE_COUNT; ++index) {
    if (index % 64 == 0) usleep(1000);
    queue_raw_call((struct abi_message){.kind = ABI_WRITE,
                                        .target = 1 + index / WORDS_PER_PAGE,
                                        .argument = index % WORDS_PER_PAGE * 4,
                                        .payload_bytes = 4},
                   index + 1);
  }
  for (;;) sleep(1);
}

// Its daemon is paused from "mapped" until it has crashed.
static void write_and_crash(cutover_vm peer) {
  const cutover_mapping mapping = wait_for_mapping(peer, 1);
  puts("mapped");
  sleep(2);
  for (uint32_t index = 0; index < WORDS_PER_PAGE; ++index) {
    const uint32_t value = index + 1;
    REQUIRE(cutover_write_grant(mapping, index * 4, &value, 4, NULL) == CUTOVER_OK);
  }
  abort();
}

static void wait_for_each_write(cutover_vm peer) {
  const cutover_mapping mapping = wait_for_mapping(peer, 1);
  for (uint32_t direct_count = 0; direct_count < ROUND_COUNT;) {
    cutover_request request;
    REQUIRE(cutover_write_grant(mapping, 0, &direct_count, 4, &request) == CUTOVER_OK);
    direct_count += request.is_done;
    do {
      const int64_t deadline = cutover_get_time() + 30000000000;
      cutover_wait_until(deadline);
      REQUIRE(cutover_get_time() < deadline);
    } while (!request.is_done);
  }
}

// Word 0 of its page is the last port for which the peer has started a bind.
static void notify_after_write(cutover_vm peer) {
  cutover_port port;
  for (int count = 0; count < ROUND_COUNT; ++count) {
    REQUIRE(cutover_allocate_port(peer, &port) == CUTOVER_OK);
  }
  grant_page(peer);
  for (port.number = 1; port.number <= ROUND_COUNT; ++port.number) {
    while (page[0] < port.number) continue;
    cutover_request request;
    cutover_notify_port(port, &request);
    REQUIRE(cutover_wait_for_request(&request) == CUTOVER_OK);
    page[1] = port.number;
  }
}

static void write_after_bind(cutover_vm peer) {
  const cutover_mapping mapping = wait_for_mapping(peer, 1);
  for (uint64_t round = 1; round <= ROUND_COUNT; ++round) {
    cutover_port port;
    cutover_request bind_request, request;
    REQUIRE(cutover_bind_port(peer, round, &port, &bind_request) == CUTOVER_OK);
    cutover_write_grant(mapping, 0, &round, sizeof(round), &request);
    REQUIRE(cutover_wait_for_request(&request) == CUTOVER_OK && bind_request.is_done);
    for (uint64_t finished_round = 0; finished_round != round; usleep(100)) {
      cutover_read_grant(mapping, 8, &finished_round, sizeof(finished_round), &request);
      REQUIRE(cutover_wait_for_request(&request) == CUTOVER_OK);
    }
  }
}

static void check_word_order(cutover_vm peer) {
  grant_page(peer);
  for (uint64_t last_word = 0; last_word < ORDERED_WRITE_COUNT;) {
    last_word = page[ORDERED_WORD_COUNT - 1];
    for (int index = 0; index < ORDERED_WORD_COUNT; index += 8) REQUIRE(page[index] >= last_word);
  }
}

static void write_ordered_words(cutover_vm peer) {
  const cutover_mapping mapping = wait_for_mapping(peer, 1);
  uint64_t words[ORDERED_WORD_COUNT + 1];
  for (uint64_t count = 1; count <= ORDERED_WRITE_COUNT; ++count) {
    for (int index = 0; index <= ORDERED_WORD_COUNT; ++index) words[index] = count;
    while (cutover_write_grant(mapping, 0, words, ORDERED_BYTES, NULL) != CUTOVER_OK) {
      cutover_wait_until(CUTOVER_NO_DEADLINE);
    }
    if (count % 1000 == 0) usleep(100);
  }
}

// The peer's host is paused from `start` on.
static void call_beside_stalled_peer(cutover_vm peer) {
  const cutover_mapping mapping = wait_for_mapping(peer, 1);
  puts("mapped");
  wait_for_vm("start");
  while (cutover_write_grant(mapping, 0, (void*)page, sizeof(page), NULL) == CUTOVER_OK) continue;
  static cutover_mapping other_mapping;
  for (int bit = 0; bit < 64; ++bit) {
    REQUIRE(cutover_map_grant(peer ^ 1UL << bit, 1, &other_mapping, NULL) == CUTOVER_OK);
  }
  REQUIRE(cutover_write_grant(mapping, 0, (void*)page, 4, NULL) == CUTOVER_WOULD_BLOCK);
}

// The peer binds and notifies ports 1 to 3 before `start`.
static void free_pending_ports(cutover_vm peer) {
  cutover_port ports[3];
  for (int index = 0; index < 3; ++index) {
    REQUIRE(cutover_allocate_port(peer, &ports[index]) == CUTOVER_OK);
  }
  puts("offered");
  wait_for_vm("start");
  cutover_request request;
  cutover_rebind_port(&ports[1], peer, 1000, &request);
  REQUIRE(cutover_wait_for_request(&request) == CUTOVER_CLOSED_BUT_BIND_REFUSED);
  REQUIRE(cutover_allocate_port(peer, &ports[1]) == CUTOVER_OK && ports[1].number == 2);
  REQUIRE(cutover_close_port(ports[0], NULL) == CUTOVER_OK);
  REQUIRE(cutover_take_pending() == 3);
  REQUIRE(cutover_take_pending() == 0);
}

// No VM has the id 0.
static void rebind_to_missing_vm(cutover_vm peer) {
  cutover_port port;
  cutover_request request;
  REQUIRE(cutover_allocate_port(peer, &port) == CUTOVER_OK);
  cutover_rebind_port(&port, 0, 1, &request);
  REQUIRE(cutover_wait_for_request(&request) == CUTOVER_REMOTE_GONE);
  REQUIRE(port.remote == peer);
}

// The peers are PEER_COUNT VMs named `peerN`, whose host is paused from `start` until "started".
static void read_and_sleep(cutover_vm unused) {
  (void)unused;
  static cutover_request requests[PEER_COUNT * READS_PER_PEER];
  cutover_mapping mappings[PEER_COUNT];
  for (int index = 0; index < PEER_COUNT; ++index) {
    char name[16];
    snprintf(name, sizeof(name), "peer%d", index);
    mappings[index] = wait_for_mapping(wait_for_vm(name), 1);
  }
  grant_page(mappings[0].remote);
  puts("mapped");
  wait_for_vm("start");
  static uint8_t bytes[CUTOVER_PAGE_SIZE];
  for (int index = 0; index < PEER_COUNT * READS_PER_PEER; ++index) {
    REQUIRE(cutover_read_grant(mappings[index % PEER_COUNT], 0, bytes, sizeof(bytes),
                               &requests[index]) == CUTOVER_OK);
  }
  puts("started");
  while (page[0] == 0) usleep(10000);
  for (int index = 0; index < PEER_COUNT * READS_PER_PEER; ++index) {
    REQUIRE(cutover_wait_for_request(&requests[index]) == CUTOVER_OK);
  }
}

static void fill_grant_table(cutover_vm peer) {
  const struct abi_message call = {.kind = ABI_GRANT, .remote = peer};
  for (int count = 1; count < MAX_GRANT_COUNT; ++count) cutover_submit_call(call, NULL, NULL, NULL);
  grant_page(peer);
}

static void grant_and_revoke(cutover_vm peer) {
  for (int count = 0; count < ROUND_COUNT; ++count) {
    uint32_t ref;
    REQUIRE(cutover_grant_page(peer, (void*)page, true, &ref) == CUTOVER_OK);
    REQUIRE(cutover_revoke_grant(ref) == CUTOVER_OK);
  }
}

static const struct {
  const char* name;
  void (*run)(cutover_vm peer);
} checks[] = {
    {"grant-page", grant_page},
    {"grant-and-revoke", grant_and_revoke},
    {"write-without-reading", write_without_reading},
    {"write-and-crash", write_and_crash},
    {"wait-for-each-write", wait_for_each_write},
    {"notify-after-write", notify_after_write},
    {"write-after-bind", write_after_bind},
    {"check-word-order", check_word_order},
    {"write-ordered-words", write_ordered_words},
    {"call-beside-stalled-peer", call_beside_stalled_peer},
    {"free-pending-ports", free_pending_ports},
    {"rebind-to-missing-vm", rebind_to_missing_vm},
    {"read-and-sleep", read_and_sleep},
    {"fill-grant-table", fill_grant_table},
};

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 3);
  for (size_t index = 0; index < sizeof(checks) / sizeof(*checks); ++index) {
    if (!is_equal(arguments[1], checks[index].name)) continue;
    checks[index].run(wait_for_vm(arguments[2]));
    return 0;
  }
  return 2;
}
