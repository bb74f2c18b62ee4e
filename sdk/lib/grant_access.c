// Accesses to mapped grants: through the window while the daemon allows it, or else by a call.

#include <sys/mman.h>

#include "machine.h"
#include "queues.h"

// The handles for which the daemon may have approved an mmap.
static bool was_mapped[ABI_WINDOW_PAGES];

static uint8_t* get_window_page(uint32_t handle) {
  return (uint8_t*)ABI_WINDOW_ADDRESS + (uint64_t)handle * ABI_PAGE_SIZE;
}

static bool is_window_mapped(uint32_t handle) {
  return LOAD(CONTROL->window[handle].state) == ABI_WINDOW_MAPPED;
}

static bool prepare_window(cutover_mapping mapping) {
  if (mapping.handle >= ABI_WINDOW_PAGES) return false;
  struct abi_window_entry* entry = &CONTROL->window[mapping.handle];
  if (LOAD(entry->state) == ABI_WINDOW_CLOSED || cutover_has_queued_call(mapping.remote)) {
    return false;
  }
  if (LOAD(entry->state) == ABI_WINDOW_OFFERED) {
    was_mapped[mapping.handle] = true;
    call_kernel6(SYS_mmap, (long)get_window_page(mapping.handle), ABI_PAGE_SIZE,
                 entry->is_writable ? PROT_READ | PROT_WRITE : PROT_READ, MAP_SHARED | MAP_FIXED,
                 ABI_GRANTER_FD, entry->file_offset);
  }
  return is_window_mapped(mapping.handle);
}

// Returns the number of bytes that were not copied, because the window faulted: the daemon has
// fenced the mapping, or this guest has moved.
static size_t copy_until_fault(void* destination, const void* source, size_t size) {
  const int is_ordered = size % 8 == 0 && size - 1 < ABI_MAX_ORDERED_BYTES;
  __asm__ volatile(
      "  lea 4f(%%rip), %%r11\n"
      "  test %[is_ordered], %[is_ordered]\n"
      "  jnz 1f\n"
      "  cmp $4, %%rcx\n"
      "  je 2f\n"
      "  rep movsb\n"
      "  jmp 4f\n"
      "1:mov (%%rsi), %%rax\n"
      "  mov %%rax, (%%rdi)\n"
      "  add $8, %%rsi; add $8, %%rdi; sub $8, %%rcx\n"
      "  jnz 1b\n"
      "  jmp 4f\n"
      "2:mov (%%rsi), %%eax\n"
      "  mov %%eax, (%%rdi)\n"
      "  xor %%ecx, %%ecx\n"
      "4:"
      : "+D"(destination), "+S"(source), "+c"(size)
      : [is_ordered] "r"(is_ordered)
      : "rax", "r11", "cc", "memory");
  return size;
}

// As copy_until_fault, for the bytes at `offset` of a page. Those outside its aligned words are
// copied apart from them.
static size_t copy_page_bytes(uint8_t* destination, const uint8_t* source, size_t offset,
                              size_t size) {
  size_t remaining = size;
  while (remaining > 0) {
    size_t count = remaining;
    if (size <= ABI_MAX_ORDERED_BYTES && remaining >= 8) {
      count = offset % 8 != 0 ? 8 - offset % 8 : remaining - remaining % 8;
    }
    const size_t uncopied = copy_until_fault(destination, source, count);
    remaining -= count;
    if (uncopied > 0) return remaining + uncopied;
    destination += count;
    source += count;
    offset += count;
  }
  return 0;
}

static bool is_within_page(uint64_t offset, uint64_t size) {
  return offset + size <= ABI_PAGE_SIZE;
}

cutover_result cutover_write_grant(cutover_mapping mapping, uint32_t offset, const void* bytes,
                                   uint32_t size, cutover_request* request) {
  if (!is_within_page(offset, size)) return cutover_finish_request(request, CUTOVER_OUT_OF_BOUNDS);
  uint32_t copied = 0;
  // Only a store would find out that the page is read-only.
  if (size > 0 && prepare_window(mapping)) {
    copied = size - copy_page_bytes(get_window_page(mapping.handle) + offset, bytes, offset, size);
    if (copied == size) return cutover_finish_request(request, CUTOVER_OK);
  }
  const struct abi_message call = {.kind = ABI_WRITE,
                                   .remote = mapping.remote,
                                   .target = mapping.handle,
                                   .argument = offset + copied,
                                   .payload_bytes = size - copied};
  // A write that has begun must not be refused.
  if (copied > 0) cutover_wait_until_unblocked(mapping.remote);
  return cutover_submit_call(call, (const uint8_t*)bytes + copied, NULL, request);
}

cutover_result cutover_read_grant(cutover_mapping mapping, uint32_t offset, void* bytes,
                                  uint32_t size, cutover_request* request) {
  if (!is_within_page(offset, size)) return cutover_finish_request(request, CUTOVER_OUT_OF_BOUNDS);
  // A ring's consumer stores its event index, and must not then load a stale producer index.
  __atomic_thread_fence(__ATOMIC_SEQ_CST);
  // A destroyed granter's page reads as zeros, so the state is checked after the copy too.
  if (prepare_window(mapping) &&
      copy_page_bytes(bytes, get_window_page(mapping.handle) + offset, offset, size) == 0 &&
      is_window_mapped(mapping.handle)) {
    return cutover_finish_request(request, CUTOVER_OK);
  }
  const struct abi_message call = {.kind = ABI_READ,
                                   .remote = mapping.remote,
                                   .target = mapping.handle,
                                   .argument = offset,
                                   .read_bytes = size};
  return cutover_submit_call(call, NULL, bytes, request);
}

cutover_result cutover_unmap_grant(cutover_mapping mapping, cutover_request* request) {
  if (mapping.handle < ABI_WINDOW_PAGES && was_mapped[mapping.handle]) {
    was_mapped[mapping.handle] = false;
    const long page = (long)get_window_page(mapping.handle);
    call_kernel(SYS_munmap, page, ABI_PAGE_SIZE, 0, 0);
    // The daemon intercepts this call, and verifies that the page is unmapped.
    call_kernel(SYS_msync, page, ABI_PAGE_SIZE, 0, 0);
  }
  const struct abi_message call = {
      .kind = ABI_UNMAP, .remote = mapping.remote, .target = mapping.handle};
  return cutover_submit_call(call, NULL, NULL, request);
}
