#pragma once

#include <vector>

#include "base/prefetch.h"
#include "channel/endpoint.h"

namespace cutover {

// Loads what a batch of frames will touch. A host's streams do not fit the cache, and a frame
// reaches its port through five dependent loads. Taking each step for the whole batch before the
// next lets those misses overlap (journal/batching.md). It changes no state.
class FramePrefetcher {
 public:
  // `endpoint` must live until Run. `operation` is the frame's first, if it has one.
  void Add(const Endpoint& endpoint, VmId sender, const Operation& operation) {
    Prefetch(&endpoint);
    frames_.push_back({&endpoint, sender, operation});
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
    frames_.clear();
  }

 private:
  struct Frame {
    const Endpoint* endpoint = nullptr;
    VmId sender{};
    Operation operation;
    const Stream* stream = nullptr;
  };

  std::vector<Frame> frames_;
};

}  // namespace cutover
