// Usage: block-backend NAME_PATTERN SIZE_MIB
//
// Serves a disk of SIZE_MIB to each VM that connects and whose name matches the shell pattern. See
// docs/native-guests.md.

#include <fnmatch.h>

#include "block_channel.h"
#include "require.h"

// Each kind of event gets a bounded turn, so that none starves another. An accept or a change costs
// several synchronous calls.
#define MAX_PENDING_BATCH_SIZE 256
#define MAX_SYNCHRONOUS_BATCH_SIZE 32

typedef struct {
  // Null if the port has no channel.
  block_channel* channel;
  bool is_blocked;
  bool is_listed;
  uint32_t next_listed_port;
} port_entry;

// By port number.
static port_entry* ports;
static uint32_t port_capacity;
// A list that has each blocked port.
static uint32_t first_listed_port;

static cutover_port listener;
static bool may_accept;
static const char* name_pattern;
static uint32_t block_count;

static port_entry* reserve_entry(uint32_t port) {
  if (port >= port_capacity) {
    port_entry* entries = reallocarray(ports, 2 * (size_t)port, sizeof(*ports));
    if (entries == NULL) return NULL;
    ports = entries;
    while (port_capacity < 2 * port) ports[port_capacity++] = (port_entry){0};
  }
  return &ports[port];
}

static bool has_channel(uint32_t port) {
  return port < port_capacity && ports[port].channel != NULL;
}

static bool add_channel(const cutover_connection* connection) {
  port_entry* entry = reserve_entry(connection->port.number);
  block_disk* disk = entry == NULL ? NULL : acquire_disk(connection, block_count);
  if (disk == NULL) return false;
  entry->channel = create_channel(connection, disk);
  if (entry->channel == NULL) release_disk(disk);
  return entry->channel != NULL;
}

static bool accept_connection(void) {
  cutover_connection connection;
  may_accept = may_accept && cutover_accept(listener, &connection) == CUTOVER_OK;
  if (!may_accept) return false;
  const char* error = "memory is exhausted";
  if (connection.name[0] == '\0' || fnmatch(name_pattern, connection.name, 0) != 0) {
    error = "its name does not match";
  } else if (connection.remote_port >= BLOCK_OFFER_COUNT) {
    error = "it has too many ports";
  } else if (add_channel(&connection)) {
    return true;
  }
  printf("refused %s: %s\n", connection.name, error);
  while (cutover_close_port(connection.port, NULL) == CUTOVER_WOULD_BLOCK) {
    cutover_wait_until(CUTOVER_NO_DEADLINE);
  }
  return true;
}

static void run_port(uint32_t port) {
  if (!has_channel(port)) return;
  port_entry* entry = &ports[port];
  const channel_status status = run_channel(entry->channel);
  if (status == CHANNEL_FREED) entry->channel = NULL;
  entry->is_blocked = status == CHANNEL_BLOCKED;
  if (!entry->is_blocked || entry->is_listed) return;
  entry->is_listed = true;
  entry->next_listed_port = first_listed_port;
  first_listed_port = port;
}

static void run_blocked_ports(void) {
  uint32_t next_port = first_listed_port;
  first_listed_port = 0;
  for (uint32_t port; (port = next_port) != 0;) {
    next_port = ports[port].next_listed_port;
    ports[port].is_listed = false;
    if (ports[port].is_blocked) run_port(port);
  }
}

static bool handle_pending_port(void) {
  const uint32_t port = cutover_take_pending();
  may_accept |= port == listener.number;
  run_port(port);
  return port != 0;
}

static bool handle_changed_port(void) {
  const uint32_t port = cutover_take_changed_port();
  if (has_channel(port) && cutover_get_port_state(port) != CUTOVER_PORT_BOUND) {
    disconnect_channel(ports[port].channel);
    run_port(port);
  }
  return port != 0;
}

// `handle_event` returns false if it found no event. Returns true if some may remain.
static bool run_batch(bool (*handle_event)(void), int max_count) {
  while (max_count > 0 && handle_event()) --max_count;
  return max_count == 0;
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 3);
  name_pattern = arguments[1];
  block_count = strtol(arguments[2], NULL, 10) * (1 << 20) / BLOCK_BYTES;
  REQUIRE(block_count > 0);
  REQUIRE(cutover_listen(&listener) == CUTOVER_OK && listener.number == BLOCK_LISTENER);
  for (;;) {
    bool is_busy = run_batch(handle_pending_port, MAX_PENDING_BATCH_SIZE);
    is_busy |= run_batch(accept_connection, MAX_SYNCHRONOUS_BATCH_SIZE);
    is_busy |= run_batch(handle_changed_port, MAX_SYNCHRONOUS_BATCH_SIZE);
    run_blocked_ports();
    const int64_t deadline =
        first_listed_port == 0 ? CUTOVER_NO_DEADLINE : cutover_get_time() + CHANNEL_RETRY_NS;
    cutover_wait_until(is_busy ? 0 : deadline);
  }
}
