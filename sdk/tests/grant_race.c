// Usage: grant-race granter|writer|signal-blocking-writer PEER_VM
//
// The writer stores to the granter's pages without pause, and checks each page just before it
// overwrites it, so it notices any store that a migration of either VM loses. It prints a line each
// time that its stores become direct.

#include "abi.h"
#include "signal_mask.h"
#include "test_guest.h"

enum { PAGE_COUNT = 4, WORD_COUNT = 64 };

static void run_granter(cutover_vm writer) {
  static _Alignas(CUTOVER_PAGE_SIZE) uint8_t pages[PAGE_COUNT][CUTOVER_PAGE_SIZE];
  uint32_t ref;
  for (int index = 0; index < PAGE_COUNT; ++index) {
    REQUIRE(cutover_grant_page(writer, pages[index], true, &ref) == CUTOVER_OK);
  }
  for (;;) cutover_wait_until(CUTOVER_NO_DEADLINE);
}

static void run_writer(cutover_vm granter) {
  cutover_mapping pages[PAGE_COUNT];
  for (int index = 0; index < PAGE_COUNT; ++index)
    pages[index] = wait_for_mapping(granter, index + 1);
  bool was_direct = false;
  for (uint64_t pass = 0;; ++pass) {
    int direct_count = 0;
    for (int index = 0; index < PAGE_COUNT; ++index) {
      uint64_t words[WORD_COUNT];
      cutover_request request;
      cutover_read_grant(pages[index], 0, words, sizeof(words), &request);
      direct_count += request.is_done;
      REQUIRE(cutover_wait_for_request(&request) == CUTOVER_OK);
      for (int word = 0; word < WORD_COUNT; ++word) {
        const bool is_write_lost = words[word]++ != pass;
        REQUIRE(!is_write_lost);
        cutover_write_grant(pages[index], word * sizeof(*words), &words[word], sizeof(*words),
                            word == WORD_COUNT - 1 ? &request : NULL);
      }
      REQUIRE(cutover_wait_for_request(&request) == CUTOVER_OK);
    }
    if (direct_count == PAGE_COUNT && !was_direct) puts("direct");
    was_direct = direct_count == PAGE_COUNT;
  }
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 3);
  if (is_equal(arguments[1], "signal-blocking-writer")) block_signal(ABI_REVOKE_SIGNAL);
  (is_equal(arguments[1], "granter") ? run_granter : run_writer)(wait_for_vm(arguments[2]));
}
