// Usage: memory-checker CHECK [ADDRESS SIZE]
//
// errors: prints "passed" if the calls on mappings refuse what they cannot do.
// mappings: maps, resizes and unmaps at random beside the heap, and checks each byte.
// random: checks that getrandom never repeats a word, and reports as `mappings` does.
// segment: prints "passed" if each MiB at ADDRESS ends with the offset of that last word.

#include <errno.h>
#include <sys/mman.h>
#include <sys/random.h>

#include "test_guest.h"

#define PAGE CUTOVER_PAGE_SIZE
#define READ_WRITE (PROT_READ | PROT_WRITE)
#define REPORT_INTERVAL 500

static uint8_t* map_memory(void* address, size_t size, int protection, int flags) {
  return mmap(address, size, protection, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
}

static bool is_filled(const uint8_t* bytes, size_t size, uint8_t value) {
  return size == 0 || (bytes[0] == value && memcmp(bytes, bytes + 1, size - 1) == 0);
}

static void check_errors(void) {
  REQUIRE(map_memory(NULL, 0, READ_WRITE, 0) == MAP_FAILED && errno == EINVAL);
  REQUIRE(map_memory(NULL, SIZE_MAX, READ_WRITE, 0) == MAP_FAILED && errno == ENOMEM);
  REQUIRE(map_memory(NULL, PAGE, PROT_EXEC, 0) == MAP_FAILED && errno == EACCES);
  REQUIRE(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, 1, 0) == MAP_FAILED && errno == ENODEV);
  uint8_t* heap_page = aligned_alloc(PAGE, PAGE);
  REQUIRE(map_memory(heap_page, PAGE, READ_WRITE, MAP_FIXED) == MAP_FAILED && errno == ENOMEM);
  REQUIRE(munmap(heap_page, PAGE) == -1 && errno == EINVAL);

  uint8_t* pages = map_memory(NULL, 4 * PAGE, PROT_NONE, 0);
  REQUIRE(pages != MAP_FAILED && mprotect(pages, 4 * PAGE, READ_WRITE) == 0);
  REQUIRE(mprotect(pages, PAGE, PROT_READ) == -1 && errno == EACCES);
  memset(pages, 1, 4 * PAGE);
  REQUIRE(map_memory(pages, PAGE, READ_WRITE, MAP_FIXED_NOREPLACE) == MAP_FAILED);
  REQUIRE(errno == EEXIST && map_memory(pages, PAGE, READ_WRITE, MAP_FIXED) == pages);
  REQUIRE(madvise(pages + PAGE, PAGE, MADV_DONTNEED) == 0 && is_filled(pages, 2 * PAGE, 0));
  REQUIRE(munmap(pages + 2 * PAGE, PAGE) == 0 && is_filled(pages + 3 * PAGE, PAGE, 1));
  REQUIRE(madvise(pages, 4 * PAGE, MADV_DONTNEED) == -1 && errno == ENOMEM);
  REQUIRE(mremap(pages, 4 * PAGE, PAGE, 0) == MAP_FAILED && errno == EFAULT);
  REQUIRE(mremap(pages, 2 * PAGE, 4 * PAGE, 0) == MAP_FAILED && errno == ENOMEM);
  REQUIRE(mremap(pages, 2 * PAGE, 3 * PAGE, 0) == pages);

  // Mappings take all that the heap has left, and return it.
  uint8_t* lowest = pages;
  for (uint8_t* page; (page = map_memory(NULL, PAGE, READ_WRITE, 0)) != MAP_FAILED;) lowest = page;
  REQUIRE(sbrk(PAGE) == (void*)-1 && lowest >= (uint8_t*)sbrk(0));
  REQUIRE(munmap(lowest, pages - lowest) == 0 && sbrk(pages - lowest) != (void*)-1);
  puts("passed");
}

static void check_mappings(void) {
  enum { MAPPING_COUNT = 64, MAX_BYTES = 80 * PAGE };
  static struct {
    uint8_t* bytes;
    size_t size;
  } mappings[MAPPING_COUNT];
  for (long count = 1;; ++count) {
    const int index = random() % MAPPING_COUNT;
    uint8_t* bytes = mappings[index].bytes;
    size_t kept_size = mappings[index].size;
    const size_t size = (1 + random() % (MAX_BYTES / PAGE)) * PAGE;
    REQUIRE(is_filled(bytes, kept_size, index + 1));
    if (bytes != NULL && random() % 2 == 0) {
      bytes = mremap(bytes, kept_size, size, MREMAP_MAYMOVE);
      if (size < kept_size) kept_size = size;
    } else {
      REQUIRE(bytes == NULL || munmap(bytes, kept_size) == 0);
      bytes = map_memory(NULL, size, READ_WRITE, 0);
      kept_size = 0;
    }
    REQUIRE(bytes != MAP_FAILED && is_filled(bytes, kept_size, index + 1));
    REQUIRE(is_filled(bytes + kept_size, size - kept_size, 0));
    mappings[index].bytes = memset(bytes, index + 1, size);
    mappings[index].size = size;
    uint8_t* heap_bytes = calloc(size, 1);
    REQUIRE(heap_bytes != NULL && is_filled(heap_bytes, size, 0));
    explicit_bzero(memset(heap_bytes, UINT8_MAX, size), 1);
    free(heap_bytes);
    if (count % REPORT_INTERVAL == 0) printf("verified %ld mappings\n", count);
  }
}

// It stores to few pages, so that a move finds it in getrandom and not in a write fault. The table
// keeps the last word of each hash, so it notices a repeated run of words.
static void check_random(void) {
  enum { WORD_COUNT = PAGE / sizeof(uint64_t) };
  static uint64_t words[WORD_COUNT], seen_words[WORD_COUNT];
  REQUIRE(getrandom(words, 1, 1U << 30) == -1 && errno == EINVAL);
  for (long count = 1;; ++count) {
    REQUIRE(getrandom(words, sizeof(words), 0) == sizeof(words));
    for (size_t index = 0; index < WORD_COUNT; ++index) {
      uint64_t* seen_word = &seen_words[words[index] % WORD_COUNT];
      REQUIRE(words[index] != 0 && words[index] != *seen_word);
      *seen_word = words[index];
    }
    if (count % (16 * REPORT_INTERVAL) == 0) printf("verified %ld buffers\n", count);
  }
}

static void check_segment(const uint64_t* words, size_t size) {
  for (size_t offset = (1 << 20) - sizeof(*words); offset < size; offset += 1 << 20) {
    REQUIRE(words[offset / sizeof(*words)] == offset);
  }
  puts("passed");
}

int main(int argument_count, char** arguments) {
  REQUIRE(argument_count >= 2);
  if (is_equal(arguments[1], "segment")) {
    check_segment((void*)strtol(arguments[2], NULL, 10), strtol(arguments[3], NULL, 10));
  }
  if (is_equal(arguments[1], "errors")) check_errors();
  if (is_equal(arguments[1], "mappings")) check_mappings();
  if (is_equal(arguments[1], "random")) check_random();
}
