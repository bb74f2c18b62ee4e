// Usage: misbehaving MODE
//
// Breaks one rule of the guest ABI, after it has printed "ready".

#include "machine.h"
#include "signal_mask.h"
#include "test_guest.h"

static void flood_calls(void) {
  const struct abi_message call = {.kind = ABI_NOTIFY, .payload_bytes = 64 - sizeof(call)};
  for (size_t offset = 0; offset < ABI_QUEUE_BYTES; offset += 64) {
    memcpy(CONTROL->calls.bytes + offset, &call, sizeof(call));
  }
  for (;; signal_doorbell())
    STORE(CONTROL->calls.tail, LOAD(CONTROL->calls.head) + ABI_QUEUE_BYTES);
}

// It claims to be paused, and goes on storing to its memory.
static void forge_pause(void) {
  block_signal(ABI_PAUSE_SIGNAL);
  static volatile uint64_t store_count;
  for (;; ++store_count) {
    if (LOAD(CONTROL->is_paused) == 1) continue;
    STORE(CONTROL->is_paused, 1);
    signal_doorbell();
  }
}

// It waits for a VM "start", and then makes ids that no VM has its peers until the host refuses.
static void name_peers(void) {
  wait_for_vm("start");
  cutover_port port;
  for (cutover_vm id = 1; cutover_allocate_port(id, &port) == CUTOVER_OK; ++id) {
    cutover_request request;
    cutover_close_port(port, &request);
    cutover_wait_for_request(&request);
  }
  puts("refused");
}

// It offers as many ports as its table holds to a VM "start".
static void fill_ports(void) {
  const cutover_vm peer = wait_for_vm("start");
  cutover_port port;
  while (cutover_allocate_port(peer, &port) == CUTOVER_OK) continue;
  puts("refused");
  for (;;) sleep(1000000);
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 2);
  const char* mode = arguments[1];
  if (strncmp(mode, "block-signals", strlen("block-signals")) == 0) block_signal(ABI_PAUSE_SIGNAL);
  puts("ready");
  if (is_equal(mode, "exit")) return 7;
  if (is_equal(mode, "abort")) abort();
  if (is_equal(mode, "write-text")) *(volatile char*)main = 0;
  if (is_equal(mode, "forbidden-call")) call_kernel(SYS_getppid, 0, 0, 0, 0);
  if (is_equal(mode, "block-signals-and-sleep")) sleep(1000000);
  if (is_equal(mode, "forge-pause")) forge_pause();
  if (is_equal(mode, "flood-calls")) flood_calls();
  if (is_equal(mode, "name-peers")) name_peers();
  if (is_equal(mode, "fill-ports")) fill_ports();
  if (is_equal(mode, "corrupt-queue")) {
    memset(&CONTROL->calls, 0xab, sizeof(CONTROL->calls));
    signal_doorbell();
  }
  if (is_equal(mode, "corrupt-events")) {
    STORE(CONTROL->events.head, 1);
    signal_doorbell();
  }
  while (is_equal(mode, "forge-dirty-log")) {
    memset(CONTROL->dirty_pages, 0xff, CONTROL->memory_bytes / ABI_PAGE_SIZE / 8);
    for (int index = 0; index < 64; ++index) STORE(CONTROL->dirty_summary[index], UINT64_MAX);
  }
  for (;;) continue;
}
