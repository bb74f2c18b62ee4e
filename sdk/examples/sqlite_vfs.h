#pragma once

#include <stdint.h>

// The data pages that it uses.
enum { SQLITE_BLOCK_DEPTH = 16 };

// Makes SQLite keep a database in the first half of the block device, and its journal in the
// second.
void register_block_vfs(uint32_t block_count);
