// Runs the example's VFS on the host, over a mock of block_frontend.h.

#include "sqlite_vfs.h"

#include <sqlite3.h>
#include <string.h>

#include "block_frontend.h"
#include "require.h"

enum { DISK_BLOCK_COUNT = 4096, FILE_BLOCK_COUNT = 1800, MAX_ACCESS_BYTES = 3 * BLOCK_BYTES };

static block_page disk[DISK_BLOCK_COUNT], data_pages[SQLITE_BLOCK_DEPTH];
static block_request requests[SQLITE_BLOCK_DEPTH];
static int request_count, read_count, round_trip_count;
static bool has_new_request, is_disk_failed;

uint8_t* get_block_page(uint16_t page_index) {
  REQUIRE(page_index < SQLITE_BLOCK_DEPTH);
  return data_pages[page_index];
}

void submit_block_request(block_request request) {
  REQUIRE(request_count < SQLITE_BLOCK_DEPTH && request.block < DISK_BLOCK_COUNT);
  requests[request_count++] = request;
  has_new_request = true;
}

// Executes the requests in reverse order.
block_request wait_for_block_response(void) {
  REQUIRE(request_count > 0);
  round_trip_count += has_new_request;
  has_new_request = false;
  const block_request request = requests[--request_count];
  if (is_disk_failed) return (block_request){.is_failed = true};
  uint8_t *page = get_block_page(request.page_index), *block = disk[request.block];
  memcpy(request.is_write ? block : page, request.is_write ? page : block, BLOCK_BYTES);
  read_count += !request.is_write;
  return request;
}

static void execute_sql(sqlite3* database, const char* sql) {
  REQUIRE(sqlite3_exec(database, sql, NULL, NULL, NULL) == SQLITE_OK);
}

static void test_round_trip_counts(void) {
  sqlite3* database;
  REQUIRE(sqlite3_open("/database", &database) == SQLITE_OK);
  execute_sql(database, "CREATE TABLE blobs AS SELECT zeroblob(1000000) AS value");
  round_trip_count = 0;
  execute_sql(database, "INSERT INTO blobs VALUES (1)");
  // The journal, its header and the database are each synced once.
  REQUIRE(round_trip_count == 3);
  REQUIRE(sqlite3_close(database) == SQLITE_OK);

  round_trip_count = read_count = 0;
  REQUIRE(sqlite3_open("/database", &database) == SQLITE_OK);
  execute_sql(database, "SELECT hex(value) FROM blobs");
  REQUIRE(read_count >= 1000000 / BLOCK_BYTES);
  REQUIRE(round_trip_count <= read_count / SQLITE_BLOCK_DEPTH + 1);
  REQUIRE(sqlite3_close(database) == SQLITE_OK);
}

static sqlite3_file* open_file(int flags) {
  sqlite3_vfs* vfs = sqlite3_vfs_find("block");
  sqlite3_file* file = malloc(vfs->szOsFile);
  REQUIRE(vfs->xOpen(vfs, "/file", file, flags, NULL) == SQLITE_OK);
  return file;
}

// The file is larger than either cache, so dirty blocks are replaced.
static void test_random_accesses(int flags, uint32_t first_block) {
  static uint8_t expected[FILE_BLOCK_COUNT * BLOCK_BYTES], bytes[MAX_ACCESS_BYTES];
  memset(expected, 0, sizeof(expected));
  sqlite3_file* file = open_file(flags);
  for (size_t offset = 0; offset < sizeof(expected); offset += BLOCK_BYTES) {
    REQUIRE(file->pMethods->xWrite(file, expected, BLOCK_BYTES, offset) == SQLITE_OK);
  }
  for (int step = 1; step <= 20000; ++step) {
    const int size = 1 + (int)(random() % MAX_ACCESS_BYTES);
    const size_t offset = random() % (sizeof(expected) - size + 1);
    if (random() % 2 == 0) {
      memset(expected + offset, step, size);
      REQUIRE(file->pMethods->xWrite(file, expected + offset, size, offset) == SQLITE_OK);
    } else {
      REQUIRE(file->pMethods->xRead(file, bytes, size, offset) == SQLITE_OK);
      REQUIRE(memcmp(bytes, expected + offset, size) == 0);
    }
    if (step % 500 != 0) continue;
    REQUIRE(file->pMethods->xSync(file, SQLITE_SYNC_NORMAL) == SQLITE_OK);
    REQUIRE(memcmp(disk[first_block], expected, sizeof(expected)) == 0);
  }
  REQUIRE(file->pMethods->xClose(file) == SQLITE_OK);
  free(file);
}

static void test_failed_disk(void) {
  sqlite3_file* file = open_file(SQLITE_OPEN_MAIN_DB);
  block_page bytes = {42};
  is_disk_failed = true;
  REQUIRE(file->pMethods->xWrite(file, bytes, BLOCK_BYTES, 0) == SQLITE_OK);
  for (int attempt = 0; attempt < 2; ++attempt) {
    REQUIRE(file->pMethods->xSync(file, SQLITE_SYNC_NORMAL) == SQLITE_IOERR_FSYNC);
    REQUIRE(file->pMethods->xRead(file, bytes, 1, BLOCK_BYTES) == SQLITE_IOERR_READ);
  }
  REQUIRE(file->pMethods->xClose(file) == SQLITE_IOERR_CLOSE);
  free(file);
}

int main(void) {
  register_block_vfs(DISK_BLOCK_COUNT);
  test_round_trip_counts();
  test_random_accesses(SQLITE_OPEN_MAIN_DB, 0);
  test_random_accesses(SQLITE_OPEN_MAIN_JOURNAL, DISK_BLOCK_COUNT / 2);
  test_failed_disk();
}
