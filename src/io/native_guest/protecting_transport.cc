#include "native_guest/protecting_transport.h"

#include <algorithm>
#include <array>
#include <map>

#include "event_loop/loop_thread.h"
#include "event_loop/mailbox.h"
#include "memory/thread_start.h"

namespace cutover {
namespace {

constexpr size_t kWorkerCount = 4;

class ProtectingTransport final : public PageTransport {
 public:
  ProtectingTransport(EventLoop& loop, PageTransport& transport)
      : transport_(transport), mailbox_(loop) {}

  void Send(const HostRef& to, PageBatch batch, Callback done) override {
    const std::function<void()> protect_pages = std::exchange(batch.protect_pages, nullptr);
    const uint64_t id = ++last_batch_id_;
    if (!StartProtecting(protect_pages, [this, id] { SendProtectedBatch(id); })) {
      return transport_.Send(to, std::move(batch), std::move(done));
    }
    pending_batches_[id] = {to, std::move(batch), std::move(done)};
  }

  void Compress(std::shared_ptr<PageCompression> compression) override {
    const std::function<void()> protect_pages = std::exchange(compression->protect_pages, nullptr);
    const auto compress = [this, compression] { transport_.Compress(compression); };
    if (!StartProtecting(protect_pages, compress)) compress();
  }

  void CancelSending(AttemptId attempt) override {
    std::erase_if(pending_batches_,
                  [&](const auto& entry) { return entry.second.batch.attempt == attempt; });
    transport_.CancelSending(attempt);
  }

  bool HasUnsentBatch(const HostRef& to) const override {
    const auto is_for_host = [&](const auto& entry) { return entry.second.to.id == to.id; };
    return std::ranges::any_of(pending_batches_, is_for_host) || transport_.HasUnsentBatch(to);
  }

  void Connect(const HostRef& to) override { transport_.Connect(to); }
  bool CanCompress(const HostRef& to) override { return transport_.CanCompress(to); }
  void StartReceiving(AttemptId attempt, HostId source,
                      std::shared_ptr<GuestMemory> memory) override {
    transport_.StartReceiving(attempt, source, std::move(memory));
  }
  void StopReceiving(AttemptId attempt) override { transport_.StopReceiving(attempt); }
  void SetBandwidthLimit(uint64_t bytes_per_second) override {
    transport_.SetBandwidthLimit(bytes_per_second);
  }
  uint64_t GetBandwidthLimit() const override { return transport_.GetBandwidthLimit(); }

 private:
  struct Worker {
    std::atomic<uint32_t> batch_count = 0;
    LoopThread thread{"protect", ThreadPriority::kNormal};
  };

  struct PendingBatch {
    HostRef to;
    PageBatch batch;
    Callback done;
  };

  // Null if its thread cannot be created.
  Worker* SelectWorker() {
    Worker& worker = *std::ranges::min_element(
        workers_, {}, [](const Worker& other) { return other.batch_count.load(); });
    return StartThreadWithinLimits(worker.thread).ok() ? &worker : nullptr;
  }

  // Returns false if the pages are protected already, and `done` will not run.
  bool StartProtecting(const std::function<void()>& protect_pages, std::function<void()> done) {
    Worker* const worker = protect_pages ? SelectWorker() : nullptr;
    if (worker == nullptr) {
      if (protect_pages) protect_pages();
      return false;
    }
    ++worker->batch_count;
    worker->thread.Post([this, worker, protect_pages, done = std::move(done)] {
      protect_pages();
      --worker->batch_count;
      mailbox_.Post(done);
    });
    return true;
  }

  void SendProtectedBatch(uint64_t id) {
    auto entry = pending_batches_.extract(id);
    if (!entry) return;
    PendingBatch& pending = entry.mapped();
    transport_.Send(pending.to, std::move(pending.batch), std::move(pending.done));
  }

  PageTransport& transport_;
  std::map<uint64_t, PendingBatch> pending_batches_;
  uint64_t last_batch_id_ = 0;
  Mailbox mailbox_;
  std::array<Worker, kWorkerCount> workers_;
};

}  // namespace

std::unique_ptr<PageTransport> CreateProtectingTransport(EventLoop& loop,
                                                         PageTransport& transport) {
  return std::make_unique<ProtectingTransport>(loop, transport);
}

}  // namespace cutover
