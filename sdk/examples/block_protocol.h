// A block device over one duplex ring. Each end writes blocks into the other's data pages before it
// sends the slot, so a request between hosts takes one round trip.
//
// The frontend grants its ring page, then its data pages, and then offers a port, so the backend
// knows their numbers. The backend maps them, grants its own pages, writes a block_setup to the
// frontend's first data page, and notifies it.
#pragma once

#include <cutover.h>

enum {
  BLOCK_BYTES = CUTOVER_PAGE_SIZE,
  BLOCK_QUEUE_DEPTH = 32,
  BLOCK_PORT = 1,
  BLOCK_RING_REF = 1,
  BLOCK_FIRST_DATA_REF = 2,
};

// What each end grants, writable. It must be zero until then.
typedef struct {
  _Alignas(CUTOVER_PAGE_SIZE) uint8_t ring[CUTOVER_PAGE_SIZE];
  uint8_t data[BLOCK_QUEUE_DEPTH][BLOCK_BYTES];
} block_grant_pages;

// The grant references of the backend's pages.
typedef struct {
  uint32_t data_refs[BLOCK_QUEUE_DEPTH];
  // The last to be written.
  uint32_t ring_ref;
} block_setup;

// A request, and with `is_failed` set by the backend, its response.
typedef struct {
  uint32_t block;
  // Below BLOCK_QUEUE_DEPTH: the backend's data page for a write, and the frontend's for a read.
  uint16_t page_index;
  uint8_t is_write;
  uint8_t is_failed;
} block_request;

// Calls to one VM take effect in order, so a slot that is sent later cannot overtake the block.
static inline bool write_block(cutover_mapping page, const void* bytes) {
  cutover_result result;
  while ((result = cutover_write_grant(page, 0, bytes, BLOCK_BYTES, NULL)) == CUTOVER_WOULD_BLOCK) {
    cutover_wait_until(CUTOVER_NO_DEADLINE);
  }
  return result == CUTOVER_OK;
}

static inline cutover_vm wait_for_vm(const char* name) {
  cutover_vm vm;
  while (cutover_find_vm(name, &vm) != CUTOVER_OK) continue;
  return vm;
}
