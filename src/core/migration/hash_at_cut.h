#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

#include "migration/resend_at_cut.h"

namespace cutover {

// DirectMappingPolicy::kHashAtCut (journal/direct-mappings.md).
class HashAtCut final : public ResendAtCut {
 public:
  HashAtCut(Domain& domain, Counters& counters)
      : ResendAtCut(domain), memory_(domain.GetMemory()), counters_(counters) {}

  void OnPagesSent(std::span<const PageIndex> pages) override;
  bool RequestRound(bool is_pause_due) override;
  void ExportPages(uint64_t max_bytes, PageExporter export_page) override;
  void OnPaused() override;

 private:
  using Hash = std::pair<uint64_t, uint64_t>;

  static Hash ComputeHash(ByteSpan bytes);

  TrackedMemory& memory_;
  Counters& counters_;
  // Of the destination's copies.
  absl::flat_hash_map<PageIndex, Hash> hashes_;
  bool has_started_ = false;
  // Each mapped page is exported once, in order.
  PageIndex cursor_ = 0;
};

}  // namespace cutover
