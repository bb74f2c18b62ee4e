// Usage: call-sequence PEER_VM [SEED]
//
// Without a seed, it grants two pages and offers ports. With one, it makes a random sequence of
// calls to such a peer, several at a time, and prints checksums of their results and of the pending
// ports. The output must not depend on where the two VMs run, except for its last line.

#include "test_guest.h"

#define PORT_COUNT 4
#define MAPPING_COUNT 2
#define MAX_BATCH_SIZE 8
#define BATCH_COUNT 10000

struct call {
  cutover_request request;
  uint8_t bytes[CUTOVER_PAGE_SIZE];
  uint32_t read_bytes;
};

static cutover_vm peer;
static cutover_port ports[PORT_COUNT];
static cutover_mapping mappings[MAPPING_COUNT];
static uint64_t hash;
static uint64_t pending_port_sum;
static uint32_t direct_count;

static void offer_pages_and_ports(void) {
  static _Alignas(CUTOVER_PAGE_SIZE) uint8_t pages[MAPPING_COUNT][CUTOVER_PAGE_SIZE];
  memset(pages, 7, sizeof(pages));
  for (int index = 0; index < PORT_COUNT; ++index) {
    REQUIRE(cutover_allocate_port(peer, &ports[index]) == CUTOVER_OK);
  }
  for (uint32_t index = 0, ref; index < MAPPING_COUNT; ++index) {
    REQUIRE(cutover_grant_page(peer, pages[index], index == 0, &ref) == CUTOVER_OK);
  }
}

static void add_to_hash(uint64_t value) { hash = (hash ^ value) * 0x100000001b3 + 1; }

static uint32_t choose_size(void) {
  static const uint32_t limits[] = {1, 9, 520, CUTOVER_PAGE_SIZE + 1};
  const uint32_t limit = limits[random() % 4];
  return random() % limit;
}

static void start_access(struct call* call, bool is_write) {
  const cutover_mapping mapping = {peer, 1 + random() % (MAPPING_COUNT * 8 + 1) / 8};
  const uint32_t size = choose_size();
  const uint32_t offset = random() % (CUTOVER_PAGE_SIZE + 16 - size);
  if (is_write) {
    const uint8_t first_byte = random();
    for (uint32_t index = 0; index < size; ++index) call->bytes[index] = first_byte + index;
    cutover_write_grant(mapping, offset, call->bytes, size, &call->request);
  } else {
    call->read_bytes = size;
    cutover_read_grant(mapping, offset, call->bytes, size, &call->request);
  }
  direct_count += call->request.is_done && call->request.result == CUTOVER_OK;
}

// A call that allocates is awaited, since the time of its end decides which numbers are free.
static void start_call(struct call* call) {
  const uint32_t choice = random() % 32;
  const uint32_t index = random() % PORT_COUNT;
  call->read_bytes = 0;
  if (choice < 26) return start_access(call, choice % 2 == 0);
  if (choice < 29) {
    cutover_notify_port((cutover_port){peer, 1 + random() % (PORT_COUNT + 1)}, &call->request);
    return;
  }
  if (choice == 29) {
    cutover_unmap_grant(mappings[index % MAPPING_COUNT], NULL);
    cutover_map_grant(peer, 1 + index % MAPPING_COUNT, &mappings[index % MAPPING_COUNT],
                      &call->request);
  } else if (choice == 30) {
    cutover_close_port(ports[index], NULL);
    cutover_bind_port(peer, 1 + index, &ports[index], &call->request);
  } else {
    cutover_rebind_port(&ports[index], peer, 1 + index, &call->request);
  }
  REQUIRE(cutover_wait_for_request(&call->request) == CUTOVER_OK);
}

// As an event loop does, it sleeps before it looks at its requests.
static void run_batch(void) {
  static struct call calls[MAX_BATCH_SIZE];
  const int call_count = 1 + random() % MAX_BATCH_SIZE;
  for (int index = 0; index < call_count; ++index) start_call(&calls[index]);
  for (int index = 0; index < call_count;) {
    cutover_wait_until(CUTOVER_NO_DEADLINE);
    for (; index < call_count && calls[index].request.is_done; ++index) {
      const struct call* call = &calls[index];
      add_to_hash(call->request.result);
      if (call->request.result != CUTOVER_OK) continue;
      for (uint32_t offset = 0; offset < call->read_bytes; ++offset)
        add_to_hash(call->bytes[offset]);
    }
  }
  for (uint32_t port; (port = cutover_take_pending()) != 0;) pending_port_sum += 1UL << port * 12;
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count >= 2);
  peer = wait_for_vm(arguments[1]);
  if (argument_count == 2) {
    offer_pages_and_ports();
    return 0;
  }
  srandom(strtol(arguments[2], NULL, 10));
  for (int index = 0; index < MAPPING_COUNT; ++index) {
    mappings[index] = wait_for_mapping(peer, 1 + index);
  }
  for (int index = 0; index < PORT_COUNT; ++index) {
    cutover_request request;
    cutover_bind_port(peer, 1 + index, &ports[index], &request);
    REQUIRE(cutover_wait_for_request(&request) == CUTOVER_OK);
  }
  for (int count = 1; count <= BATCH_COUNT; ++count) {
    run_batch();
    if (count % 4 == 0) usleep(1000);
    if (count % 100 == 0) printf("%016lx %lx\n", hash, pending_port_sum);
  }
  printf("%u\n", direct_count);
}
