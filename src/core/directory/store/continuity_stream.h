#pragma once

#include <functional>

namespace cutover {

// Proof that the store has not been restored. The stream stays open only while some member process
// has run at every moment, and a restore first stops them all. It belongs to one thread, on which
// its callbacks run, never from within a call.
class ContinuityStream {
 public:
  virtual ~ContinuityStream() = default;

  // Opens the stream, and opens it again whenever it ends. The reports alternate.
  virtual void Start(std::function<void(bool is_open)> on_change) = 0;

  // While it is open. Runs `done` once the stream has answered a request that was sent after this
  // call, or never if it ends first.
  virtual void Confirm(std::function<void()> done) = 0;
};

}  // namespace cutover
