#include "block_frontend.h"

#include <sys/mman.h>
#include <unistd.h>

#include "require.h"

// For a backend that has yet to listen, or whose backlog is full.
#define CONNECT_TIMEOUT_NS 60000000000
#define CONNECT_INTERVAL_US 10000

typedef struct {
  cutover_port port;
  cutover_duplex_ring ring;
  // The ring page, and then the data pages.
  block_page* own_pages;
  cutover_mapping peer_pages[BLOCK_MAX_DEPTH];
} channel;

static _Alignas(CUTOVER_PAGE_SIZE) block_offer offers[BLOCK_OFFER_COUNT];
static channel* channels_by_port[BLOCK_OFFER_COUNT];
static channel* channels;
static uint32_t channel_depth;
// The channels of the latest request, which may not be flushed, and of the latest response.
static channel* sending_channel;
static channel* receiving_channel;
static const char* backend_name;
static bool is_disconnected;

// Returns a channel whose port was pending, or null once the backend has closed one or is gone.
static channel* wait_for_notification(void) {
  while (!is_disconnected) {
    uint32_t port = cutover_take_pending();
    if (port != 0) return channels_by_port[port];
    port = cutover_take_changed_port();
    if (port == 0) {
      cutover_wait_until(CUTOVER_NO_DEADLINE);
      continue;
    }
    const cutover_port_state state = cutover_get_port_state(port);
    is_disconnected = state != CUTOVER_PORT_BOUND;
    if (!is_disconnected) continue;
    printf("the backend %s %s\n", backend_name,
           state == CUTOVER_PORT_CLOSED ? "has closed the channel" : "is gone");
  }
  return NULL;
}

static cutover_port connect_port(cutover_vm backend) {
  const int64_t deadline = cutover_get_time() + CONNECT_TIMEOUT_NS;
  for (;; usleep(CONNECT_INTERVAL_US)) {
    cutover_port port;
    cutover_request request;
    cutover_connect(backend, BLOCK_LISTENER, &port, &request);
    const cutover_result result = cutover_wait_for_request(&request);
    if (result == CUTOVER_OK) return port;
    REQUIRE(result == CUTOVER_PORT_NOT_OFFERED || result == CUTOVER_TABLE_FULL);
    REQUIRE(cutover_get_time() < deadline);
  }
}

static void offer_pages(channel* self, cutover_vm backend) {
  self->own_pages = mmap(NULL, (1 + (size_t)channel_depth) * BLOCK_BYTES, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  REQUIRE(self->own_pages != MAP_FAILED);
  uint32_t last_ref = 0;
  for (uint32_t index = 0; index <= channel_depth; ++index) {
    REQUIRE(cutover_grant_page(backend, self->own_pages[index], true, &last_ref) == CUTOVER_OK);
  }
  self->port = connect_port(backend);
  REQUIRE(self->port.number < BLOCK_OFFER_COUNT);
  channels_by_port[self->port.number] = self;
  offers[self->port.number] = (block_offer){last_ref - channel_depth, channel_depth};
  cutover_notify_port(self->port, NULL);
}

static void map_backend_pages(channel* self) {
  const block_setup* setup = (const block_setup*)self->own_pages[1];
  while (__atomic_load_n(&setup->ring_ref, __ATOMIC_ACQUIRE) == 0) {
    REQUIRE(wait_for_notification() != NULL);
  }
  cutover_request requests[BLOCK_MAX_DEPTH], ring_request;
  cutover_mapping ring_page;
  cutover_map_grant(self->port.remote, setup->ring_ref, &ring_page, &ring_request);
  for (uint32_t index = 0; index < channel_depth; ++index) {
    cutover_map_grant(self->port.remote, setup->data_refs[index], &self->peer_pages[index],
                      &requests[index]);
  }
  REQUIRE(cutover_wait_for_request(&ring_request) == CUTOVER_OK);
  for (uint32_t index = 0; index < channel_depth; ++index) {
    REQUIRE(cutover_wait_for_request(&requests[index]) == CUTOVER_OK);
  }
  cutover_init_duplex_ring(&self->ring, self->own_pages[0], ring_page, sizeof(block_request),
                           self->port);
}

void connect_to_backend(const char* name, uint32_t channel_count, uint32_t depth) {
  REQUIRE(channel_count > 0 && channel_count < BLOCK_OFFER_COUNT);
  REQUIRE(depth > 0 && depth <= BLOCK_MAX_DEPTH);
  backend_name = name;
  channel_depth = depth;
  channels = sending_channel = receiving_channel = calloc(channel_count, sizeof(*channels));
  REQUIRE(channels != NULL);
  const cutover_vm backend = wait_for_vm(name);
  uint32_t ref;
  REQUIRE(cutover_grant_page(backend, offers, false, &ref) == CUTOVER_OK &&
          ref == BLOCK_OFFER_PAGE_REF);
  for (uint32_t index = 0; index < channel_count; ++index) offer_pages(&channels[index], backend);
  for (uint32_t index = 0; index < channel_count; ++index) map_backend_pages(&channels[index]);
}

uint8_t* get_block_page(uint16_t page_index) {
  return channels[page_index / channel_depth].own_pages[1 + page_index % channel_depth];
}

// Calls to one VM take effect in order, so the slot cannot overtake the block. They fail only if
// the backend is gone, which wait_for_notification reports.
void submit_block_request(block_request request) {
  if (is_disconnected) return;
  channel* self = &channels[request.page_index / channel_depth];
  if (self != sending_channel) cutover_flush_slots(&sending_channel->ring);
  sending_channel = self;
  const uint8_t* bytes = get_block_page(request.page_index);
  request.page_index %= channel_depth;
  while (request.is_write && cutover_write_grant(self->peer_pages[request.page_index], 0, bytes,
                                                 BLOCK_BYTES, NULL) == CUTOVER_WOULD_BLOCK) {
    cutover_wait_until(CUTOVER_NO_DEADLINE);
  }
  REQUIRE(cutover_send_slot(&self->ring, &request));
}

block_request wait_for_block_response(void) {
  block_request response;
  while (!is_disconnected && !cutover_receive_slot(&receiving_channel->ring, &response)) {
    cutover_flush_slots(&sending_channel->ring);
    receiving_channel = wait_for_notification();
  }
  if (is_disconnected) return (block_request){.is_failed = true};
  response.page_index += (receiving_channel - channels) * channel_depth;
  return response;
}
