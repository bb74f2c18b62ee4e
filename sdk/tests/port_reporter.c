// It listens on port 1. Once a VM "start" exists, it offers that VM port 2, accepts connections,
// and prints every event. It exits when a VM named "exit" connects.

#include "test_guest.h"

static const char* const kStateNames[] = {"free",  "listening", "unbound",
                                          "bound", "closed",    "gone"};

static void print_state(uint32_t port) {
  printf("port %u %s\n", port, kStateNames[cutover_get_port_state(port)]);
}

static void accept_connections(cutover_port listener) {
  cutover_connection connection;
  while (cutover_accept(listener, &connection) == CUTOVER_OK) {
    if (is_equal(connection.name, "exit")) exit(0);
    printf("port %u accepted from '%s' port %u\n", connection.port.number, connection.name,
           connection.remote_port);
    cutover_notify_port(connection.port, NULL);
  }
}

int main(void) {
  cutover_port listener;
  cutover_port offered;
  cutover_connection connection;
  REQUIRE(cutover_listen(&listener) == CUTOVER_OK);
  print_state(listener.number);
  REQUIRE(cutover_allocate_port(wait_for_vm("start"), &offered) == CUTOVER_OK);
  REQUIRE(cutover_accept(offered, &connection) == CUTOVER_INVALID_PORT);
  REQUIRE(cutover_get_port_state(UINT32_MAX) == CUTOVER_PORT_FREE);
  print_state(offered.number);
  for (;; cutover_wait_until(CUTOVER_NO_DEADLINE)) {
    for (uint32_t port; (port = cutover_take_pending()) != 0;) {
      port == listener.number ? accept_connections(listener)
                              : (void)printf("port %u pending\n", port);
    }
    for (uint32_t port; (port = cutover_take_changed_port()) != 0;) print_state(port);
  }
}
