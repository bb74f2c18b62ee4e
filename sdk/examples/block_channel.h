// The backend's end of one channel. It never waits for its peer, whose host may be slow or dead.
#pragma once

#include "block_disk.h"

typedef struct block_channel block_channel;

typedef enum {
  // Run it when its port is pending.
  CHANNEL_IDLE,
  // Also run it after each cutover_wait_until, and at least every CHANNEL_RETRY_NS.
  CHANNEL_BLOCKED,
  // It has closed its port and freed everything, itself included.
  CHANNEL_FREED,
} channel_status;

#define CHANNEL_RETRY_NS 100000000

// It takes the connection's port and one reference to `disk`, unless it returns null for lack of
// memory.
block_channel* create_channel(const cutover_connection* connection, block_disk* disk);
// Its peer has closed the port, or is gone.
void disconnect_channel(block_channel* channel);
channel_status run_channel(block_channel* channel);
