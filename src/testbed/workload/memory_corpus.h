#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "hypervisor/guest_memory.h"

namespace cutover {

// Files of real programs' pages, from which a scenario fills its guests' images. They must not
// change while it runs. Thread-safe.
class MemoryCorpus {
 public:
  // An image takes this many consecutive pages from one position.
  static constexpr PageIndex kRunPageCount = 1024;

  // Each file must hold at least one page. The bytes after its last whole page are ignored.
  static absl::StatusOr<std::shared_ptr<const MemoryCorpus>> Open(
      const std::vector<std::string>& paths);

  MemoryCorpus() = default;
  MemoryCorpus(const MemoryCorpus&) = delete;
  MemoryCorpus& operator=(const MemoryCorpus&) = delete;
  ~MemoryCorpus();

  // Reads `page` of the image that has `image_seed`. An image's runs spread evenly over the corpus.
  void ReadPage(uint64_t image_seed, PageIndex page, std::span<uint8_t, kPageSize> output) const;

 private:
  // By the index in the corpus of each file's first page. A mapping would count as the host's
  // memory.
  std::map<uint64_t, int> descriptors_;
  uint64_t page_count_ = 0;
};

}  // namespace cutover
