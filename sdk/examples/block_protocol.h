// A block device. A frontend has any number of channels to its disk, each with a port and a duplex
// ring. Each end writes blocks into the other's data pages before it sends the slot, so a request
// between hosts takes one round trip.
//
// To open a channel:
// 1. The frontend grants its pages, and connects to BLOCK_LISTENER. It stores a block_offer in its
//    offer page, at the index of its new port, and notifies the port.
// 2. The backend reads the offer, maps those pages and grants its own. It writes a block_setup to
// the
//    frontend's first data page, and notifies the port. To refuse, it closes the port.
#pragma once

#include <cutover.h>

enum {
  BLOCK_BYTES = CUTOVER_PAGE_SIZE,
  BLOCK_MAX_DEPTH = 32,
  // The backend's first port, and the frontend's first grant.
  BLOCK_LISTENER = 1,
  BLOCK_OFFER_PAGE_REF = 1,
};

typedef uint8_t block_page[BLOCK_BYTES];

// The ring page has `first_ref`, and the references of `depth` data pages follow.
typedef struct {
  uint32_t first_ref;
  uint32_t depth;
} block_offer;

enum { BLOCK_OFFER_COUNT = CUTOVER_PAGE_SIZE / sizeof(block_offer) };

// The grant references of the backend's pages.
typedef struct {
  uint32_t data_refs[BLOCK_MAX_DEPTH];
  // The last to be written.
  uint32_t ring_ref;
} block_setup;

// A request, and with `is_failed` set by the backend, its response.
typedef struct {
  uint32_t block;
  // The backend's data page for a write, and the frontend's for a read.
  uint16_t page_index;
  uint8_t is_write;
  uint8_t is_failed;
} block_request;

static inline cutover_vm wait_for_vm(const char* name) {
  cutover_vm vm;
  while (cutover_find_vm(name, &vm) != CUTOVER_OK) continue;
  return vm;
}
