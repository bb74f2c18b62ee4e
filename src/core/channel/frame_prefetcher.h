#pragma once

#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "channel/endpoint.h"

namespace cutover {

// Loads what a batch of frames will touch. A host's streams do not fit the cache, and a frame
// reaches its port through five dependent loads. Taking each step for the whole batch before the
// next lets those misses overlap (journal/batching.md). It changes no state.
class FramePrefetcher {
 public:
  // `endpoint` and `rest` must live until Run. `operation` is the frame's first, if it has one, and
  // `rest` is what follows that in the frame.
  void Add(const Endpoint& endpoint, VmId sender, const Operation& operation, ByteSpan rest) {
    Prefetch(&endpoint);
    frames_.push_back({&endpoint, sender, operation});
    // Each header locates the next, so this guesses that the later writes are as large.
    const size_t payload_bytes = operation.GetPayloadBytes();
    if (payload_bytes < kMinLargeWriteBytes) return;
    for (size_t offset = payload_bytes; offset + sizeof(Operation) <= rest.size();
         offset += sizeof(Operation) + payload_bytes) {
      Prefetch(&rest[offset], sizeof(Operation));
      later_writes_.push_back({&endpoint, rest.subspan(offset)});
    }
  }

  void Run() {
    for (const Frame& frame : frames_) frame.endpoint->PrefetchStreamSlot(frame.sender);
    for (Frame& frame : frames_) {
      frame.stream = frame.endpoint->FindStream(frame.sender);
      if (frame.stream != nullptr) frame.stream->PrefetchForFrame();
      frame.endpoint->GetHandler().PrefetchTarget(frame.operation);
    }
    for (const Frame& frame : frames_) {
      if (frame.stream != nullptr) frame.stream->PrefetchRouteAndLog();
    }
    for (auto& [endpoint, bytes] : later_writes_) {
      if (Operation operation; ConsumeRecord(bytes, operation))
        endpoint->GetHandler().PrefetchTarget(operation);
    }
    frames_.clear();
    later_writes_.clear();
  }

 private:
  static constexpr size_t kMinLargeWriteBytes = 1024;

  struct Frame {
    const Endpoint* endpoint = nullptr;
    VmId sender{};
    Operation operation;
    const Stream* stream = nullptr;
  };

  std::vector<Frame> frames_;
  std::vector<std::pair<const Endpoint*, ByteSpan>> later_writes_;
};

}  // namespace cutover
