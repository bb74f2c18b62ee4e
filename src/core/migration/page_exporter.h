#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "migration/batch_pipeline.h"
#include "migration/mapping_fence.h"
#include "migration/page_sweep.h"
#include "migration/state_transfer.h"

namespace cutover {

// Adds memory to the state that `state_sender` starts next. States and batches overtake each other,
// so each such page stays in flight, and out of batches, until its last state is acknowledged. No
// page may be in a batch when it is added.
class PageExporter {
 public:
  // All must outlive it.
  struct Parts {
    Vm& vm;
    PageSweep& sweep;
    BatchPipeline& pipeline;
    MappingFence& mapping_fence;
    const StateSender& state_sender;
  };

  PageExporter(const Parts& parts, Mutation mutation) : parts_(parts), mutation_(mutation) {}

  // Each stops once the state has `max_bytes` of memory.
  void ExportGuestPages(uint64_t max_bytes, wire::VmState& state);
  void ExportMappedPages(uint64_t max_bytes, wire::VmState& state);
  void ExportPeerWrites(uint64_t max_bytes, wire::VmState& state);

  // Returns the exported bytes.
  ByteSpan ExportExtent(const Extent& extent, wire::VmState& state);
  // Exports the digest of what `extent` holds now.
  void ExportReference(const Extent& extent, wire::VmState& state);

  // Returns the pages that are no longer in flight.
  std::vector<PageIndex> ReleaseAcknowledgedPages();

 private:
  void MarkInFlight(PageIndex page);
  TrackedMemory& GetMemory() const { return parts_.vm.GetDomain().GetMemory(); }

  Parts parts_;
  Mutation mutation_;
  // With the sequence of the state, in its order.
  std::deque<std::pair<uint64_t, PageIndex>> pages_in_flight_;
  absl::flat_hash_map<PageIndex, uint64_t> last_sequences_;
};

}  // namespace cutover
