// The frontend of block_protocol.h.
#pragma once

#include "block_protocol.h"

extern uint8_t block_pages[BLOCK_QUEUE_DEPTH][BLOCK_BYTES];

// Call it before the program grants any page or allocates any port.
void connect_to_backend(const char* name);

// Each data page may be in one request at a time.
void submit_block_request(block_request request);
// Responses come in any order.
block_request wait_for_block_response(void);
