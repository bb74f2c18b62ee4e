#include "block_disk.h"

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/queue.h>

#include "block_cipher.h"

struct block_disk {
  LIST_ENTRY(block_disk) link;
  cutover_connection first_connection;
  uint32_t reference_count;
  uint32_t block_count;
  block_cipher* cipher;
  block_page* blocks;
  bool is_written[];
};

static LIST_HEAD(, block_disk) disks;
static uint32_t disk_count;

static void destroy_disk(block_disk* disk) {
  if (disk->cipher != NULL) destroy_cipher(disk->cipher);
  free(disk->blocks);
  free(disk);
}

static block_disk* create_disk(const cutover_connection* connection, uint32_t block_count) {
  block_disk* disk = calloc(1, sizeof(*disk) + block_count * sizeof(bool));
  if (disk == NULL) return NULL;
  disk->first_connection = *connection;
  disk->block_count = block_count;
  disk->cipher = create_cipher();
  disk->blocks = malloc((size_t)block_count * BLOCK_BYTES);
  if (disk->cipher == NULL || disk->blocks == NULL) {
    destroy_disk(disk);
    return NULL;
  }
  LIST_INSERT_HEAD(&disks, disk, link);
  printf("serving %u blocks to %s; disks: %u\n", block_count, connection->name, ++disk_count);
  return disk;
}

// By id, because a later VM may have the same name.
block_disk* acquire_disk(const cutover_connection* connection, uint32_t block_count) {
  block_disk* disk;
  LIST_FOREACH(disk, &disks, link) {
    if (disk->first_connection.port.remote == connection->port.remote) break;
  }
  if (disk == NULL) disk = create_disk(connection, block_count);
  if (disk != NULL) ++disk->reference_count;
  return disk;
}

void release_disk(block_disk* disk) {
  if (--disk->reference_count > 0) return;
  printf("freed the disk of %s; disks: %u\n", disk->first_connection.name, --disk_count);
  LIST_REMOVE(disk, link);
  destroy_disk(disk);
}

bool write_disk(block_disk* disk, uint32_t block, const uint8_t* bytes) {
  if (block >= disk->block_count) return false;
  encrypt_block(disk->cipher, block, bytes, disk->blocks[block]);
  disk->is_written[block] = true;
  return true;
}

bool read_disk(block_disk* disk, uint32_t block, uint8_t* bytes) {
  if (block >= disk->block_count) return false;
  if (disk->is_written[block]) {
    decrypt_block(disk->cipher, block, disk->blocks[block], bytes);
  } else {
    memset(bytes, 0, BLOCK_BYTES);
  }
  return true;
}
