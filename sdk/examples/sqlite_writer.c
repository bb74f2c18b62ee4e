// Usage: sqlite-writer BACKEND_VM SIZE_MIB
//
// Commits transactions to an unmodified SQLite on the block device. After each hundred it opens the
// database again, runs integrity_check, and checks that it holds exactly the committed rows.

#include <sqlite3.h>
#include <sys/param.h>

#include "block_frontend.h"
#include "require.h"
#include "sqlite_vfs.h"

// Older rows are added to a total and deleted, so that the disk never fills.
#define TRANSACTION                                                                                \
  "BEGIN;"                                                                                         \
  "INSERT INTO entries VALUES (%ld, printf('%%0200d', %ld));"                                      \
  "UPDATE archive SET total = total + (SELECT coalesce(sum(id), 0) FROM entries WHERE id <= %ld);" \
  "DELETE FROM entries WHERE id <= %ld;"                                                           \
  "COMMIT"
#define MAX_KEPT_ROW_COUNT 5000
// A row and its index entry take about 460 bytes, and the database has half of the disk.
#define KEPT_ROWS_PER_MIB 625

static sqlite3* database;
static long kept_row_count;

static void execute_sql(const char* sql) {
  if (sqlite3_exec(database, sql, NULL, NULL, NULL) == SQLITE_OK) return;
  printf("FAILED: %s: %s\n", sql, sqlite3_errmsg(database));
  exit(1);
}

static long query_integer(const char* sql) {
  sqlite3_stmt* statement;
  REQUIRE(sqlite3_prepare_v2(database, sql, -1, &statement, NULL) == SQLITE_OK);
  REQUIRE(sqlite3_step(statement) == SQLITE_ROW);
  const long value = sqlite3_column_int64(statement, 0);
  sqlite3_finalize(statement);
  return value;
}

// It empties SQLite's cache, so that later reads come from the disk.
static void reopen_database(void) {
  REQUIRE(sqlite3_close(database) == SQLITE_OK);
  REQUIRE(sqlite3_open("/database", &database) == SQLITE_OK);
  execute_sql("PRAGMA temp_store = MEMORY");
}

static void verify_database(long count) {
  reopen_database();
  REQUIRE(query_integer("SELECT integrity_check = 'ok' FROM pragma_integrity_check") == 1);
  REQUIRE(query_integer("SELECT count(*) FROM entries WHERE text = printf('%0200d', id)") ==
          (count < kept_row_count ? count : kept_row_count));
  REQUIRE(query_integer("SELECT sum(id) + total FROM entries, archive") == count * (count + 1) / 2);
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 3);
  connect_to_backend(arguments[1], /*channel_count=*/1, SQLITE_BLOCK_DEPTH);
  const long size_mib = strtol(arguments[2], NULL, 10);
  kept_row_count = MIN(size_mib * KEPT_ROWS_PER_MIB, MAX_KEPT_ROW_COUNT);
  register_block_vfs(size_mib * (1 << 20) / BLOCK_BYTES);
  reopen_database();
  execute_sql(
      "CREATE TABLE entries (id INTEGER PRIMARY KEY, text TEXT UNIQUE);"
      "CREATE TABLE archive AS SELECT 0 AS total");
  for (long count = 1;; ++count) {
    char sql[sizeof(TRANSACTION) + 80];
    snprintf(sql, sizeof(sql), TRANSACTION, count, count, count - kept_row_count,
             count - kept_row_count);
    execute_sql(sql);
    if (count % 100 != 0) continue;
    verify_database(count);
    printf("verified %ld transactions\n", count);
  }
}
