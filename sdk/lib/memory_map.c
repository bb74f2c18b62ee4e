// The heap and the anonymous mappings, which share the memory above the image. The heap grows up,
// and mappings are allocated from the top down. Memory that neither holds is zero.

#define _GNU_SOURCE
#include <errno.h>
#include <sys/mman.h>

#include "emulation.h"
#include "machine.h"

#define WORD_BITS 64

extern char _end[];

static uint64_t heap_end = (uint64_t)_end;
// A bit for each mapped page, by address. It takes the last pages of memory at the first mmap.
static uint64_t* mapped_bits;
// The lowest mapped page, or else the first page of `mapped_bits`.
static uint64_t lowest_page;

static uint64_t count_pages(uint64_t size) {
  return size / ABI_PAGE_SIZE + (size % ABI_PAGE_SIZE != 0);
}

static uint64_t get_memory_end(void) { return ABI_MEMORY_ADDRESS + CONTROL->memory_bytes; }

// The page above the highest that can be mapped.
static uint64_t get_limit_page(void) { return (uint64_t)mapped_bits / ABI_PAGE_SIZE; }

static bool is_mapped(uint64_t page) {
  return page >= lowest_page && page < get_limit_page() &&
         (mapped_bits[page / WORD_BITS] >> page % WORD_BITS & 1) != 0;
}

// A store to a page that is zero would make a migration copy it again.
static void clear_page(uint64_t page) {
  uint64_t* words = (uint64_t*)(page * ABI_PAGE_SIZE);
  for (size_t index = 0; index < ABI_PAGE_SIZE / sizeof(*words); ++index) {
    if (words[index] != 0) return clear_bytes(words, ABI_PAGE_SIZE);
  }
}

static bool allocate_bits(void) {
  if (mapped_bits != NULL) return true;
  const uint64_t end_page = get_memory_end() / ABI_PAGE_SIZE;
  const uint64_t first_page = end_page - count_pages(end_page / 8 + sizeof(*mapped_bits));
  if (first_page < count_pages(heap_end)) return false;
  mapped_bits = (uint64_t*)(first_page * ABI_PAGE_SIZE);
  lowest_page = first_page;
  return true;
}

// True if the pages lie between the heap and `mapped_bits`.
static bool is_mappable(uint64_t first_page, uint64_t page_count) {
  return first_page >= count_pages(heap_end) && first_page + page_count <= get_limit_page();
}

static bool is_range_in_state(uint64_t first_page, uint64_t page_count, bool expects_mapped) {
  if (!is_mappable(first_page, page_count)) return false;
  for (uint64_t page = first_page; page < first_page + page_count; ++page) {
    if (is_mapped(page) != expects_mapped) return false;
  }
  return true;
}

// Returns the first page of the highest free range, or 0.
static uint64_t find_free_pages(uint64_t page_count) {
  uint64_t free_count = 0;
  for (uint64_t page = get_limit_page(); is_mappable(page - 1, 1);) {
    --page;
    if (mapped_bits[page / WORD_BITS] == UINT64_MAX) page -= page % WORD_BITS;
    free_count = is_mapped(page) ? 0 : free_count + 1;
    if (free_count == page_count) return page;
  }
  return 0;
}

static long map_pages(uint64_t first_page, uint64_t page_count) {
  for (uint64_t page = first_page; page < first_page + page_count; ++page) {
    mapped_bits[page / WORD_BITS] |= 1UL << page % WORD_BITS;
  }
  if (first_page < lowest_page) lowest_page = first_page;
  return first_page * ABI_PAGE_SIZE;
}

static void unmap_pages(uint64_t first_page, uint64_t page_count) {
  for (uint64_t page = first_page; page < first_page + page_count && page < get_limit_page();
       ++page) {
    if (!is_mapped(page)) continue;
    clear_page(page);
    mapped_bits[page / WORD_BITS] &= ~(1UL << page % WORD_BITS);
  }
  while (lowest_page < get_limit_page() && !is_mapped(lowest_page)) ++lowest_page;
}

// True if each page belongs to the stack, the image, the heap or a mapping.
static bool is_in_use(uint64_t address, uint64_t size) {
  const uint64_t first_page = address / ABI_PAGE_SIZE;
  return (address >= ABI_MEMORY_ADDRESS &&
          first_page + count_pages(size) <= count_pages(heap_end)) ||
         is_range_in_state(first_page, count_pages(size), true);
}

long cutover_emulate_brk(uint64_t address) {
  const uint64_t limit = mapped_bits == NULL ? get_memory_end() : lowest_page * ABI_PAGE_SIZE;
  if (address < (uint64_t)_end || address > limit) return heap_end;
  if (address < heap_end) clear_bytes((void*)address, heap_end - address);
  return heap_end = address;
}

long cutover_emulate_mmap(uint64_t address, uint64_t size, int protection, int flags,
                          unsigned descriptor) {
  if ((flags & MAP_ANONYMOUS) == 0) return cutover_reject_descriptor(descriptor, ENODEV);
  const bool is_fixed = (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != 0;
  if (size == 0 || (flags & MAP_TYPE) == 0 || (is_fixed && address % ABI_PAGE_SIZE != 0)) {
    return -EINVAL;
  }
  if ((protection & PROT_EXEC) != 0) return -EACCES;
  if ((flags & (MAP_32BIT | MAP_HUGETLB)) != 0 || !allocate_bits()) return -ENOMEM;
  const uint64_t page_count = count_pages(size);
  const uint64_t first_page = is_fixed ? address / ABI_PAGE_SIZE : find_free_pages(page_count);
  if (!is_mappable(first_page, page_count)) return -ENOMEM;
  if ((flags & MAP_FIXED_NOREPLACE) != 0 && !is_range_in_state(first_page, page_count, false)) {
    return -EEXIST;
  }
  unmap_pages(first_page, page_count);
  return map_pages(first_page, page_count);
}

long cutover_emulate_munmap(uint64_t address, uint64_t size) {
  if (size == 0 || address % ABI_PAGE_SIZE != 0 || address < heap_end) return -EINVAL;
  unmap_pages(address / ABI_PAGE_SIZE, count_pages(size));
  return 0;
}

long cutover_emulate_mremap(uint64_t address, uint64_t size, uint64_t new_size, int flags) {
  if (size == 0 || new_size == 0 || address % ABI_PAGE_SIZE != 0 ||
      (flags & ~MREMAP_MAYMOVE) != 0) {
    return -EINVAL;
  }
  const uint64_t first_page = address / ABI_PAGE_SIZE;
  const uint64_t page_count = count_pages(size);
  const uint64_t new_count = count_pages(new_size);
  if (!is_range_in_state(first_page, page_count, true)) return -EFAULT;
  if (new_count <= page_count) {
    unmap_pages(first_page + new_count, page_count - new_count);
    return address;
  }
  if (is_range_in_state(first_page + page_count, new_count - page_count, false)) {
    return map_pages(first_page, new_count);
  }
  const uint64_t new_page = (flags & MREMAP_MAYMOVE) != 0 ? find_free_pages(new_count) : 0;
  if (new_page == 0) return -ENOMEM;
  const long new_address = map_pages(new_page, new_count);
  copy_bytes((void*)new_address, (const void*)address, page_count * ABI_PAGE_SIZE);
  unmap_pages(first_page, page_count);
  return new_address;
}

// Every page but the code is readable and writable, and no call changes that.
long cutover_emulate_mprotect(uint64_t address, uint64_t size, int protection) {
  if (address % ABI_PAGE_SIZE != 0) return -EINVAL;
  if (!is_in_use(address, size)) return -ENOMEM;
  const bool overlaps_code = address < CONTROL->text_address + CONTROL->text_bytes &&
                             address + size > CONTROL->text_address;
  return protection == (PROT_READ | PROT_WRITE) && !overlaps_code ? 0 : -EACCES;
}

long cutover_emulate_madvise(uint64_t address, uint64_t size, int advice) {
  if (address % ABI_PAGE_SIZE != 0) return -EINVAL;
  if (!is_in_use(address, size)) return -ENOMEM;
  switch (advice) {
    case MADV_DONTNEED:
      // The image's pages would have to be read from its file again.
      if (address < (uint64_t)_end) return -EINVAL;
      for (uint64_t index = 0; index < count_pages(size); ++index) {
        clear_page(address / ABI_PAGE_SIZE + index);
      }
      return 0;
    // These are hints, or concern forks and core dumps, which a guest lacks.
    case MADV_NORMAL ... MADV_WILLNEED:
    case MADV_FREE:
    case MADV_DONTFORK ... MADV_PAGEOUT:
      return 0;
    default:
      return -EINVAL;
  }
}
