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

// True while a queued grant access to `remote` may be unfinished. A direct one would overtake it.
bool cutover_has_queued_access(cutover_vm remote);

// True if a call to `remote` would end with CUTOVER_WOULD_BLOCK.
bool cutover_is_blocked(cutover_vm remote);

// It may return early. Unlike cutover_wait_until, it leaves the event for that function to report.
void cutover_wait_for_event(void);

static inline cutover_result finish_request(cutover_request* request, cutover_result result) {
  if (request != NULL) *request = (cutover_request){.is_done = true, .result = result};
  return result;
}
