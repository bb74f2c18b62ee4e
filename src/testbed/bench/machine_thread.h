#pragma once

#include <atomic>
#include <memory>

#include "bench/machine.h"
#include "event_loop/loop_thread.h"

namespace cutover {

// Runs this process's Machine on its own thread, so that the caller's loop never blocks. Its
// destructor stops the nodes, unless they are detached.
class MachineThread {
 public:
  MachineThread(const Topology& topology, const BenchSettings& settings);
  ~MachineThread();

  // The other end of the machine's connection. Call it once.
  std::unique_ptr<ByteStream> TakeStream() { return CreatePlainStream(std::move(socket_)); }

  EtcdOptions GetEtcdOptions();

 private:
  std::atomic<bool> is_cancelled_ = false;
  FileDescriptor socket_;
  LoopThread thread_{"machine", ThreadPriority::kNormal};
  std::unique_ptr<Machine> machine_;
};

}  // namespace cutover
