#include "queues.h"

#include <string.h>

#include "accounts.h"
#include "machine.h"
#include "port_set.h"

#define CALL_OVERHEAD_BYTES 64
#define MIN_POLL_NS 10000
// A poll that has not read the clock for this long was preempted.
#define MIN_PREEMPTION_NS 5000
// More failures than the poll time takes to grow from its minimum to its maximum.
#define MAX_FAILED_POLL_COUNT 8
#define POLL_BACKOFF_NS 20000000
#define BACKLOG_POLL_NS 100000

// A call's cookie.
struct call_context {
  // A cutover_request if `has_request`, and otherwise the output.
  void* pointer;
  account_index account;
  // Of the VM to which a rebind sends its close.
  account_index old_account;
  uint16_t size_bytes;
  // An abi_kind.
  uint8_t kind;
  bool has_request;
};
_Static_assert(sizeof(struct call_context) == 16, "a cookie has 16 bytes");

static struct port_set pending_ports;
static struct port_set changed_ports;
// A close or rebind is queued, and the daemon has yet to report its start.
static bool is_start_awaited;
static cutover_result start_result;
// The port of that close, or 0.
static uint32_t closing_port;
static bool has_new_event;
static int64_t poll_ns;
// By how many the failed polls outnumber the others, and the end of the backoff that they caused.
static int failed_poll_count;
static int64_t poll_backoff_end;
// The tail of the calls after the last synchronous one.
static uint32_t synchronous_call_end;

void (*cutover_event_observer)(const struct abi_message* event, cutover_request* request);

static void ring_doorbell(void) {
  STORE(CONTROL->is_daemon_waiting, 0);
  signal_doorbell();
}

static void wake_daemon(void) {
  if (LOAD(CONTROL->is_daemon_waiting) != 0) ring_doorbell();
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

static void discard_port_events(uint32_t port) {
  erase_port(&pending_ports, port);
  erase_port(&changed_ports, port);
}

static cutover_result set_result(cutover_request* request, cutover_result result) {
  if (request != NULL) *request = (cutover_request){.is_done = true, .result = result};
  return result;
}

cutover_result cutover_finish_request(cutover_request* request, cutover_result result) {
  has_new_event = true;
  return set_result(request, result);
}

static cutover_request* complete_call(const struct abi_message* event, uint32_t payload_index) {
  struct call_context context;
  memcpy(&context, event->cookie, sizeof(context));
  cutover_refund_account(context.account, context.size_bytes);
  cutover_refund_account(context.old_account, context.size_bytes);
  // A refused rebind frees its port with no close.
  if ((context.kind == ABI_ALLOCATE_PORT || context.kind == ABI_LISTEN ||
       context.kind == ABI_ACCEPT) &&
      event->argument == CUTOVER_OK) {
    discard_port_events(event->target);
  }
  cutover_request* request = context.has_request ? context.pointer : NULL;
  void* output = request != NULL ? request->output : context.pointer;
  if (output != NULL && event->argument == CUTOVER_OK) {
    if (context.kind == ABI_READ || context.kind == ABI_ACCEPT) {
      read_event_bytes(payload_index, output, event->payload_bytes);
    } else if (context.kind == ABI_FIND_VM) {
      *(cutover_vm*)output = event->remote;
    } else {
      *(uint32_t*)output = event->target;
    }
  }
  set_result(request, event->argument);
  return abi_is_local(context.kind) ? NULL : request;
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
      insert_port(&pending_ports, event.target);
    } else if (event.kind == ABI_PORT_CHANGED) {
      insert_port(&changed_ports, event.target);
    } else if (event.kind == ABI_COMPLETION) {
      request = complete_call(&event, head);
    } else if (event.kind == ABI_STARTED && is_start_awaited) {
      is_start_awaited = false;
      start_result = event.argument;
      if (event.argument == CUTOVER_OK) discard_port_events(closing_port);
    }
    if (cutover_event_observer != NULL) cutover_event_observer(&event, request);
    head += event.payload_bytes;
  }
  has_new_event = true;
  STORE(CONTROL->events.head, head);
  if (LOAD(CONTROL->has_event_backlog) != 0) wake_daemon();
}

static uint32_t get_unread_call_bytes(void) {
  return CONTROL->calls.tail - LOAD(CONTROL->calls.head);
}

static bool has_call_space(uint32_t size) {
  return ABI_QUEUE_BYTES - get_unread_call_bytes() >= size;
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

// On a core that the daemon shares, a poll only delays its event, which arrives once the guest
// sleeps or is preempted. No poll time then succeeds, so the guest stops polling for a while.
static void count_poll(bool has_failed, int64_t now) {
  if (!has_failed) {
    failed_poll_count -= failed_poll_count > 0;
  } else if (++failed_poll_count == MAX_FAILED_POLL_COUNT) {
    failed_poll_count = 0;
    poll_ns = 0;
    poll_backoff_end = now + POLL_BACKOFF_NS;
  }
}

// A daemon that batches may leave any other call unread, although it has a core.
static bool has_unread_synchronous_call(void) {
  return CONTROL->calls.tail - synchronous_call_end < get_unread_call_bytes();
}

// Returns the time at its end. It fails if a synchronous call stayed unread while the guest ran.
static int64_t poll_for_daemon(int64_t start_time, int64_t deadline, uint32_t call_bytes) {
  if (poll_ns == 0 || !must_wait(call_bytes)) return start_time;
  bool has_unread_call = has_unread_synchronous_call();
  bool was_preempted = false;
  for (int64_t now = start_time;;) {
    const int64_t previous_time = now;
    __builtin_ia32_pause();
    const bool has_ended = !must_wait(call_bytes) || now - start_time >= poll_ns;
    const bool had_unread_call = has_unread_call;
    has_unread_call = has_unread_synchronous_call();
    now = cutover_get_time();
    was_preempted |= had_unread_call && now - previous_time >= MIN_PREEMPTION_NS;
    if (now >= deadline) return now;
    if (has_ended) {
      count_poll(was_preempted || has_unread_call, now);
      return now;
    }
  }
}

// Waits until an event, `deadline`, or `call_bytes` of free space. It may return earlier. A move
// clears the futex, so a wait that began on another host ends.
static void wait_for_daemon(int64_t deadline, uint32_t call_bytes) {
  const int64_t start_time = cutover_get_time();
  CONTROL->poll_ns = poll_ns;
  const int64_t now = poll_for_daemon(start_time, deadline, call_bytes);
  STORE(CONTROL->is_guest_waiting, 1);
  if (must_wait(call_bytes) && now < deadline) {
    wait_on_futex(&CONTROL->is_guest_waiting, 1,
                  deadline == CUTOVER_NO_DEADLINE ? INT64_MAX : deadline - now);
    if (now >= poll_backoff_end) {
      adapt_poll_time(must_wait(call_bytes) ? INT64_MAX : cutover_get_time() - start_time);
    }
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

uint32_t cutover_take_pending(void) {
  if (pending_ports.count == 0) process_events();
  return take_port(&pending_ports);
}

uint32_t cutover_take_changed_port(void) {
  if (changed_ports.count == 0) process_events();
  return take_port(&changed_ports);
}

bool cutover_has_queued_call(cutover_vm remote) {
  if (!cutover_has_account(remote)) return false;
  process_events();
  return cutover_has_account(remote);
}

bool cutover_is_blocked(cutover_vm remote) {
  if (cutover_get_call_capacity(remote) > 0) return false;
  process_events();
  return cutover_get_call_capacity(remote) == 0;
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
  // A daemon that batches would otherwise read one queue of calls a batch.
  if (get_unread_call_bytes() - ABI_DOORBELL_BYTES < size) ring_doorbell();
}

void cutover_submit_trace(const void* payload, uint32_t size, bool is_urgent) {
  push_call(&(struct abi_message){.kind = ABI_TRACE, .payload_bytes = size}, payload);
  if (is_urgent) wake_daemon();
}

// The daemon executes every call that was queued before it reported a backlog, and may hold a later
// one until the guest has read its events. It wakes no guest when it clears the flag.
static void drain_event_backlog(void) {
  while (LOAD(CONTROL->has_event_backlog) != 0) {
    wake_daemon();
    wait_for_daemon(cutover_get_time() + BACKLOG_POLL_NS, UINT32_MAX);
  }
}

static cutover_result submit_call(struct abi_message call, cutover_vm old_remote,
                                  const void* payload, void* output, cutover_request* request) {
  struct call_context context = {
      .pointer = request != NULL ? request : output,
      .size_bytes = CALL_OVERHEAD_BYTES + call.payload_bytes + call.read_bytes,
      .kind = call.kind,
      .has_request = request != NULL};
  if (!abi_is_local(call.kind)) {
    const bool has_old_remote = old_remote != call.remote;
    if (cutover_is_blocked(call.remote) || (has_old_remote && cutover_is_blocked(old_remote))) {
      return set_result(request, CUTOVER_WOULD_BLOCK);
    }
    context.account = cutover_charge_account(call.remote, context.size_bytes);
    if (has_old_remote)
      context.old_account = cutover_charge_account(old_remote, context.size_bytes);
  }
  if (request != NULL) *request = (cutover_request){.output = output};
  memcpy(call.cookie, &context, sizeof(context));
  push_call(&call, payload);
  // A daemon that batches asks for no doorbell, and would find the call only with its next batch.
  if (abi_is_synchronous(&call)) {
    synchronous_call_end = CONTROL->calls.tail;
    ring_doorbell();
  } else {
    wake_daemon();
  }
  drain_event_backlog();
  return CUTOVER_OK;
}

cutover_result cutover_submit_call(struct abi_message call, const void* payload, void* output,
                                   cutover_request* request) {
  return submit_call(call, call.remote, payload, output, request);
}

void cutover_submit_unordered_notify(cutover_port port) {
  const struct call_context context = {.kind = ABI_NOTIFY};
  struct abi_message call = {.kind = ABI_NOTIFY, .remote = port.remote, .target = port.number};
  memcpy(call.cookie, &context, sizeof(context));
  push_call(&call, NULL);
  wake_daemon();
  drain_event_backlog();
}

// Sets `start_result` to CUTOVER_OK only if the call has taken effect on the guest's own port.
static cutover_result submit_and_wait_for_start(struct abi_message call, cutover_vm old_remote,
                                                cutover_request* request) {
  call.reports_start = 1;
  is_start_awaited = true;
  const cutover_result result = submit_call(call, old_remote, NULL, NULL, request);
  if (result != CUTOVER_OK) {
    is_start_awaited = false;
    start_result = result;
  }
  while (is_start_awaited) cutover_wait_for_event();
  return result;
}

cutover_result cutover_submit_rebind(struct abi_message call, cutover_vm* port_remote,
                                     cutover_request* request) {
  closing_port = 0;
  const cutover_result result = submit_and_wait_for_start(call, *port_remote, request);
  if (start_result == CUTOVER_OK) *port_remote = call.remote;
  return result;
}

// Of the port's ABI_PENDING events, those before ABI_STARTED precede the close. Its completion
// cannot tell them apart, because the number may be in use again by then.
cutover_result cutover_submit_close(struct abi_message call, cutover_request* request) {
  closing_port = call.target;
  return submit_and_wait_for_start(call, call.remote, request);
}
