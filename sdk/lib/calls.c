// The calls that always go through the daemon.

#include <string.h>

#include "queues.h"

cutover_result cutover_run_call(struct abi_message call, const void* payload, void* output) {
  cutover_request request;
  cutover_submit_call(call, payload, output, &request);
  return cutover_wait_for_request(&request);
}

static struct abi_message make_call(enum abi_kind kind, cutover_vm remote, uint32_t target,
                                    uint32_t argument) {
  return (struct abi_message){
      .kind = kind, .remote = remote, .target = target, .argument = argument};
}

cutover_result cutover_find_vm(const char* name, cutover_vm* vm) {
  const struct abi_message call = {.kind = ABI_FIND_VM,
                                   .payload_bytes = strnlen(name, CUTOVER_PAGE_SIZE)};
  return cutover_run_call(call, name, vm);
}

cutover_result cutover_allocate_port(cutover_vm remote, cutover_port* port) {
  port->remote = remote;
  return cutover_run_call(make_call(ABI_ALLOCATE_PORT, remote, 0, 0), NULL, &port->number);
}

cutover_result cutover_listen(cutover_port* listener) {
  *listener = (cutover_port){0};
  return cutover_run_call(make_call(ABI_LISTEN, 0, 0, 0), NULL, &listener->number);
}

cutover_result cutover_accept(cutover_port listener, cutover_connection* connection) {
  struct abi_connection accepted;
  const cutover_result result =
      cutover_run_call(make_call(ABI_ACCEPT, 0, listener.number, 0), NULL, &accepted);
  if (result != CUTOVER_OK) return result;
  connection->port = (cutover_port){accepted.remote, accepted.port};
  connection->remote_port = accepted.remote_port;
  memcpy(connection->name, accepted.name, sizeof(connection->name));
  return result;
}

cutover_port_state cutover_get_port_state(uint32_t port) {
  _Static_assert((int)CUTOVER_PORT_REMOTE_GONE == (int)ABI_PORT_REMOTE_GONE, "the values match");
  uint32_t state = CUTOVER_PORT_FREE;
  cutover_run_call(make_call(ABI_GET_PORT_STATE, 0, port, 0), NULL, &state);
  return state;
}

cutover_result cutover_set_port_mask(uint32_t port, bool is_masked) {
  return cutover_run_call(make_call(ABI_MASK, 0, port, is_masked), NULL, NULL);
}

cutover_result cutover_grant_page(cutover_vm remote, void* page, bool is_writable, uint32_t* ref) {
  const uint64_t offset = (uint64_t)page - ABI_MEMORY_ADDRESS;
  if (offset % CUTOVER_PAGE_SIZE != 0 || offset >= ABI_MAX_MEMORY_BYTES) {
    return CUTOVER_OUT_OF_BOUNDS;
  }
  return cutover_run_call(make_call(ABI_GRANT, remote, offset / CUTOVER_PAGE_SIZE, is_writable),
                          NULL, ref);
}

cutover_result cutover_revoke_grant(uint32_t ref) {
  return cutover_run_call(make_call(ABI_REVOKE, 0, ref, 0), NULL, NULL);
}

cutover_result cutover_bind_port(cutover_vm remote, uint32_t remote_port, cutover_port* port,
                                 cutover_request* request) {
  *port = (cutover_port){.remote = remote};
  return cutover_submit_call(make_call(ABI_BIND, remote, 0, remote_port), NULL, &port->number,
                             request);
}

cutover_result cutover_connect(cutover_vm remote, uint32_t listener, cutover_port* port,
                               cutover_request* request) {
  *port = (cutover_port){.remote = remote};
  return cutover_submit_call(make_call(ABI_BIND, remote, 1, listener), NULL, &port->number,
                             request);
}

cutover_result cutover_rebind_port(cutover_port* port, cutover_vm remote, uint32_t remote_port,
                                   cutover_request* request) {
  return cutover_submit_rebind(make_call(ABI_REBIND, remote, port->number, remote_port),
                               &port->remote, request);
}

cutover_result cutover_close_port(cutover_port port, cutover_request* request) {
  return cutover_submit_close(make_call(ABI_CLOSE, port.remote, port.number, 0), request);
}

cutover_result cutover_notify_port(cutover_port port, cutover_request* request) {
  return cutover_submit_call(make_call(ABI_NOTIFY, port.remote, port.number, 0), NULL, NULL,
                             request);
}

cutover_result cutover_map_grant(cutover_vm remote, uint32_t ref, cutover_mapping* mapping,
                                 cutover_request* request) {
  *mapping = (cutover_mapping){.remote = remote};
  return cutover_submit_call(make_call(ABI_MAP, remote, ref, 0), NULL, &mapping->handle, request);
}
