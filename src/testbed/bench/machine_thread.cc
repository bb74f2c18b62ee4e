#include "bench/machine_thread.h"

#include <sys/socket.h>

#include <array>

#include "base/check.h"
#include "bench/run_and_wait.h"

namespace cutover {

MachineThread::MachineThread(const Topology& topology, const BenchSettings& settings) {
  std::array<int, 2> sockets{};
  CUTOVER_CHECK(
      socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()) == 0);
  socket_ = FileDescriptor(sockets[0]);
  RunAndWait(thread_, [&] {
    machine_ = std::make_unique<Machine>(thread_.GetLoop(), topology, settings,
                                         FileDescriptor(sockets[1]), is_cancelled_);
  });
}

MachineThread::~MachineThread() {
  is_cancelled_ = true;
  RunAndWait(thread_, [this] { machine_.reset(); });
}

EtcdOptions MachineThread::GetEtcdOptions() {
  EtcdOptions options;
  RunAndWait(thread_, [&] { options = machine_->GetEtcdOptions(); });
  return options;
}

}  // namespace cutover
