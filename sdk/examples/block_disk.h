// One guest's disk, which is in the backend's memory and lasts while that guest has a channel.
#pragma once

#include "block_protocol.h"

typedef struct block_disk block_disk;

// Returns the disk of the connection's peer, and creates it if need be. Null if memory is
// exhausted.
block_disk* acquire_disk(const cutover_connection* connection, uint32_t block_count);
void release_disk(block_disk* disk);

// Each returns false if `block` is out of range. A block that was never written reads as zeros.
bool write_disk(block_disk* disk, uint32_t block, const uint8_t* bytes);
bool read_disk(block_disk* disk, uint32_t block, uint8_t* bytes);
