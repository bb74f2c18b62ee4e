#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "congestion/frame_pacer.h"
#include "migration/page_transport.h"
#include "simulator/compact_page.h"
#include "simulator/compression_model.h"
#include "simulator/process.h"

namespace cutover::simulator {

// The page transport of one process, between CompactMemory objects. A batch is delayed by its
// pacing, the fabric's queues and the receiver's bandwidth limit. It lives as long as the scheduler
// runs.
class VirtualPageTransport final : public PageTransport {
 public:
  VirtualPageTransport(Fabric& fabric, Process& process, CompressionModel compression_model,
                       bool has_block_hashes);

  void Connect(const HostRef& /*to*/) override {}
  void Send(const HostRef& to, PageBatch batch, Callback done) override;
  bool CanCompress(const HostRef& /*to*/) override { return compression_model_ != nullptr; }
  void Compress(std::shared_ptr<PageCompression> compression) override;
  void CancelSending(AttemptId attempt) override;
  void StartReceiving(AttemptId attempt, HostId source,
                      std::shared_ptr<GuestMemory> memory) override;
  void StopReceiving(AttemptId attempt) override { receptions_.erase(attempt); }
  void SetBandwidthLimit(uint64_t bytes_per_second) override;
  uint64_t GetBandwidthLimit() const override { return bytes_per_second_; }

  // True if no batch is unfinished and no attempt is being received.
  bool IsIdle() const { return callbacks_.empty() && receptions_.empty(); }

 private:
  using PageCopies = absl::flat_hash_map<PageIndex, CompactPage>;

  struct Transfer {
    uint64_t id = 0;
    VirtualPageTransport* sender = nullptr;
    Machine* to = nullptr;
    uint64_t incarnation = 0;
    // `batch.memory` is null once `contents` holds its pages.
    PageBatch batch;
    std::vector<CompactPage> contents;
    uint64_t wire_bytes = 0;
    // The pages that have been read earlier, to be compressed or compared.
    PageCopies copies;
    // The last copies of the pages that are sent in part.
    PageCopies bases;

    void ReadPages();
  };

  struct Reception {
    const Machine* source;
    std::shared_ptr<GuestMemory> memory;
  };

  // Returns the size on the wire.
  uint64_t EncodePages(Transfer& transfer);
  void FinishCompression(const std::shared_ptr<PageCompression>& compression);
  Duration GetTransferTime(uint64_t size_bytes) const;
  void Transmit(std::unique_ptr<Transfer> transfer);
  // Passes the rest of a batch through the queues, as TCP would, and then sends `arrival`.
  void SendSegments(Machine& to, uint64_t size_bytes, double bytes_per_second, Action arrival);
  void Receive(std::unique_ptr<Transfer> transfer);
  bool StorePages(Transfer& transfer);
  void Reply(const Transfer& transfer, bool is_stored);
  void Finish(uint64_t id, const absl::StatusOr<uint64_t>& result);

  Fabric& fabric_;
  Process& process_;
  uint64_t bytes_per_second_ = 0;

  uint64_t next_transfer_id_ = 1;
  std::map<uint64_t, std::pair<AttemptId, Callback>> callbacks_;
  FramePacer host_pacer_;
  std::map<HostId, FramePacer> path_pacers_;
  // When the bandwidth limit will have admitted the bytes that have arrived.
  TimePoint ingress_idle_time_{};

  CompressionModel compression_model_;
  std::array<TimePoint, kCompressionCoreCount> core_idle_times_{};
  // Of the compressions that are done and have not been sent.
  std::vector<std::pair<std::weak_ptr<PageCompression>, PageCopies>> copies_;
  bool has_block_hashes_;
  // A page's last copy stands for its block hashes.
  std::map<AttemptId, PageCopies> hashed_pages_;

  std::map<AttemptId, Reception> receptions_;
};

}  // namespace cutover::simulator
