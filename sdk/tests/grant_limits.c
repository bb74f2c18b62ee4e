// Usage: grant-limits granter|mapper PEER_VM
//
// The mapper checks that a same-host grant gives it nothing more than was granted. It ends by
// giving up a grant and keeping its page, for which the daemon must end it.

#include <errno.h>
#include <sys/mman.h>

#include "machine.h"
#include "queues.h"
#include "test_guest.h"

static void run_granter(cutover_vm mapper) {
  static _Alignas(CUTOVER_PAGE_SIZE) volatile uint64_t page[CUTOVER_PAGE_SIZE / 8] = {42};
  uint32_t ref;
  REQUIRE(cutover_grant_page(mapper, (uint8_t*)page + 1, false, &ref) == CUTOVER_OUT_OF_BOUNDS);
  REQUIRE(cutover_grant_page(mapper, (void*)page, false, &ref) == CUTOVER_OK);
  for (;; usleep(1000)) REQUIRE(page[0] == 42);
}

static cutover_mapping wait_for_direct_mapping(cutover_vm granter) {
  const cutover_mapping mapping = wait_for_mapping(granter, 1);
  for (bool is_direct = false; !is_direct;) {
    uint64_t value = 0;
    cutover_request request;
    cutover_read_grant(mapping, 0, &value, sizeof(value), &request);
    is_direct = request.is_done;
    REQUIRE(cutover_wait_for_request(&request) == CUTOVER_OK && value == 42);
  }
  return mapping;
}

static long map_granter(long address, long page_count, long protection, long page) {
  return call_kernel6(SYS_mmap, address, page_count * ABI_PAGE_SIZE, protection,
                      MAP_SHARED | MAP_FIXED, ABI_GRANTER_FD, page * ABI_PAGE_SIZE);
}

static void run_mapper(cutover_vm granter) {
  cutover_mapping mapping = wait_for_direct_mapping(granter);
  const uint64_t value = 1;
  cutover_request request;
  cutover_write_grant(mapping, 0, &value, sizeof(value), &request);
  REQUIRE(cutover_wait_for_request(&request) == CUTOVER_READ_ONLY);

  const long address = ABI_WINDOW_ADDRESS + mapping.handle * ABI_PAGE_SIZE;
  const long page = CONTROL->window[mapping.handle].file_offset / ABI_PAGE_SIZE;
  REQUIRE(map_granter(address, 1, PROT_READ, page) == address);
  REQUIRE(map_granter(address, 1, PROT_READ | PROT_WRITE, page) == -EPERM);
  REQUIRE(map_granter(address, 1, PROT_READ, page + 1) == -EPERM);
  REQUIRE(map_granter(address, 2, PROT_READ, page) == -EPERM);
  REQUIRE(map_granter(address + ABI_PAGE_SIZE, 1, PROT_READ, page) == -EPERM);
  REQUIRE(map_granter(1L << 40, 1, PROT_READ, page) == -EBADF);

  cutover_unmap_grant(mapping, &request);
  REQUIRE(cutover_wait_for_request(&request) == CUTOVER_OK);
  REQUIRE(map_granter(address, 1, PROT_READ, page) == -EPERM);

  mapping = wait_for_direct_mapping(granter);
  puts("every other access was refused");
  cutover_submit_call((struct abi_message){.kind = ABI_UNMAP, .target = mapping.handle}, NULL, NULL,
                      &request);
  cutover_wait_for_request(&request);
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count == 3);
  (is_equal(arguments[1], "granter") ? run_granter : run_mapper)(wait_for_vm(arguments[2]));
}
