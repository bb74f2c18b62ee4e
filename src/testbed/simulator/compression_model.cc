#include "simulator/compression_model.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "base/units.h"
#include "memory/mapped_memory.h"
#include "page_transport/page_codec.h"
#include "page_transport/page_frame.h"
#include "workload/memory_corpus.h"
#include "workload/topology.h"

namespace cutover::simulator {
namespace {

constexpr PageIndex kSampleBatchCount = 55;
// By CompressionLevel.
constexpr std::array kSecondsPerGib = {2.7, 5.8, 7.2};

double MeasureRatio(const MemoryCorpus& corpus, CompressionLevel level) {
  const std::shared_ptr<GuestMemory> memory =
      CreateMappedMemoryAllocator()->Allocate(sizeof(CompressionBuffer)).value();
  const auto output = std::make_unique<CompressionOutput>();
  PageEncoder encoder;
  uint64_t data_bytes = 0;
  uint64_t wire_bytes = 0;
  for (PageIndex batch = 0; batch < kSampleBatchCount; ++batch) {
    PageCompression compression{.memory = memory, .level = level};
    for (PageIndex page = 0; page < kMaxCompressedPages; ++page) {
      std::array<uint8_t, kPageSize> bytes;
      corpus.ReadPage(/*image_seed=*/0, (batch * MemoryCorpus::kRunPageCount) + page, bytes);
      if (IsZeroPage(bytes)) continue;
      memory->Write(uint64_t{page} * kPageSize, bytes);
      compression.pages.push_back(page);
    }
    const uint64_t size_bytes = compression.pages.size() * kPageSize;
    encoder.Compress(compression, *output);
    data_bytes += size_bytes;
    wire_bytes += compression.wire_bytes > 0 ? compression.wire_bytes : size_bytes;
  }
  return wire_bytes > 0 ? static_cast<double>(data_bytes) / static_cast<double>(wire_bytes) : 1;
}

}  // namespace

CompressionModel MeasureCompression(const Topology& topology) {
  std::map<const MemoryCorpus*, CompressionRatios> ratios;
  for (VmIndex vm = 0; vm < topology.GetVmCount(); ++vm) {
    const MemoryCorpus* const corpus = topology.GetCorpus(vm);
    if (corpus == nullptr || ratios.contains(corpus)) continue;
    ratios[corpus] = {MeasureRatio(*corpus, CompressionLevel::kLow),
                      MeasureRatio(*corpus, CompressionLevel::kMedium),
                      MeasureRatio(*corpus, CompressionLevel::kHigh)};
  }
  if (ratios.empty()) return nullptr;
  ratios[nullptr] = {};
  return [&topology, ratios](VmId id) {
    const std::optional<VmIndex> vm = topology.FindVm(id);
    return ratios.at(vm ? topology.GetCorpus(*vm) : nullptr);
  };
}

Duration GetCompressionTime(CompressionLevel level, size_t page_count) {
  return FromSeconds(kSecondsPerGib.at(static_cast<size_t>(level)) *
                     static_cast<double>(page_count * kPageSize) / kGiB);
}

}  // namespace cutover::simulator
