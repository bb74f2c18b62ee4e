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

static bool transfer_block(uint32_t block, bool is_write) {
  submit_block_request((block_request){.block = block, .is_write = is_write});
  return !wait_for_block_response().is_failed;
}

static bool transfer_bytes(const partition* file, uint8_t* bytes, int size, sqlite3_int64 offset,
                           bool is_write) {
  for (int count; size > 0; size -= count, bytes += count, offset += count) {
    const uint32_t block = file->first_block + offset / BLOCK_BYTES;
    const int start = offset % BLOCK_BYTES;
    count = size < BLOCK_BYTES - start ? size : BLOCK_BYTES - start;
    if ((!is_write || count < BLOCK_BYTES) && !transfer_block(block, false)) return false;
    memcpy(is_write ? get_block_page(0) + start : bytes,
           is_write ? bytes : get_block_page(0) + start, count);
    if (is_write && !transfer_block(block, true)) return false;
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

// Writes are synchronous, and there is one connection, so syncs and locks have nothing to do.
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
                                             .xSync = ignore_operation,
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
