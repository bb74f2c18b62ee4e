#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>

#include "base/clock.h"
#include "migration/page_transport.h"

namespace cutover {

class Topology;

namespace simulator {

// A VM's non-zero bytes over their compressed size. The simulator's pages hold only patterns, so it
// takes this in place of running the codecs.
struct CompressionRatios {
  double GetRatio(CompressionLevel level) const {
    return std::array{low, medium, high}.at(static_cast<size_t>(level));
  }

  double low = 1;
  double medium = 1;
  double high = 1;
};

// Null if no VM's memory shrinks. Any thread may call it.
using CompressionModel = std::function<CompressionRatios(VmId)>;

// Runs the codecs on a sample of each corpus of `topology`, which must outlive the result.
CompressionModel MeasureCompression(const Topology& topology);

// The cores that a simulated host has idle for compression.
inline constexpr size_t kCompressionCoreCount = 4;

// As measured on real programs' pages (journal/page-compression.md). Measuring it for each run
// would make runs differ.
Duration GetCompressionTime(CompressionLevel level, size_t page_count);

}  // namespace simulator
}  // namespace cutover
