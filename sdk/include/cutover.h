// The Cutover guest SDK. A guest is a static, single-threaded x86-64 program with an ordinary
// main(). It may be moved to another host at any instruction, and needs no code for that. The C
// library's heap, standard output, clocks and sleeps work. See docs/native-guests.md.
#ifndef CUTOVER_H_
#define CUTOVER_H_

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define CUTOVER_PAGE_SIZE 4096
#define CUTOVER_NO_DEADLINE INT64_MAX

typedef enum {
  CUTOVER_OK,
  // 512 KiB of calls to that VM, or calls to 8,192 other VMs, are unfinished. Nothing happened:
  // call cutover_wait_until and retry.
  CUTOVER_WOULD_BLOCK,
  CUTOVER_INVALID_PORT,
  CUTOVER_PORT_NOT_BOUND,
  CUTOVER_PORT_NOT_OFFERED,
  CUTOVER_CLOSED_BUT_BIND_REFUSED,
  CUTOVER_INVALID_GRANT,
  CUTOVER_GRANT_IN_USE,
  CUTOVER_READ_ONLY,
  CUTOVER_INVALID_HANDLE,
  CUTOVER_OUT_OF_BOUNDS,
  CUTOVER_TABLE_FULL,
  CUTOVER_REMOTE_GONE,
  CUTOVER_OUTCOME_UNKNOWN,
} cutover_result;

typedef uint64_t cutover_vm;

// Port numbers, grant references and mapping handles start at 1, and each allocation takes the
// lowest that is free, so two programs can agree on them in advance.
typedef struct {
  cutover_vm remote;
  uint32_t number;
} cutover_port;

typedef struct {
  cutover_vm remote;
  uint32_t handle;
} cutover_mapping;

typedef enum {
  CUTOVER_PORT_FREE,
  CUTOVER_PORT_LISTENING,
  // It is offered and was never bound, or its own bind has not ended.
  CUTOVER_PORT_UNBOUND,
  CUTOVER_PORT_BOUND,
  // The peer has closed its end, and may bind this one again.
  CUTOVER_PORT_CLOSED,
  // The peer was destroyed, or its host died and was fenced. This is permanent.
  CUTOVER_PORT_REMOTE_GONE,
} cutover_port_state;

typedef struct {
  // `port.remote` is the peer, for grants and mappings too.
  cutover_port port;
  uint32_t remote_port;
  // From the directory, so the peer cannot forge it. It may be empty if the peer is gone.
  char name[64];
} cutover_connection;

// The progress of one call to another VM. It must stay valid until `is_done`, which changes only
// inside SDK functions.
typedef struct {
  bool is_done;
  cutover_result result;
  // Private.
  void* output;
} cutover_request;

// Time and events

// Nanoseconds from an arbitrary start. It never decreases, and continues across a move.
int64_t cutover_get_time(void);

// Sleeps until `deadline`, unless a request ends or a port becomes pending or changes, or one has
// since the last call. A deadline of 0 only polls.
void cutover_wait_until(int64_t deadline);
cutover_result cutover_wait_for_request(cutover_request* request);

// Clears the pending bit of one port and returns its number, or 0 if no port is pending.
uint32_t cutover_take_pending(void);
// Likewise for the ports that a peer has bound or closed, or whose peer is gone. The changes of one
// port coalesce, so call cutover_get_port_state. Masks do not apply.
uint32_t cutover_take_changed_port(void);

// Calls that have ended when they return

// CUTOVER_REMOTE_GONE if no VM has that name now. A call may take 20 ms, so a loop needs no delay.
cutover_result cutover_find_vm(const char* name, cutover_vm* vm);
// Offers a new port for `remote` to bind.
cutover_result cutover_allocate_port(cutover_vm remote, cutover_port* port);
cutover_port_state cutover_get_port_state(uint32_t port);
// Allocates a port to which any VM can connect, any number of times. Closing it also closes the
// connections that it has not accepted.
cutover_result cutover_listen(cutover_port* listener);
// Allocates a port for a connection. After CUTOVER_WOULD_BLOCK, `listener` becomes pending when
// another may be ready. The port is pending if the peer has notified it, and changed if the peer
// has closed it. To refuse a peer, close the port.
cutover_result cutover_accept(cutover_port listener, cutover_connection* connection);
// Notifications that arrive while a port is masked make it pending when it is unmasked.
cutover_result cutover_set_port_mask(uint32_t port, bool is_masked);
// `page` is any page-aligned address in the program's memory.
cutover_result cutover_grant_page(cutover_vm remote, void* page, bool is_writable, uint32_t* ref);
cutover_result cutover_revoke_grant(uint32_t ref);

// Calls to another VM
//
// They take effect once, and in order for each remote VM, even if the program ends first. A result
// other than CUTOVER_OK means that the call was not started. In both cases `request`, which may be
// null, receives the final result. Outputs must stay valid until the call ends.

// The bytes of further calls to `remote` that will neither wait nor end with CUTOVER_WOULD_BLOCK. A
// call takes 64 and its data. A backend checks it, so that one unreachable peer delays no other.
uint32_t cutover_get_call_capacity(cutover_vm remote);

cutover_result cutover_bind_port(cutover_vm remote, uint32_t remote_port, cutover_port* port,
                                 cutover_request* request);
// Binds to a listening port, and ends before the peer accepts. CUTOVER_PORT_NOT_OFFERED if that
// port does not listen, and CUTOVER_TABLE_FULL if the peer has yet to accept 64 connections of this
// VM, or 1,024 in all. When a program that has listened or connected ends, its ports and mappings
// are freed.
cutover_result cutover_connect(cutover_vm remote, uint32_t listener, cutover_port* port,
                               cutover_request* request);
cutover_result cutover_rebind_port(cutover_port* port, cutover_vm remote, uint32_t remote_port,
                                   cutover_request* request);
// It discards the port's pending bit.
cutover_result cutover_close_port(cutover_port port, cutover_request* request);
cutover_result cutover_notify_port(cutover_port port, cutover_request* request);
cutover_result cutover_map_grant(cutover_vm remote, uint32_t ref, cutover_mapping* mapping,
                                 cutover_request* request);
cutover_result cutover_unmap_grant(cutover_mapping mapping, cutover_request* request);

// While both VMs share a host and no call to the granter is unfinished, these are plain loads and
// stores on its page, and end at once. A write copies `bytes` before it returns. An aligned access
// of 4 bytes is atomic, and any access of up to 512 bytes copies its aligned 8-byte words
// atomically and in ascending order.
cutover_result cutover_write_grant(cutover_mapping mapping, uint32_t offset, const void* bytes,
                                   uint32_t size, cutover_request* request);
cutover_result cutover_read_grant(cutover_mapping mapping, uint32_t offset, void* bytes,
                                  uint32_t size, cutover_request* request);

// Duplex rings
//
// Each end grants the other a zeroed, writable page, and receives slots in it. One end sends
// requests, and the other sends one response for each, in any order. Between hosts, a request and
// its response take one round trip. So does their data, if the sender writes it with
// cutover_write_grant before it sends the slot. These functions wait, instead of failing with
// CUTOVER_WOULD_BLOCK.

#define CUTOVER_MAX_DUPLEX_SLOT_BYTES 504

// Its fields are private.
typedef struct {
  const uint64_t* own_page;
  cutover_mapping peer_page;
  cutover_port port;
  uint64_t sent_count, received_count;
  uint32_t slot_bytes, unflushed_count;
} cutover_duplex_ring;

// A slot takes `slot_bytes`, rounded up to 8, and 8 more of each page. CUTOVER_OUT_OF_BOUNDS if
// `slot_bytes` exceeds CUTOVER_MAX_DUPLEX_SLOT_BYTES.
cutover_result cutover_init_duplex_ring(cutover_duplex_ring* ring, const void* own_page,
                                        cutover_mapping peer_page, uint32_t slot_bytes,
                                        cutover_port port);
// Returns false if a page of requests is unanswered. It never does for a response.
bool cutover_send_slot(cutover_duplex_ring* ring, const void* slot);
// Notifies the peer of the slots that were sent. cutover_send_slot also does, after every few.
void cutover_flush_slots(cutover_duplex_ring* ring);
// After it returns false, the peer's flush of the next slot makes the port pending.
bool cutover_receive_slot(cutover_duplex_ring* ring, void* slot);

// Shared rings
//
// As in Xen, requests and responses share the slots of one page, which the frontend owns and grants
// writable. The backend grants nothing, but between hosts it needs a further round trip to fetch
// the requests. These functions also wait.

typedef struct {
  uint32_t request_producer;
  uint32_t request_event;
  uint32_t response_producer;
  uint32_t response_event;
  uint8_t padding[48];
  uint8_t slots[CUTOVER_PAGE_SIZE - 64];
} cutover_ring_page;

// The fields of both ends are private.
typedef struct {
  cutover_ring_page* page;
  cutover_port port;
  uint32_t slot_bytes, slot_count, request_producer, response_consumer;
} cutover_front_ring;

typedef struct {
  cutover_mapping mapping;
  cutover_port port;
  uint32_t slot_bytes, slot_count, request_producer, request_consumer;
  uint32_t response_producer, published_response_producer;
  bool needs_fetch, is_fetching;
  cutover_request fetch;
  cutover_ring_page copy;
} cutover_back_ring;

// A ring has the largest power of two of slots that fits. Call this before granting `page`.
void cutover_init_front_ring(cutover_front_ring* ring, cutover_ring_page* page, uint32_t slot_bytes,
                             cutover_port port);
// Returns false if the ring is full.
bool cutover_push_request(cutover_front_ring* ring, const void* slot);
// Publishes the pushed requests, and notifies the backend if it waits for them.
void cutover_flush_requests(cutover_front_ring* ring);
// After it returns false, the next response makes the port pending.
bool cutover_pop_response(cutover_front_ring* ring, void* slot);

void cutover_init_back_ring(cutover_back_ring* ring, cutover_mapping mapping, uint32_t slot_bytes,
                            cutover_port port);
// Call it when cutover_take_pending returns the ring's port.
void cutover_mark_ring_pending(cutover_back_ring* ring);
// After it returns false, call it again after each cutover_wait_until.
bool cutover_pop_request(cutover_back_ring* ring, void* slot);
// One for each popped request, in any order.
void cutover_push_response(cutover_back_ring* ring, const void* slot);
void cutover_flush_responses(cutover_back_ring* ring);

#ifdef __cplusplus
}
#endif

#endif  // CUTOVER_H_
