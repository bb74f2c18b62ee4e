// The guest's end of the call and event queues.
#pragma once

#include "abi.h"
#include "cutover.h"

// If set, it sees each event after the SDK has. `request` is null unless the event completes a call
// to another VM.
extern void (*cutover_event_observer)(const struct abi_message* event, cutover_request* request);

int64_t cutover_get_host_time(void);

// Queues an ABI_TRACE. Unless `is_urgent`, the daemon reads it when it next runs this guest's
// calls.
void cutover_submit_trace(const void* payload, uint32_t size, bool is_urgent);

// Queues `call` and waits for its result.
cutover_result cutover_run_call(struct abi_message call, const void* payload, void* output);

// Queues `call`. `output`, unless null, receives the bytes of a read, or else the call's value.
cutover_result cutover_submit_call(struct abi_message call, const void* payload, void* output,
                                   cutover_request* request);

// Queues an ABI_NOTIFY that no account counts, so later direct accesses may overtake it. The caller
// must bound how many are unfinished.
void cutover_submit_unordered_notify(cutover_port port);

// As cutover_submit_call, for an ABI_REBIND that closes a binding to `*port_remote`. It sets
// that to the new VM if the call has started.
cutover_result cutover_submit_rebind(struct abi_message call, cutover_vm* port_remote,
                                     cutover_request* request);

// As cutover_submit_call, for an ABI_CLOSE. When it returns, the port's pending bit is discarded.
cutover_result cutover_submit_close(struct abi_message call, cutover_request* request);

// True while a queued call to `remote` may be unfinished. A direct access would overtake it.
bool cutover_has_queued_call(cutover_vm remote);

// True if a call to `remote` would end with CUTOVER_WOULD_BLOCK.
bool cutover_is_blocked(cutover_vm remote);

// It may return early. Unlike cutover_wait_until, it leaves the event for that function to report.
void cutover_wait_for_event(void);

// Ends a call, so that the next cutover_wait_until does not sleep. Returns `result`.
cutover_result cutover_finish_request(cutover_request* request, cutover_result result);

static inline void cutover_wait_until_unblocked(cutover_vm remote) {
  while (cutover_is_blocked(remote)) cutover_wait_for_event();
}
