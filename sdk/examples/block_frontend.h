// The frontend of block_protocol.h.
#pragma once

#include "block_protocol.h"

// A write takes its block from one of these, and a read leaves it there.
extern uint8_t (*const block_pages)[BLOCK_BYTES];

// Call it before the program grants any page or allocates any port.
void connect_to_backend(const char* name);

// Each data page may be in one request at a time.
void submit_block_request(block_request request);
// Responses come in any order.
block_request wait_for_block_response(void);
