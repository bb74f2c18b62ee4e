// Usage: block-verifier BACKEND_VM SIZE_MIB [DEPTH [CHANNELS [PAUSE_MS]]]
//
// Keeps DEPTH (32) random reads and writes in flight on each of CHANNELS (1), and checks that each
// read returns the block's last write. With PAUSE_MS, it waits for all of them and then sleeps. It
// reports its rate and its longest request twice a second.

#include <string.h>
#include <sys/random.h>
#include <unistd.h>

#include "block_frontend.h"
#include "require.h"

#define REPORT_INTERVAL_NS 500000000

static uint32_t* write_counts;
static uint32_t block_count;
static uint32_t page_count;
static int64_t* start_times;
static uint64_t seed;

static void generate_block(uint32_t block, void* output) {
  const uint64_t step = (2 * (seed + block) + 1) * 0x9e3779b97f4a7c15 * write_counts[block];
  uint64_t word = 0;
  for (size_t offset = 0; offset < BLOCK_BYTES; offset += sizeof(word)) {
    word += step;
    memcpy((uint8_t*)output + offset, &word, sizeof(word));
  }
}

// Each data page has its own blocks, so no two requests in flight overlap.
static void submit_random_request(uint16_t page_index, int64_t now) {
  const uint32_t block = random() % (block_count / page_count) * page_count + page_index;
  const bool is_write = random() % 2 == 0;
  if (is_write) {
    ++write_counts[block];
    generate_block(block, get_block_page(page_index));
  }
  start_times[page_index] = now;
  submit_block_request((block_request){block, page_index, is_write, false});
}

static void verify_response(block_request response) {
  REQUIRE(!response.is_failed);
  if (response.is_write) return;
  uint8_t expected[BLOCK_BYTES];
  generate_block(response.block, expected);
  REQUIRE(memcmp(get_block_page(response.page_index), expected, BLOCK_BYTES) == 0);
}

static long parse_argument(int argument_count, char** arguments, int index, long default_value) {
  return index < argument_count ? strtol(arguments[index], NULL, 10) : default_value;
}

static void report_request(int64_t latency_ns, int64_t now) {
  static long count, reported_count;
  static int64_t longest_ns, report_time;
  if (count++ == 0) report_time = now - latency_ns;
  if (latency_ns > longest_ns) longest_ns = latency_ns;
  if (now - report_time < REPORT_INTERVAL_NS) return;
  printf("verified %ld requests, %.0f a second, longest %.2f ms\n", count,
         (count - reported_count) * 1e9 / (now - report_time), longest_ns / 1e6);
  report_time = now;
  reported_count = count;
  longest_ns = 0;
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count >= 3 && argument_count <= 6);
  block_count = strtol(arguments[2], NULL, 10) * (1 << 20) / BLOCK_BYTES;
  const long depth = parse_argument(argument_count, arguments, 3, BLOCK_MAX_DEPTH);
  const long channel_count = parse_argument(argument_count, arguments, 4, 1);
  const long pause_ms = parse_argument(argument_count, arguments, 5, 0);
  connect_to_backend(arguments[1], channel_count, depth);
  page_count = channel_count * depth;
  REQUIRE(block_count >= page_count);
  write_counts = calloc(block_count, sizeof(*write_counts));
  start_times = calloc(page_count, sizeof(*start_times));
  REQUIRE(write_counts != NULL && start_times != NULL);
  // So that a block of another guest's disk never verifies.
  REQUIRE(getrandom(&seed, sizeof(seed), 0) == sizeof(seed));

  for (;; usleep(pause_ms * 1000)) {
    const int64_t start_time = cutover_get_time();
    for (uint32_t index = 0; index < page_count; ++index) submit_random_request(index, start_time);
    for (uint32_t unfinished_count = page_count; unfinished_count > 0;) {
      const block_request response = wait_for_block_response();
      verify_response(response);
      const int64_t now = cutover_get_time();
      report_request(now - start_times[response.page_index], now);
      if (pause_ms == 0) {
        submit_random_request(response.page_index, now);
      } else {
        --unfinished_count;
      }
    }
  }
}
