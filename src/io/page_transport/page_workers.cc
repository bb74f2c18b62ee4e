#include "page_transport/page_workers.h"

#include <algorithm>

#include "base/allowed_cores.h"
#include "memory/thread_start.h"

namespace cutover {
namespace {

constexpr size_t kMaxConnectionsPerHost = 12;
// Without TLS, this many saturate the memory. More add CPU time and little speed
// (journal/page-transfer.md).
constexpr size_t kMaxPlaintextThreadCount = 6;
// What one TCP stream can be relied on to carry between machines.
constexpr uint64_t kStreamBytesPerSecond = uint64_t{64} << 20;

}  // namespace

PageWorkers::PageWorkers(bool uses_tls) : max_connection_count_(kMaxConnectionsPerHost) {
  const size_t worker_count = std::min<size_t>(
      CountAllowedCores(), uses_tls ? kMaxConnectionsPerHost : kMaxPlaintextThreadCount);
  while (workers_.size() < worker_count) {
    workers_.push_back(std::make_unique<PageWorker>("pages", ThreadPriority::kBackground));
  }
  urgent_worker_.thread.Start();
}

void PageWorkers::SetBandwidthLimit(uint64_t bytes_per_second) {
  max_connection_count_ =
      bytes_per_second == 0
          ? kMaxConnectionsPerHost
          : std::min(((bytes_per_second - 1) / kStreamBytesPerSecond) + 1, kMaxConnectionsPerHost);
}

PageWorker& PageWorkers::SelectWorker(Purpose purpose) {
  if (purpose == Purpose::kUrgentPages) return urgent_worker_;
  PageWorker& worker =
      *workers_[selection_count_++ % std::min(workers_.size(), GetMaxConnectionCount())];
  return StartThreadWithinLimits(worker.thread).ok() ? worker : urgent_worker_;
}

void PageWorkers::Stop() {
  urgent_worker_.thread.Stop();
  for (const std::unique_ptr<PageWorker>& worker : workers_) worker->thread.Stop();
}

}  // namespace cutover
