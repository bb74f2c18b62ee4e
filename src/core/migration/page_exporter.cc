#include "migration/page_exporter.h"

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "migration/write_reference.h"

namespace cutover {

void PageExporter::ExportGuestPages(uint64_t max_bytes, wire::VmState& state) {
  DirtyLog& log = GetMemory().GetDirtyLog();
  state.mutable_memory()->reserve(std::min(log.GetGuestBytes() + log.GetPeerBytes(), max_bytes) +
                                  (2 * kPageSize));
  const Bitmap& dirty_pages = log.GetGuestPages();
  std::vector<PageIndex> pages;
  for (PageIndex page = dirty_pages.FindNext(0);
       page < dirty_pages.GetSize() && pages.size() * (sizeof(Extent) + kPageSize) < max_bytes;
       page = dirty_pages.FindNext(page + 1)) {
    pages.push_back(page);
  }
  const std::function<void()> protect_pages = parts_.vm.GetHypervisor().PrepareProtection(pages);
  if (protect_pages && !state.is_final()) protect_pages();
  const uint8_t* const data = GetMemory().GetMemory()->GetData();
  for (size_t index = 0; index < pages.size(); ++index) {
    // Dirty pages are scattered, so the processor's own prefetcher starts again at each.
    if (data != nullptr && index + 1 < pages.size()) {
      Prefetch(data + (uint64_t{pages[index + 1]} * kPageSize), kPageSize);
    }
    log.ClearPage(pages[index]);
    ExportExtent({pages[index], 0, kPageSize}, state);
  }
}

void PageExporter::ExportMappedPages(uint64_t max_bytes, wire::VmState& state) {
  parts_.mapping_fence.ExportPages(max_bytes, [&](PageIndex page) {
    GetMemory().GetDirtyLog().ClearPage(page);
    return ExportExtent({page, 0, kPageSize}, state);
  });
}

void PageExporter::ExportPeerWrites(uint64_t max_bytes, wire::VmState& state) {
  DirtyLog& log = GetMemory().GetDirtyLog();
  const Bitmap& pages = log.GetPeerPages();
  for (PageIndex page = pages.FindNext(0);
       page < pages.GetSize() && state.memory().size() < max_bytes;
       page = pages.FindNext(page + 1)) {
    if (log.GetGuestPages().Contains(page)) continue;  // The whole page is about to be sent.
    ExportExtent(log.TakePeerExtent(page), state);
  }
}

ByteSpan PageExporter::ExportExtent(const Extent& extent, wire::VmState& state) {
  std::string& output = *state.mutable_memory();
  AppendRecord(output, extent);
  output.resize(output.size() + extent.length);
  auto* end = reinterpret_cast<uint8_t*>(output.data() + output.size());
  GetMemory().Read(extent.GetAddress(), {end - extent.length, end});
  parts_.pipeline.OnPageSentInState(extent.page);
  if (!state.is_final()) MarkInFlight(extent.page);
  return {end - extent.length, end};
}

void PageExporter::ExportReference(const Extent& extent, wire::VmState& state) {
  std::array<uint8_t, kPageSize> buffer;
  const MutableByteSpan bytes(buffer.data(), extent.length);
  GetMemory().Read(extent.GetAddress(), bytes);
  AppendRecord(*state.mutable_references(), WriteReference{extent, ComputeWriteDigest(bytes)});
  if (!IsMutated(mutation_, Mutation::kReferenceKeepsBlockHashes))
    parts_.pipeline.OnPageSentInState(extent.page);
  MarkInFlight(extent.page);
}

void PageExporter::MarkInFlight(PageIndex page) {
  parts_.mapping_fence.OnPagesSent({&page, 1});
  const uint64_t sequence = parts_.state_sender.GetLastSequence() + 1;
  if (!IsMutated(mutation_, Mutation::kBatchBesideState)) parts_.sweep.MarkInFlight(page);
  pages_in_flight_.emplace_back(sequence, page);
  last_sequences_[page] = sequence;
}

std::vector<PageIndex> PageExporter::ReleaseAcknowledgedPages() {
  std::vector<PageIndex> pages;
  for (; !pages_in_flight_.empty() &&
         pages_in_flight_.front().first <= parts_.state_sender.GetAcknowledgedSequence();
       pages_in_flight_.pop_front()) {
    const auto [sequence, page] = pages_in_flight_.front();
    const auto last = last_sequences_.find(page);
    if (last == last_sequences_.end() || last->second != sequence) continue;
    last_sequences_.erase(last);
    pages.push_back(page);
  }
  parts_.sweep.OnAcknowledged(pages);
  return pages;
}

}  // namespace cutover
