#pragma once

#include <stdint.h>

// Makes SQLite keep a database in the first half of the block device, and its journal in the
// second.
void register_block_vfs(uint32_t block_count);
