// The frontend of block_protocol.h.
#pragma once

#include "block_protocol.h"

// Opens `channel_count` channels with `depth` data pages each, or ends the program. Call it before
// the program grants any page.
void connect_to_backend(const char* name, uint32_t channel_count, uint32_t depth);

// Here the data pages of all channels are numbered from 0. A write takes its block from its page,
// and a read leaves it there.
uint8_t* get_block_page(uint16_t page_index);

// Each data page may be in one request at a time.
void submit_block_request(block_request request);
// Responses come in any order. Once the backend has closed a channel or is gone, each is a failure.
block_request wait_for_block_response(void);
