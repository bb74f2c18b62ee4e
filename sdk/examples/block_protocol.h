// A block device over one ring. The frontend grants the ring page, then its data pages, and then
// offers a port, so the backend knows their numbers.
#pragma once

#include <cutover.h>

enum {
  BLOCK_BYTES = CUTOVER_PAGE_SIZE,
  BLOCK_QUEUE_DEPTH = 32,
  BLOCK_PORT = 1,
  BLOCK_RING_REF = 1,
  BLOCK_FIRST_DATA_REF = 2,
};

// A request, and with `is_failed` set by the backend, its response.
typedef struct {
  uint32_t block;
  // The data page that holds the block, below BLOCK_QUEUE_DEPTH.
  uint16_t page_index;
  uint8_t is_write;
  uint8_t is_failed;
} block_request;

static inline cutover_vm wait_for_vm(const char* name) {
  cutover_vm vm;
  while (cutover_find_vm(name, &vm) != CUTOVER_OK) continue;
  return vm;
}
