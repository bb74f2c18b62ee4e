#include "queues.h"

#include <string.h>

#include "machine.h"

// Half of a stream's send log, so that the daemon need not hold up the queue for one slow peer.
#define MAX_UNFINISHED_BYTES (512U << 10)
#define CALL_OVERHEAD_BYTES 64
#define ACCOUNT_COUNT 8192
#define MIN_POLL_NS 10000
#define PORT_WORD_COUNT (131072 / 64)

// The unfinished calls to the VMs whose ids are equal modulo ACCOUNT_COUNT.
struct account {
  uint32_t size_bytes;
  uint32_t access_count;
};

// A call's cookie.
struct call_context {
  // A cutover_request if `has_request`, and otherwise the output.
  void* pointer;
  uint16_t account_index;
  uint16_t size_bytes;
  bool is_access;
  bool has_request;
  bool is_lookup;
  bool is_remote;
};
_Static_assert(sizeof(struct call_context) == 16, "a cookie has 16 bytes");

static struct account accounts[ACCOUNT_COUNT];
static uint64_t pending_ports[PORT_WORD_COUNT];
static uint32_t pending_count;
static uint32_t pending_word_count;
static uint32_t last_taken_port;
static bool has_new_event;
static int64_t poll_ns;

void (*cutover_event_observer)(const struct abi_message* event, cutover_request* request);

static void wake_daemon(void) {
  if (LOAD(CONTROL->is_daemon_waiting) == 0) return;
  STORE(CONTROL->is_daemon_waiting, 0);
  signal_doorbell();
}

static uint32_t get_contiguous_bytes(uint32_t index, uint32_t size) {
  const uint32_t available = ABI_QUEUE_BYTES - index % ABI_QUEUE_BYTES;
  return size < available ? size : available;
}

static void read_event_bytes(uint32_t index, void* output, uint32_t size) {
  const uint32_t first = get_contiguous_bytes(index, size);
  memcpy(output, CONTROL->events.bytes + index % ABI_QUEUE_BYTES, first);
  memcpy((uint8_t*)output + first, CONTROL->events.bytes, size - first);
}

static void write_call_bytes(uint32_t index, const void* input, uint32_t size) {
  const uint32_t first = get_contiguous_bytes(index, size);
  memcpy(CONTROL->calls.bytes + index % ABI_QUEUE_BYTES, input, first);
  memcpy(CONTROL->calls.bytes, (const uint8_t*)input + first, size - first);
}

static void set_pending(uint32_t port) {
  const uint64_t mask = 1UL << port % 64;
  pending_count += (pending_ports[port / 64] & mask) == 0;
  pending_ports[port / 64] |= mask;
  if (port / 64 >= pending_word_count) pending_word_count = port / 64 + 1;
}

static cutover_request* complete_call(const struct abi_message* event, uint32_t payload_index) {
  struct call_context context;
  memcpy(&context, event->cookie, sizeof(context));
  accounts[context.account_index].size_bytes -= context.size_bytes;
  accounts[context.account_index].access_count -= context.is_access;
  cutover_request* request = context.has_request ? context.pointer : NULL;
  void* output = request != NULL ? request->output : context.pointer;
  if (output != NULL && event->argument == CUTOVER_OK) {
    if (context.is_access) {
      read_event_bytes(payload_index, output, event->payload_bytes);
    } else if (context.is_lookup) {
      *(cutover_vm*)output = event->remote;
    } else {
      *(uint32_t*)output = event->target;
    }
  }
  finish_request(request, event->argument);
  return context.is_remote ? request : NULL;
}

static void process_events(void) {
  const uint32_t tail = LOAD(CONTROL->events.tail);
  uint32_t head = CONTROL->events.head;
  if (head == tail) return;
  while (head != tail) {
    struct abi_message event;
    read_event_bytes(head, &event, sizeof(event));
    head += sizeof(event);
    cutover_request* request = NULL;
    if (event.kind == ABI_PENDING) {
      set_pending(event.target);
    } else if (event.kind == ABI_COMPLETION) {
      request = complete_call(&event, head);
    }
    if (cutover_event_observer != NULL) cutover_event_observer(&event, request);
    head += event.payload_bytes;
  }
  has_new_event = true;
  STORE(CONTROL->events.head, head);
  if (LOAD(CONTROL->has_event_backlog) != 0) wake_daemon();
}

static bool has_call_space(uint32_t size) {
  return ABI_QUEUE_BYTES - (CONTROL->calls.tail - LOAD(CONTROL->calls.head)) >= size;
}

static bool must_wait(uint32_t call_bytes) {
  return CONTROL->events.head == LOAD(CONTROL->events.tail) && !has_call_space(call_bytes);
}

// As KVM's halt polling does, it polls for longer after a sleep that polling could have avoided,
// and for less time after any other (journal/native-guests.md).
static void adapt_poll_time(int64_t wait_ns) {
  if (wait_ns > ABI_MAX_POLL_NS) {
    poll_ns = poll_ns > MIN_POLL_NS ? poll_ns / 2 : 0;
  } else if (poll_ns < ABI_MAX_POLL_NS) {
    poll_ns = poll_ns == 0 ? MIN_POLL_NS : poll_ns * 2;
  }
}

// Waits until an event, `deadline`, or `call_bytes` of free space. It may return earlier. A move
// clears the futex, so a wait that began on another host ends.
static void wait_for_daemon(int64_t deadline, uint32_t call_bytes) {
  const int64_t start_time = cutover_get_time();
  int64_t now = start_time;
  CONTROL->poll_ns = poll_ns;
  for (; must_wait(call_bytes) && now - start_time < poll_ns && now < deadline;
       now = cutover_get_time()) {
    __builtin_ia32_pause();
  }
  STORE(CONTROL->is_guest_waiting, 1);
  if (must_wait(call_bytes) && now < deadline) {
    wait_on_futex(&CONTROL->is_guest_waiting, 1,
                  deadline == CUTOVER_NO_DEADLINE ? INT64_MAX : deadline - now);
    adapt_poll_time(must_wait(call_bytes) ? INT64_MAX : cutover_get_time() - start_time);
  }
  STORE(CONTROL->is_guest_waiting, 0);
  process_events();
}

void cutover_wait_until(int64_t deadline) {
  process_events();
  while (!has_new_event && deadline > 0 &&
         (deadline == CUTOVER_NO_DEADLINE || cutover_get_time() < deadline)) {
    wait_for_daemon(deadline, UINT32_MAX);
  }
  has_new_event = false;
}

void cutover_wait_for_event(void) { wait_for_daemon(CUTOVER_NO_DEADLINE, UINT32_MAX); }

cutover_result cutover_wait_for_request(cutover_request* request) {
  while (!request->is_done) cutover_wait_for_event();
  return request->result;
}

// Round-robin, so that a busy port cannot starve a higher one.
uint32_t cutover_take_pending(void) {
  if (pending_count == 0) process_events();
  if (pending_count == 0) return 0;
  uint32_t index = last_taken_port / 64;
  uint64_t word = pending_ports[index] & (~1UL << last_taken_port % 64);
  while (word == 0) {
    index = (index + 1) % pending_word_count;
    word = pending_ports[index];
  }
  last_taken_port = index * 64 + __builtin_ctzl(word);
  pending_ports[index] &= ~(1UL << last_taken_port % 64);
  --pending_count;
  return last_taken_port;
}

bool cutover_has_queued_access(cutover_vm remote) {
  const struct account* account = &accounts[remote % ACCOUNT_COUNT];
  if (account->access_count > 0) process_events();
  return account->access_count > 0;
}

bool cutover_is_blocked(cutover_vm remote) {
  const struct account* account = &accounts[remote % ACCOUNT_COUNT];
  if (account->size_bytes >= MAX_UNFINISHED_BYTES) process_events();
  return account->size_bytes >= MAX_UNFINISHED_BYTES;
}

static void push_call(const struct abi_message* call, const void* payload) {
  const uint32_t size = sizeof(*call) + call->payload_bytes;
  while (!has_call_space(size)) {
    wake_daemon();
    wait_for_daemon(CUTOVER_NO_DEADLINE, size);
  }
  const uint32_t tail = CONTROL->calls.tail;
  write_call_bytes(tail, call, sizeof(*call));
  if (call->payload_bytes > 0) write_call_bytes(tail + sizeof(*call), payload, call->payload_bytes);
  STORE(CONTROL->calls.tail, tail + size);
}

void cutover_submit_trace(const void* payload, uint32_t size, bool is_urgent) {
  push_call(&(struct abi_message){.kind = ABI_TRACE, .payload_bytes = size}, payload);
  if (is_urgent) wake_daemon();
}

cutover_result cutover_submit_call(struct abi_message call, const void* payload, void* output,
                                   cutover_request* request) {
  const struct call_context context = {
      .pointer = request != NULL ? request : output,
      .account_index = call.remote % ACCOUNT_COUNT,
      .size_bytes = CALL_OVERHEAD_BYTES + call.payload_bytes + call.read_bytes,
      .is_access = call.kind == ABI_WRITE || call.kind == ABI_READ || call.kind == ABI_UNMAP,
      .has_request = request != NULL,
      .is_lookup = call.kind == ABI_FIND_VM,
      .is_remote = call.kind >= ABI_BIND};
  struct account* account = &accounts[context.account_index];
  if (context.is_remote && cutover_is_blocked(call.remote)) {
    return finish_request(request, CUTOVER_WOULD_BLOCK);
  }
  account->size_bytes += context.size_bytes;
  account->access_count += context.is_access;
  if (request != NULL) *request = (cutover_request){.output = output};
  memcpy(call.cookie, &context, sizeof(context));
  push_call(&call, payload);
  wake_daemon();
  return CUTOVER_OK;
}
