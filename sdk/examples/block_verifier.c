// Usage: block-verifier BACKEND_VM SIZE_MIB [DEPTH]
//
// Keeps DEPTH (32) random reads and writes in flight, and checks that each read returns the block's
// last write. It reports its rate and its longest request twice a second.

#include <string.h>

#include "block_frontend.h"
#include "require.h"

#define REPORT_INTERVAL_NS 500000000

static uint32_t* write_counts;
static uint32_t block_count;
static int64_t start_times[BLOCK_QUEUE_DEPTH];

static void generate_block(uint32_t block, void* output) {
  const uint64_t step = (2 * (uint64_t)block + 1) * 0x9e3779b97f4a7c15 * write_counts[block];
  uint64_t word = 0;
  for (size_t offset = 0; offset < BLOCK_BYTES; offset += sizeof(word)) {
    word += step;
    memcpy((uint8_t*)output + offset, &word, sizeof(word));
  }
}

// Each data page has its own blocks, so no two requests in flight overlap.
static void submit_random_request(uint16_t page_index, int64_t now) {
  const uint32_t block =
      random() % (block_count / BLOCK_QUEUE_DEPTH) * BLOCK_QUEUE_DEPTH + page_index;
  const bool is_write = random() % 2 == 0;
  if (is_write) {
    ++write_counts[block];
    generate_block(block, block_pages[page_index]);
  }
  start_times[page_index] = now;
  submit_block_request((block_request){block, page_index, is_write, false});
}

static void verify_response(block_request response) {
  REQUIRE(!response.is_failed);
  if (response.is_write) return;
  uint8_t expected[BLOCK_BYTES];
  generate_block(response.block, expected);
  REQUIRE(memcmp(block_pages[response.page_index], expected, BLOCK_BYTES) == 0);
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 3 || argument_count == 4);
  const int depth = argument_count == 4 ? atoi(arguments[3]) : BLOCK_QUEUE_DEPTH;
  REQUIRE(depth > 0 && depth <= BLOCK_QUEUE_DEPTH);
  block_count = strtol(arguments[2], NULL, 10) * (1 << 20) / BLOCK_BYTES;
  write_counts = calloc(block_count, sizeof(*write_counts));
  REQUIRE(block_count > 0 && write_counts != NULL);
  connect_to_backend(arguments[1]);

  int64_t report_time = cutover_get_time();
  for (int index = 0; index < depth; ++index) submit_random_request(index, report_time);
  int64_t longest_ns = 0;
  for (long count = 1, reported_count = 0;; ++count) {
    const block_request response = wait_for_block_response();
    verify_response(response);
    const int64_t now = cutover_get_time();
    const int64_t latency_ns = now - start_times[response.page_index];
    if (latency_ns > longest_ns) longest_ns = latency_ns;
    submit_random_request(response.page_index, now);
    if (now - report_time < REPORT_INTERVAL_NS) continue;
    printf("verified %ld requests, %.0f a second, longest %.2f ms\n", count,
           (count - reported_count) * 1e9 / (now - report_time), longest_ns / 1e6);
    report_time = now;
    reported_count = count;
    longest_ns = 0;
  }
}
