#include <string.h>

#include "machine.h"
#include "queues.h"

static uint32_t count_slots(uint32_t slot_bytes) {
  return 1U << (31 - __builtin_clz(sizeof(((cutover_ring_page*)NULL)->slots) / slot_bytes));
}

#define GET_SLOT_OFFSET(ring, index) (((index) & ((ring)->slot_count - 1)) * (ring)->slot_bytes)

static void notify_port(cutover_port port) {
  cutover_wait_until_unblocked(port.remote);
  cutover_notify_port(port, NULL);
}

static void write_page(cutover_back_ring* ring, uint32_t offset, const void* bytes, uint32_t size) {
  cutover_wait_until_unblocked(ring->mapping.remote);
  cutover_write_grant(ring->mapping, offset, bytes, size, NULL);
}

static void read_page(cutover_back_ring* ring, uint32_t offset, uint32_t size,
                      cutover_request* request) {
  cutover_wait_until_unblocked(ring->mapping.remote);
  cutover_read_grant(ring->mapping, offset, (uint8_t*)&ring->copy + offset, size, request);
}

void cutover_init_front_ring(cutover_front_ring* ring, cutover_ring_page* page, uint32_t slot_bytes,
                             cutover_port port) {
  *page = (cutover_ring_page){.request_event = 1, .response_event = 1};
  *ring = (cutover_front_ring){
      .page = page, .port = port, .slot_bytes = slot_bytes, .slot_count = count_slots(slot_bytes)};
}

bool cutover_push_request(cutover_front_ring* ring, const void* slot) {
  if (ring->request_producer - ring->response_consumer == ring->slot_count) return false;
  memcpy(ring->page->slots + GET_SLOT_OFFSET(ring, ring->request_producer++), slot,
         ring->slot_bytes);
  return true;
}

void cutover_flush_requests(cutover_front_ring* ring) {
  const uint32_t new_count = ring->request_producer - ring->page->request_producer;
  if (new_count == 0) return;
  STORE(ring->page->request_producer, ring->request_producer);
  if (ring->request_producer - LOAD(ring->page->request_event) < new_count) notify_port(ring->port);
}

bool cutover_pop_response(cutover_front_ring* ring, void* slot) {
  if (LOAD(ring->page->response_producer) == ring->response_consumer) {
    STORE(ring->page->response_event, ring->response_consumer + 1);
    if (LOAD(ring->page->response_producer) == ring->response_consumer) return false;
  }
  memcpy(slot, ring->page->slots + GET_SLOT_OFFSET(ring, ring->response_consumer++),
         ring->slot_bytes);
  return true;
}

void cutover_init_back_ring(cutover_back_ring* ring, cutover_mapping mapping, uint32_t slot_bytes,
                            cutover_port port) {
  *ring = (cutover_back_ring){.mapping = mapping,
                              .port = port,
                              .slot_bytes = slot_bytes,
                              .slot_count = count_slots(slot_bytes),
                              .needs_fetch = true};
}

void cutover_mark_ring_pending(cutover_back_ring* ring) { ring->needs_fetch = true; }

// In this order, a request that the reads miss raises a notification, and every slot below the
// producer index is complete.
static void start_fetch(cutover_back_ring* ring) {
  ring->needs_fetch = false;
  ring->is_fetching = true;
  const uint32_t event = ring->request_producer + 1;
  write_page(ring, offsetof(cutover_ring_page, request_event), &event, sizeof(event));
  read_page(ring, offsetof(cutover_ring_page, request_producer), sizeof(uint32_t), NULL);
  read_page(ring, offsetof(cutover_ring_page, slots), ring->slot_count * ring->slot_bytes,
            &ring->fetch);
}

bool cutover_pop_request(cutover_back_ring* ring, void* slot) {
  while (ring->request_consumer == ring->request_producer) {
    if (!ring->is_fetching && ring->needs_fetch) start_fetch(ring);
    if (!ring->is_fetching || !ring->fetch.is_done) return false;
    ring->is_fetching = false;
    const uint32_t new_count = ring->copy.request_producer - ring->request_producer;
    // The frontend is not trusted to keep its index in range.
    if (ring->fetch.result != CUTOVER_OK || new_count > ring->slot_count) return false;
    ring->request_producer += new_count;
    ring->needs_fetch |= new_count > 0;
  }
  memcpy(slot, ring->copy.slots + GET_SLOT_OFFSET(ring, ring->request_consumer++),
         ring->slot_bytes);
  return true;
}

void cutover_push_response(cutover_back_ring* ring, const void* slot) {
  const uint32_t offset = GET_SLOT_OFFSET(ring, ring->response_producer++);
  write_page(ring, offsetof(cutover_ring_page, slots) + offset, slot, ring->slot_bytes);
}

// It always notifies: reading response_event first would cost a round trip between hosts.
void cutover_flush_responses(cutover_back_ring* ring) {
  if (ring->published_response_producer == ring->response_producer) return;
  ring->published_response_producer = ring->response_producer;
  write_page(ring, offsetof(cutover_ring_page, response_producer), &ring->response_producer,
             sizeof(uint32_t));
  notify_port(ring->port);
}
