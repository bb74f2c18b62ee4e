#pragma once

#include <string.h>
#include <unistd.h>

#include "block_protocol.h"
#include "require.h"

static inline bool is_equal(const char* left, const char* right) {
  return strcmp(left, right) == 0;
}

static inline void wait_for_notification(void) {
  while (cutover_take_pending() == 0) cutover_wait_until(CUTOVER_NO_DEADLINE);
}

// Waits until `granter` has made the grant.
static inline cutover_mapping wait_for_mapping(cutover_vm granter, uint32_t ref) {
  cutover_mapping mapping;
  cutover_request request;
  do {
    usleep(1000);
    cutover_map_grant(granter, ref, &mapping, &request);
  } while (cutover_wait_for_request(&request) != CUTOVER_OK);
  return mapping;
}
