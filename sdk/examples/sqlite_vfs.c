#include "sqlite_vfs.h"

#include <sqlite3.h>
#include <string.h>

#include "block_frontend.h"

// SQLite fixes the signatures of the callbacks.
#pragma GCC diagnostic ignored "-Wunused-parameter"

typedef struct {
  uint32_t first_block;
  sqlite3_int64 size_bytes;
} partition;

typedef struct {
  sqlite3_file base;
  partition* partition;
} block_file;

static partition database, journal;

static partition* get_partition(sqlite3_file* file) { return ((block_file*)file)->partition; }

// As an operating system does, it keeps written blocks until a sync, and then sends them together.
// Each is in the data page of its index.
static uint32_t dirty_blocks[SQLITE_BLOCK_DEPTH];
static uint16_t dirty_count;

static bool write_dirty_blocks(void) {
  for (uint16_t index = 0; index < dirty_count; ++index) {
    submit_block_request(
        (block_request){.block = dirty_blocks[index], .page_index = index, .is_write = true});
  }
  bool is_written = true;
  for (; dirty_count > 0; --dirty_count) is_written &= !wait_for_block_response().is_failed;
  return is_written;
}

// Returns the page that holds `block`, or null after an error. Only dirty blocks are cached, so any
// other is read from the disk if `needs_contents`.
static uint8_t* load_block(uint32_t block, bool needs_contents, bool is_write) {
  for (uint16_t index = 0; index < dirty_count; ++index) {
    if (dirty_blocks[index] == block) return get_block_page(index);
  }
  if (dirty_count == SQLITE_BLOCK_DEPTH && !write_dirty_blocks()) return NULL;
  const uint16_t index = dirty_count;
  if (needs_contents) {
    submit_block_request((block_request){.block = block, .page_index = index});
    if (wait_for_block_response().is_failed) return NULL;
  }
  if (is_write) dirty_blocks[dirty_count++] = block;
  return get_block_page(index);
}

static bool transfer_bytes(const partition* file, uint8_t* bytes, int size, sqlite3_int64 offset,
                           bool is_write) {
  for (int count; size > 0; size -= count, bytes += count, offset += count) {
    const int start = offset % BLOCK_BYTES;
    count = size < BLOCK_BYTES - start ? size : BLOCK_BYTES - start;
    const bool keeps_bytes =
        start > 0 || (count < BLOCK_BYTES && offset + count < file->size_bytes);
    uint8_t* page =
        load_block(file->first_block + offset / BLOCK_BYTES, !is_write || keeps_bytes, is_write);
    if (page == NULL) return false;
    memcpy(is_write ? page + start : bytes, is_write ? bytes : page + start, count);
  }
  return true;
}

static int read_file(sqlite3_file* file, void* bytes, int size, sqlite3_int64 offset) {
  const sqlite3_int64 available = get_partition(file)->size_bytes - offset;
  memset(bytes, 0, size);
  if (!transfer_bytes(get_partition(file), bytes, available < size ? available : size, offset,
                      false)) {
    return SQLITE_IOERR_READ;
  }
  return available < size ? SQLITE_IOERR_SHORT_READ : SQLITE_OK;
}

static int write_file(sqlite3_file* file, const void* bytes, int size, sqlite3_int64 offset) {
  partition* target = get_partition(file);
  if (offset + size > (sqlite3_int64)journal.first_block * BLOCK_BYTES) return SQLITE_FULL;
  if (offset + size > target->size_bytes) target->size_bytes = offset + size;
  return transfer_bytes(target, (uint8_t*)bytes, size, offset, true) ? SQLITE_OK
                                                                     : SQLITE_IOERR_WRITE;
}

static int truncate_file(sqlite3_file* file, sqlite3_int64 size) {
  get_partition(file)->size_bytes = size;
  return SQLITE_OK;
}

static int get_file_size(sqlite3_file* file, sqlite3_int64* size) {
  *size = get_partition(file)->size_bytes;
  return SQLITE_OK;
}

static int check_reserved_lock(sqlite3_file* file, int* is_reserved) {
  *is_reserved = 0;
  return SQLITE_OK;
}

static int sync_file(sqlite3_file* file, int flags) {
  return write_dirty_blocks() ? SQLITE_OK : SQLITE_IOERR_FSYNC;
}

// There is one connection, so locks have nothing to do.
static int ignore_operation(sqlite3_file* file, int flags) { return SQLITE_OK; }
static int close_file(sqlite3_file* file) { return SQLITE_OK; }
static int control_file(sqlite3_file* file, int operation, void* argument) {
  return SQLITE_NOTFOUND;
}
static int get_sector_size(sqlite3_file* file) { return BLOCK_BYTES; }
static int get_characteristics(sqlite3_file* file) { return 0; }

static int open_file(sqlite3_vfs* vfs, const char* name, sqlite3_file* file, int flags,
                     int* output_flags) {
  static const sqlite3_io_methods methods = {.iVersion = 1,
                                             .xClose = close_file,
                                             .xRead = read_file,
                                             .xWrite = write_file,
                                             .xTruncate = truncate_file,
                                             .xSync = sync_file,
                                             .xFileSize = get_file_size,
                                             .xLock = ignore_operation,
                                             .xUnlock = ignore_operation,
                                             .xCheckReservedLock = check_reserved_lock,
                                             .xFileControl = control_file,
                                             .xSectorSize = get_sector_size,
                                             .xDeviceCharacteristics = get_characteristics};
  file->pMethods = NULL;
  if ((flags & (SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_MAIN_JOURNAL)) == 0) return SQLITE_CANTOPEN;
  *(block_file*)file =
      (block_file){{&methods}, (flags & SQLITE_OPEN_MAIN_DB) ? &database : &journal};
  if (output_flags != NULL) *output_flags = flags;
  return SQLITE_OK;
}

// SQLite deletes and looks for journals only.
static int delete_file(sqlite3_vfs* vfs, const char* name, int syncs_directory) {
  journal.size_bytes = 0;
  return SQLITE_OK;
}

static int access_file(sqlite3_vfs* vfs, const char* name, int flags, int* exists) {
  *exists = strstr(name, "-journal") != NULL && journal.size_bytes > 0;
  return SQLITE_OK;
}

void register_block_vfs(uint32_t block_count) {
  journal.first_block = block_count / 2;
  static sqlite3_vfs vfs;
  vfs = *sqlite3_vfs_find("memdb");
  vfs.zName = "block";
  vfs.szOsFile = sizeof(block_file);
  vfs.xOpen = open_file;
  vfs.xDelete = delete_file;
  vfs.xAccess = access_file;
  sqlite3_vfs_register(&vfs, /*makeDflt=*/1);
}
