// The stall that this machine gives quarter-rack's peers at best. Threads exchange that scenario's
// operations over bare UDP, with no TLS, guest, directory or migration, and answer each datagram at
// once. It prints switchover_stall_ms's statistic as JSON (journal/stall-tail.md).

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <iostream>
#include <nlohmann/json.hpp>
#include <span>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/random.h"
#include "report/report.h"
#include "socket/socket_address.h"
#include "socket/test_sockets.h"

namespace cutover {
namespace {

constexpr uint32_t kBackendCount = 4;
constexpr uint32_t kHostCount = 20;
constexpr uint32_t kVmCount = 400;
constexpr uint32_t kBackendsPerVm = 2;
constexpr double kOperationsPerBackendSecond = 90'000;
// A backend sends to every host in each batch, so a much shorter interval would saturate it.
constexpr Duration kBatchInterval = 250us;
constexpr Duration kStallWindow = 100ms;
constexpr size_t kWindowCount = 100;
constexpr uint64_t kTimerSlackNanoseconds = 5000;

struct Operation {
  TimePoint scheduled_time;
  uint64_t vm = 0;
};

using Datagram = std::array<Operation, 64>;

void EchoDatagrams(const FileDescriptor& socket) {
  Datagram datagram;
  while (true) {
    SocketAddress sender;
    socklen_t sender_size = SocketAddress::kCapacity;
    const ssize_t size =
        recvfrom(socket.Get(), datagram.data(), sizeof(datagram), 0, sender.Get(), &sender_size);
    if (size <= 0) return;
    sendto(socket.Get(), datagram.data(), size, 0, sender.Get(), sender_size);
  }
}

class Backend {
 public:
  Backend(uint32_t index, std::span<const SocketAddress> hosts, TimePoint start)
      : index_(index), hosts_(hosts), start_(start), next_arrival_(start), random_(index) {}

  void Run() {
    const TimePoint end = start_ + (kWindowCount * kStallWindow);
    for (TimePoint now = start_; now < end; now = SteadyClock().Now()) {
      SendOperations(now);
      ReceiveReplies(now + kBatchInterval);
    }
  }

  Duration GetStall(uint32_t vm, size_t window) const { return stalls_[window].at(vm); }

 private:
  void SendOperations(TimePoint now) {
    std::array<std::vector<Operation>, kHostCount> batches;
    while (next_arrival_ <= now) {
      const uint64_t group = random_.DrawBelow(kVmCount / kBackendCount);
      const uint64_t vm =
          (group * kBackendCount) + ((index_ + random_.DrawBelow(kBackendsPerVm)) % kBackendCount);
      batches.at(group % kHostCount).push_back({next_arrival_, vm});
      next_arrival_ += Duration(
          static_cast<int64_t>(random_.DrawExponential(1e9 / kOperationsPerBackendSecond)));
    }
    for (size_t host = 0; host < kHostCount; ++host) {
      for (std::span<const Operation> rest = batches.at(host); !rest.empty();) {
        const auto part = rest.first(std::min(rest.size(), Datagram().size()));
        sendto(socket_.Get(), part.data(), part.size_bytes(), 0, hosts_[host].Get(),
               hosts_[host].GetSize());
        rest = rest.subspan(part.size());
      }
    }
  }

  void ReceiveReplies(TimePoint deadline) {
    Datagram datagram;
    while (true) {
      const ssize_t size = recv(socket_.Get(), datagram.data(), sizeof(datagram), MSG_DONTWAIT);
      const TimePoint now = SteadyClock().Now();
      if (size > 0) {
        RecordLatencies(std::span(datagram).first(size / sizeof(Operation)), now);
        continue;
      }
      if (now >= deadline) return;
      pollfd descriptor{.fd = socket_.Get(), .events = POLLIN};
      const timespec timeout{.tv_nsec = (deadline - now).count()};
      ppoll(&descriptor, 1, &timeout, nullptr);
    }
  }

  void RecordLatencies(std::span<const Operation> operations, TimePoint now) {
    for (const Operation& operation : operations) {
      const size_t window = (operation.scheduled_time - start_) / kStallWindow;
      Duration& stall = stalls_.at(window).at(operation.vm);
      stall = std::max(stall, now - operation.scheduled_time);
    }
  }

  uint32_t index_;
  std::span<const SocketAddress> hosts_;
  TimePoint start_;
  TimePoint next_arrival_;
  Random random_;
  FileDescriptor socket_ = BindLoopbackDatagramSocket();
  std::vector<std::array<Duration, kVmCount>> stalls_{kWindowCount};
};

// Every window of every VM counts, as if it were a migration's.
Distribution SummarizeStalls(std::span<const Backend> backends) {
  std::vector<double> stalls_ms;
  for (size_t window = 0; window < kWindowCount; ++window) {
    for (uint32_t vm = 0; vm < kVmCount; ++vm) {
      Duration stall{};
      for (const Backend& backend : backends) stall = std::max(stall, backend.GetStall(vm, window));
      stalls_ms.push_back(1e3 * ToSeconds(stall));
    }
  }
  return SummarizeMilliseconds(std::move(stalls_ms));
}

Distribution MeasureStalls() {
  std::array<FileDescriptor, kHostCount> sockets;
  std::vector<SocketAddress> addresses;
  std::vector<std::jthread> host_threads;
  for (FileDescriptor& socket : sockets) {
    socket = BindLoopbackDatagramSocket();
    addresses.push_back(SocketAddress::GetLocalAddress(socket.Get()));
    host_threads.emplace_back([&socket] { EchoDatagrams(socket); });
  }
  const TimePoint start = SteadyClock().Now() + kStallWindow;
  std::vector<Backend> backends;
  while (backends.size() < kBackendCount) backends.emplace_back(backends.size(), addresses, start);
  std::vector<std::jthread> backend_threads;
  backend_threads.reserve(backends.size());
  for (Backend& backend : backends) backend_threads.emplace_back([&backend] { backend.Run(); });
  backend_threads.clear();
  // Even on an unconnected socket, this ends a blocked receive.
  for (const FileDescriptor& socket : sockets) shutdown(socket.Get(), SHUT_RD);
  return SummarizeStalls(backends);
}

}  // namespace
}  // namespace cutover

int main() {
  prctl(PR_SET_TIMERSLACK, cutover::kTimerSlackNanoseconds);
  const cutover::Distribution stalls = cutover::MeasureStalls();
  std::cout << nlohmann::json{{"stall_ms",
                               {{"p50", stalls.p50}, {"p99", stalls.p99}, {"max", stalls.max}}}}
            << '\n';
  return 0;
}
