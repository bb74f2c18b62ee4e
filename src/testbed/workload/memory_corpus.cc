#include "workload/memory_corpus.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "base/check.h"
#include "base/random.h"

namespace cutover {

absl::StatusOr<std::shared_ptr<const MemoryCorpus>> MemoryCorpus::Open(
    const std::vector<std::string>& paths) {
  auto corpus = std::make_shared<MemoryCorpus>();
  for (const std::string& path : paths) {
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) {
      return absl::InvalidArgumentError(fmt::format("memory_corpus: cannot open {}: {}", path,
                                                    std::generic_category().message(errno)));
    }
    corpus->descriptors_[corpus->page_count_] = descriptor;
    struct stat status{};
    if (fstat(descriptor, &status) != 0 || status.st_size < kPageSize) {
      return absl::InvalidArgumentError(
          fmt::format("memory_corpus: {} has fewer than {} bytes", path, kPageSize));
    }
    corpus->page_count_ += status.st_size / kPageSize;
  }
  return corpus;
}

MemoryCorpus::~MemoryCorpus() {
  for (const auto& [first_page, descriptor] : descriptors_) close(descriptor);
}

void MemoryCorpus::ReadPage(uint64_t image_seed, PageIndex page,
                            std::span<uint8_t, kPageSize> output) const {
  // A fraction of the corpus, in 32 bits.
  const uint64_t run_position = (image_seed + (page / kRunPageCount * kGoldenRatio)) >> 32;
  const uint64_t index =
      (((run_position * page_count_) >> 32) + (page % kRunPageCount)) % page_count_;
  const auto& [first_page, descriptor] = *std::prev(descriptors_.upper_bound(index));
  const auto offset = static_cast<off_t>((index - first_page) * kPageSize);
  CUTOVER_CHECK(pread(descriptor, output.data(), kPageSize, offset) == kPageSize);
}

}  // namespace cutover
