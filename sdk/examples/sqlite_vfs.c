#include "sqlite_vfs.h"

#include <sqlite3.h>
#include <string.h>

#include "block_frontend.h"

// SQLite fixes the signatures of the callbacks.
#pragma GCC diagnostic ignored "-Wunused-parameter"

// As an operating system does, it caches an open file's blocks, reads ahead, and keeps written
// blocks until a sync. A disk on another host then costs one round trip for each batch of requests.
//
// Twice SQLite's own cache, whose misses a smaller one would mostly repeat.
#define DATABASE_CACHE_BLOCKS 1024
#define JOURNAL_CACHE_BLOCKS 32

typedef struct {
  // Counted from the start of the file.
  uint32_t block;
  enum { EMPTY, CLEAN, DIRTY } state;
} cache_tag;

typedef struct {
  uint32_t first_block;
  sqlite3_int64 size_bytes;
  // A direct-mapped cache.
  uint32_t cache_size;
  cache_tag* tags;
  block_page* pages;
} partition;

typedef struct {
  sqlite3_file base;
  partition* partition;
} block_file;

static cache_tag database_tags[DATABASE_CACHE_BLOCKS], journal_tags[JOURNAL_CACHE_BLOCKS];
static block_page database_pages[DATABASE_CACHE_BLOCKS], journal_pages[JOURNAL_CACHE_BLOCKS];
static partition database = {
    .cache_size = DATABASE_CACHE_BLOCKS, .tags = database_tags, .pages = database_pages};
static partition journal = {
    .cache_size = JOURNAL_CACHE_BLOCKS, .tags = journal_tags, .pages = journal_pages};

static partition* get_partition(sqlite3_file* file) { return ((block_file*)file)->partition; }

// Waits for `count` responses, and caches the block of each that succeeded as clean.
static bool finish_requests(partition* file, uint16_t count) {
  bool has_succeeded = true;
  for (; count > 0; --count) {
    const block_request response = wait_for_block_response();
    has_succeeded &= !response.is_failed;
    if (response.is_failed) continue;
    const uint32_t block = response.block - file->first_block;
    const uint32_t index = block % file->cache_size;
    file->tags[index] = (cache_tag){block, CLEAN};
    if (!response.is_write) {
      memcpy(file->pages[index], get_block_page(response.page_index), BLOCK_BYTES);
    }
  }
  return has_succeeded;
}

static bool write_dirty_blocks(partition* file) {
  uint16_t count = 0;
  for (uint32_t index = 0; index < file->cache_size; ++index) {
    if (file->tags[index].state != DIRTY) continue;
    memcpy(get_block_page(count), file->pages[index], BLOCK_BYTES);
    submit_block_request((block_request){.block = file->first_block + file->tags[index].block,
                                         .page_index = count++,
                                         .is_write = true});
    if (count < SQLITE_BLOCK_DEPTH) continue;
    if (!finish_requests(file, count)) return false;
    count = 0;
  }
  return finish_requests(file, count);
}

static bool is_cached(const partition* file, uint32_t block) {
  const cache_tag tag = file->tags[block % file->cache_size];
  return tag.state != EMPTY && tag.block == block;
}

// Reads the aligned group that contains `block`, except where that would replace a dirty block. A
// group serves scans in both directions.
static bool read_block_group(partition* file, uint32_t block) {
  const uint32_t first = block - block % SQLITE_BLOCK_DEPTH;
  uint16_t count = 0;
  for (block = first; block < first + SQLITE_BLOCK_DEPTH; ++block) {
    if ((sqlite3_int64)block * BLOCK_BYTES >= file->size_bytes) break;
    if (is_cached(file, block) || file->tags[block % file->cache_size].state == DIRTY) continue;
    submit_block_request(
        (block_request){.block = file->first_block + block, .page_index = count++});
  }
  return finish_requests(file, count);
}

// Returns the cache's page for `block`, or null after an error.
static uint8_t* load_block(partition* file, uint32_t block, bool needs_contents, bool is_write) {
  const uint32_t index = block % file->cache_size;
  if (!is_cached(file, block)) {
    if (file->tags[index].state == DIRTY && !write_dirty_blocks(file)) return NULL;
    if (needs_contents && !read_block_group(file, block)) return NULL;
  }
  if (is_write) file->tags[index] = (cache_tag){block, DIRTY};
  return file->pages[index];
}

static bool transfer_bytes(partition* file, uint8_t* bytes, int size, sqlite3_int64 offset,
                           bool is_write) {
  for (int count; size > 0; size -= count, bytes += count, offset += count) {
    const int start = offset % BLOCK_BYTES;
    count = size < BLOCK_BYTES - start ? size : BLOCK_BYTES - start;
    const bool keeps_bytes =
        start > 0 || (count < BLOCK_BYTES && offset + count < file->size_bytes);
    uint8_t* page = load_block(file, offset / BLOCK_BYTES, !is_write || keeps_bytes, is_write);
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
  return write_dirty_blocks(get_partition(file)) ? SQLITE_OK : SQLITE_IOERR_FSYNC;
}

// It empties the cache, so that a file that is opened again is read from the disk.
static int close_file(sqlite3_file* file) {
  partition* target = get_partition(file);
  const bool is_written = write_dirty_blocks(target);
  memset(target->tags, 0, target->cache_size * sizeof(cache_tag));
  return is_written ? SQLITE_OK : SQLITE_IOERR_CLOSE;
}

// There is one connection, so locks have nothing to do.
static int ignore_operation(sqlite3_file* file, int flags) { return SQLITE_OK; }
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
