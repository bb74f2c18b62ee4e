#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <span>

#include "migration/attempt.h"

namespace cutover {

// Ends the plain stores of same-host peers, which no dirty log sees, and marks their pages dirty.
// FenceAtPrepare is the default, and DirectMappingPolicy selects the others.
class MappingFence {
 public:
  // Adds a page to the round's state, and returns the very bytes that are sent.
  using PageExporter = absl::FunctionRef<ByteSpan(PageIndex)>;

  virtual ~MappingFence() = default;

  // `on_fenced` is as for Vm::FenceDirectMappings.
  virtual void OnFirstRoundSent(const std::function<void()>& /*on_fenced*/) {}
  // All or part of each page has been sent.
  virtual void OnPagesSent(std::span<const PageIndex> /*pages*/) {}
  // Whether the next round must call ExportPages, and precede any pause.
  virtual bool RequestRound(bool /*is_pause_due*/) { return false; }
  virtual void ExportPages(uint64_t /*max_bytes*/, PageExporter /*export_page*/) {}
  virtual void OnPaused() {}
  virtual bool DirtiesPagesAtPause() const { return false; }
};

// `attempt` and `vm` must outlive it.
std::unique_ptr<MappingFence> CreateMappingFence(const Attempt& attempt, Vm& vm);

}  // namespace cutover
