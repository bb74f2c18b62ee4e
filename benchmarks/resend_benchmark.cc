// The bytes and CPU time that block hashes and cached deltas take to resend the pages that real
// programs change (journal/changed-blocks.md). The arguments are files from
// `tools/make_memory_corpus.py --changes`.

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <fstream>
#include <functional>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/units.h"
#include "delta_cache.h"
#include "memory/mapped_memory.h"
#include "page_transport/frame_builder.h"

namespace cutover {
namespace {

struct PageChange {
  uint32_t snapshot = 0;
  PageIndex page = 0;
  std::array<uint8_t, kPageSize> bytes;
};

struct Trace {
  // In the order of their snapshots.
  std::vector<PageChange> changes;
  PageIndex page_count = 0;
  // The pages that change after the first snapshot.
  std::vector<bool> is_hot;
};

// Returns the wire bytes of pages that the memory holds, in the round after `snapshot`.
using BatchEncoder = std::function<uint64_t(uint32_t snapshot, const std::vector<PageIndex>&)>;

Trace ReadTrace(const char* path) {
  Trace trace;
  std::ifstream file(path, std::ios::binary);
  for (PageChange change; file.read(reinterpret_cast<char*>(&change), sizeof(change));) {
    trace.changes.push_back(change);
    trace.page_count = std::max(trace.page_count, change.page + 1);
    trace.is_hot.resize(trace.page_count);
    if (change.snapshot > 0) trace.is_hot[change.page] = true;
  }
  return trace;
}

// Prints each later round's wire bytes over its pages' size. The first round sends the hot pages
// last, as a pre-copy tries to, and only they are encoded.
void Replay(const std::string& name, const Trace& trace, GuestMemory& memory,
            const BatchEncoder& encode) {
  fmt::print("  {:<26}", name);
  uint64_t total_page_bytes = 0;
  uint64_t total_wire_bytes = 0;
  std::clock_t cpu_time = 0;
  for (auto change = trace.changes.begin(); change != trace.changes.end();) {
    const uint32_t snapshot = change->snapshot;
    std::vector<PageIndex> pages;
    for (; change != trace.changes.end() && change->snapshot == snapshot; ++change) {
      memory.Write(uint64_t{change->page} * kPageSize, change->bytes);
      if (trace.is_hot[change->page]) pages.push_back(change->page);
    }
    std::ranges::sort(pages);
    uint64_t wire_bytes = 0;
    const std::clock_t start_time = std::clock();
    for (auto first = pages.begin(); first != pages.end();) {
      const auto last = first + std::min<ptrdiff_t>(pages.end() - first, kMaxCompressedPages);
      wire_bytes += encode(snapshot, {std::exchange(first, last), last});
    }
    if (snapshot == 0) continue;
    cpu_time += std::clock() - start_time;
    total_page_bytes += pages.size() * kPageSize;
    total_wire_bytes += wire_bytes;
    fmt::print(" {:.3f}",
               static_cast<double>(wire_bytes) / static_cast<double>(pages.size() * kPageSize));
  }
  const auto page_bytes = static_cast<double>(total_page_bytes);
  fmt::print("; in all {:.3f} of {:.0f} MiB, for {:.2f} CPU s/GiB\n",
             static_cast<double>(total_wire_bytes) / page_bytes, page_bytes / kMiB,
             static_cast<double>(cpu_time) / CLOCKS_PER_SEC / (page_bytes / kGiB));
}

void MeasureHashes(const Trace& trace, const std::shared_ptr<GuestMemory>& memory) {
  const auto reclaim_thread = std::make_shared<LoopThread>("reclaim", ThreadPriority::kBackground);
  OutboundBatch outbound{.batch = {.memory = memory, .records_hashes = true},
                         .hashes = BlockHashTable::Create(trace.page_count, reclaim_thread)};
  FrameBuilder builder(MemoryAccount::GetUnlimited());
  Replay("block hashes", trace, *memory, [&](uint32_t /*snapshot*/, const auto& pages) {
    outbound.batch.pages = pages;
    return builder.BuildFrame(outbound, /*may_encode=*/true).layout.GetFrameBytes();
  });
}

void MeasureDeltas(const Trace& trace, GuestMemory& memory, PageIndex cache_divisor) {
  DeltaCache cache((trace.page_count / cache_divisor) + 1);
  // It checks the encoding, and its time is included.
  std::vector<uint8_t> destination(memory.GetSizeBytes());
  ByteQueue runs;
  const auto encode = [&](uint32_t snapshot, const std::vector<PageIndex>& pages) {
    uint64_t wire_bytes = 0;
    for (const PageIndex page : pages) {
      runs.Clear();
      cache.EncodePage(page, snapshot + 1, GetPage(memory, page), runs);
      wire_bytes += sizeof(page) + sizeof(uint16_t) + runs.GetSize();
      DeltaCache::ApplyRuns(runs.GetBytes(),
                            std::span(destination).subspan(uint64_t{page} * kPageSize, kPageSize));
    }
    return wire_bytes;
  };
  Replay(fmt::format("deltas, a cache of 1/{}", cache_divisor), trace, memory, encode);
  for (PageIndex page = 0; page < trace.page_count; ++page) {
    CUTOVER_CHECK(
        !trace.is_hot[page] ||
        std::ranges::equal(GetPage(memory, page),
                           ByteSpan(destination).subspan(uint64_t{page} * kPageSize, kPageSize)));
  }
}

bool MeasureFile(const char* path) {
  const Trace trace = ReadTrace(path);
  fmt::print("{}: {} pages, of which {} change\n", path, trace.page_count,
             std::ranges::count(trace.is_hot, true));
  if (trace.changes.empty()) return false;
  const std::shared_ptr<GuestMemory> memory =
      CreateMappedMemoryAllocator()->Allocate(uint64_t{trace.page_count} * kPageSize).value();
  MeasureHashes(trace, memory);
  for (const PageIndex divisor : {16, 4, 2, 1}) MeasureDeltas(trace, *memory, divisor);
  return true;
}

}  // namespace
}  // namespace cutover

int main(int argument_count, char** arguments) {
  return std::all_of(arguments + 1, arguments + argument_count, cutover::MeasureFile) ? 0 : 1;
}
