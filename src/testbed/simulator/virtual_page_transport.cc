#include "simulator/virtual_page_transport.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "page_transport/page_frame.h"
#include "simulator/compact_memory.h"
#include "simulator/virtual_network.h"

namespace cutover::simulator {
namespace {

// The speed of a link without a limit: 100 Gbit/s.
constexpr uint64_t kLineRateBytesPerSecond = 12'500'000'000;
constexpr uint64_t kPageHeaderBytes = 4;
// What segmentation offload sends at once.
constexpr uint64_t kSegmentBytes = 64 << 10;

using PageBytes = std::array<uint8_t, kPageSize>;

PageBytes ReadBytes(const CompactPage& page) {
  PageBytes bytes;
  page.Read(0, bytes);
  return bytes;
}

BlockMask FindChangedBlocks(const CompactPage& base, const CompactPage& page) {
  const PageBytes old_bytes = ReadBytes(base);
  const PageBytes new_bytes = ReadBytes(page);
  BlockMask mask = 0;
  for (size_t offset = 0; offset < kPageSize; offset += kBlockBytes) {
    if (std::memcmp(&old_bytes[offset], &new_bytes[offset], kBlockBytes) != 0) {
      mask |= 1U << (offset / kBlockBytes);
    }
  }
  return mask;
}

// What `stored` becomes with the blocks in which `page` differs from `base`.
CompactPage ApplyChangedBlocks(CompactPage stored, const CompactPage& base, CompactPage page) {
  if (stored.HasSameBytes(base)) return page;
  const PageBytes bytes = ReadBytes(page);
  ForEachBlock(FindChangedBlocks(base, page), ByteSpan(bytes),
               [&](ByteSpan block) { stored.Write(block.data() - bytes.data(), block); });
  return stored;
}

}  // namespace

void VirtualPageTransport::Transfer::ReadPages() {
  if (!batch.memory) return;
  const CompactMemory& memory = CompactMemory::Cast(*batch.memory);
  contents.reserve(batch.pages.size());
  for (const PageIndex page : batch.pages) {
    const auto copy = copies.find(page);
    contents.push_back(copy != copies.end() ? std::move(copy->second) : memory.GetPage(page));
  }
  batch.memory.reset();
}

VirtualPageTransport::VirtualPageTransport(Fabric& fabric, Process& process,
                                           CompressionModel compression_model,
                                           bool has_block_hashes)
    : fabric_(fabric),
      process_(process),
      compression_model_(std::move(compression_model)),
      has_block_hashes_(has_block_hashes) {
  process.GetMachine().pages = this;
}

void VirtualPageTransport::SetBandwidthLimit(uint64_t bytes_per_second) {
  bytes_per_second_ = bytes_per_second;
}

Duration VirtualPageTransport::GetTransferTime(uint64_t size_bytes) const {
  const uint64_t rate = bytes_per_second_ == 0 ? kLineRateBytesPerSecond : bytes_per_second_;
  return FromSeconds(static_cast<double>(size_bytes) / static_cast<double>(rate));
}

void VirtualPageTransport::Send(const HostRef& to, PageBatch batch, Callback done) {
  CUTOVER_CHECK(!batch.pages.empty() && batch.pages.size() <= kMaxBatchPages);
  auto transfer = std::make_unique<Transfer>(
      Transfer{next_transfer_id_++, this, fabric_.FindMachine(to.id), to.incarnation});
  std::erase_if(copies_, [&](auto& entry) {
    const std::shared_ptr<PageCompression> compression = entry.first.lock();
    if (compression == nullptr || compression != batch.compression) return compression == nullptr;
    transfer->copies = std::move(entry.second);
    return true;
  });
  transfer->batch = std::move(batch);
  transfer->wire_bytes = EncodePages(*transfer);
  callbacks_.try_emplace(transfer->id, transfer->batch.attempt, std::move(done));
  if (process_.GetMachine().random.DrawBool(0.5)) transfer->ReadPages();
  process_.Emit([this, host = to.id, transfer = std::move(transfer)]() mutable {
    const PageBatch& batch = transfer->batch;
    if (batch.rates.path == 0) return Transmit(std::move(transfer));
    Scheduler& scheduler = process_.GetMachine().scheduler;
    const TimePoint start_time = ReserveFrame(host_pacer_, path_pacers_[host], batch.rates,
                                              transfer->wire_bytes, scheduler.Now());
    scheduler.ScheduleAt(start_time, [this, transfer = std::move(transfer)]() mutable {
      process_.Emit([this, transfer = std::move(transfer)]() mutable {
        if (callbacks_.contains(transfer->id)) Transmit(std::move(transfer));
      });
    });
  });
}

uint64_t VirtualPageTransport::EncodePages(Transfer& transfer) {
  const PageBatch& batch = transfer.batch;
  PageCopies& hashed_pages = hashed_pages_[batch.attempt];
  for (const PageIndex page : batch.stale_hash_pages) hashed_pages.erase(page);
  uint64_t size_bytes = (batch.pages.size() * kPageHeaderBytes) +
                        (batch.compression != nullptr ? batch.compression->wire_bytes : 0);
  for (const PageIndex page : batch.pages) {
    auto base = hashed_pages.extract(page);
    const bool is_hashed = has_block_hashes_ && (batch.records_hashes || base);
    if (const auto compressed = transfer.copies.find(page); compressed != transfer.copies.end()) {
      if (is_hashed) hashed_pages[page] = compressed->second;
      continue;
    }
    const CompactPage copy = CompactMemory::Cast(*batch.memory).GetPage(page);
    if (copy.IsZero()) continue;
    if (is_hashed) hashed_pages[page] = transfer.copies[page] = copy;
    size_bytes +=
        base ? std::popcount(FindChangedBlocks(base.mapped(), copy)) * kBlockBytes : kPageSize;
    if (base) transfer.bases[page] = std::move(base.mapped());
  }
  return size_bytes;
}

void VirtualPageTransport::Compress(std::shared_ptr<PageCompression> compression) {
  const TimePoint now = process_.GetMachine().scheduler.Now();
  TimePoint& idle_time = *std::ranges::min_element(core_idle_times_);
  idle_time =
      std::max(idle_time, now) + GetCompressionTime(compression->level, compression->pages.size());
  process_.GetMachine().scheduler.ScheduleAt(
      idle_time, [this, compression = std::move(compression)] { FinishCompression(compression); });
}

void VirtualPageTransport::FinishCompression(const std::shared_ptr<PageCompression>& compression) {
  const std::shared_ptr<const GuestMemory> memory = compression->memory.lock();
  if (memory == nullptr || compression->is_cancelled) return;
  PageCopies copies;
  std::erase_if(compression->pages, [&](PageIndex page) {
    CompactPage copy = CompactMemory::Cast(*memory).GetPage(page);
    if (copy.IsZero()) return true;
    copies[page] = std::move(copy);
    return false;
  });
  const double ratio = compression_model_(compression->attempt.vm).GetRatio(compression->level);
  const uint64_t raw_bytes = copies.size() * kPageSize;
  const uint64_t wire_bytes =
      GetPaddedBytes(static_cast<uint64_t>(static_cast<double>(raw_bytes) / ratio));
  if (wire_bytes < raw_bytes) compression->wire_bytes = wire_bytes;
  compression->is_done = true;
  copies_.emplace_back(compression, std::move(copies));
}

void VirtualPageTransport::CancelSending(AttemptId attempt) {
  hashed_pages_.erase(attempt);
  std::erase_if(callbacks_, [&](const auto& entry) { return entry.second.first == attempt; });
}

void VirtualPageTransport::SendSegments(Machine& to, uint64_t size_bytes, double bytes_per_second,
                                        Action arrival) {
  Machine& from = process_.GetMachine();
  const uint64_t segment_bytes = std::min(size_bytes, kSegmentBytes);
  if (const std::optional<Duration> delay = fabric_.EnqueuePacket(from, to, segment_bytes)) {
    size_bytes -= segment_bytes;
    if (size_bytes == 0) return fabric_.SendReliably(from, to, *delay, std::move(arrival));
  } else {
    bytes_per_second = std::max<double>(bytes_per_second / 2, kSegmentBytes * 10);
  }
  from.scheduler.ScheduleAfter(
      FromSeconds(static_cast<double>(segment_bytes) / bytes_per_second),
      [this, &to, size_bytes, bytes_per_second, arrival = std::move(arrival)]() mutable {
        SendSegments(to, size_bytes, bytes_per_second, std::move(arrival));
      });
}

void VirtualPageTransport::Transmit(std::unique_ptr<Transfer> transfer) {
  Machine& from = process_.GetMachine();
  Machine& to = *transfer->to;
  const double path_rate = transfer->batch.rates.path;
  const double bytes_per_second = path_rate > 0 ? path_rate * kPacingGain : kLineRateBytesPerSecond;
  const uint64_t wire_bytes = transfer->wire_bytes;
  Duration delay{};
  const FilterAction action = fabric_.ApplyFilter({from, to, {}, transfer->batch.pages});
  // The pages can be read as late as their arrival only if one thread runs both machines.
  if (&from.scheduler != &to.scheduler || action == FilterAction::kHold ||
      from.random.DrawBool(0.5)) {
    transfer->ReadPages();
  }
  const LinkOptions& options = fabric_.GetOptions();
  if (action == FilterAction::kDrop || DrawEvent(from.random, options.batch_failure_probability)) {
    const auto fail = [this, id = transfer->id] {
      Finish(id, absl::UnavailableError("the page connection was reset"));
    };
    process_.Post(fail, options.latency);
    if (action == FilterAction::kDrop || from.random.DrawBool(0.5)) return;
    transfer->ReadPages();
    delay += DrawDuration(from.random, options.straggler_delay);
  }
  Action arrival = [transfer = std::move(transfer)]() mutable {
    VirtualPageTransport* receiver = transfer->to->pages;
    receiver->Receive(std::move(transfer));
  };
  if (action == FilterAction::kHold) {
    fabric_.Hold(to, std::move(arrival));
  } else if (delay == Duration::zero() && fabric_.HasBottleneck(from, to)) {
    SendSegments(to, wire_bytes, bytes_per_second, std::move(arrival));
  } else {
    delay += FromSeconds(static_cast<double>(wire_bytes) / bytes_per_second);
    fabric_.SendReliably(from, to, delay, std::move(arrival));
  }
}

void VirtualPageTransport::Receive(std::unique_ptr<Transfer> transfer) {
  Scheduler& scheduler = process_.GetMachine().scheduler;
  const TimePoint now = scheduler.Now();
  ingress_idle_time_ = std::max(now, ingress_idle_time_ + GetTransferTime(transfer->wire_bytes));
  const TimePoint store_time = transfer->batch.is_urgent ? now : ingress_idle_time_;
  scheduler.ScheduleAt(store_time, [this, transfer = std::move(transfer)]() mutable {
    if (process_.IsDead()) {
      Reply(*transfer, false);
      return;
    }
    process_.Emit(
        [this, transfer = std::move(transfer)] { Reply(*transfer, StorePages(*transfer)); });
  });
}

bool VirtualPageTransport::StorePages(Transfer& transfer) {
  const Machine& machine = process_.GetMachine();
  const Machine& source = transfer.sender->process_.GetMachine();
  const auto reception = receptions_.find(transfer.batch.attempt);
  if (reception == receptions_.end() || reception->second.source != &source ||
      transfer.incarnation != machine.network->GetSelf().incarnation) {
    return false;
  }
  fabric_.Trace(machine, "from {}: vm {} epoch {} pages {}", source.name,
                static_cast<uint64_t>(transfer.batch.attempt.vm), transfer.batch.attempt.epoch,
                transfer.batch.pages);
  transfer.ReadPages();
  CompactMemory& memory = CompactMemory::Cast(*reception->second.memory);
  for (size_t index = 0; index < transfer.contents.size(); ++index) {
    if (transfer.batch.is_first_copy && transfer.contents[index].IsZero()) continue;
    const PageIndex page = transfer.batch.pages[index];
    CompactPage& content = transfer.contents[index];
    if (const auto base = transfer.bases.find(page); base != transfer.bases.end()) {
      content = ApplyChangedBlocks(memory.GetPage(page), base->second, std::move(content));
    }
    memory.SetPage(page, std::move(content));
  }
  return true;
}

void VirtualPageTransport::Reply(const Transfer& transfer, bool is_stored) {
  VirtualPageTransport& sender = *transfer.sender;
  absl::StatusOr<uint64_t> result = transfer.wire_bytes;
  if (!is_stored) result = absl::UnavailableError("the destination is not receiving the attempt");
  fabric_.SendReliably(
      process_.GetMachine(), sender.process_.GetMachine(), {}, [&sender, id = transfer.id, result] {
        sender.process_.Dispatch([&sender, id, result] { sender.Finish(id, result); });
      });
}

void VirtualPageTransport::Finish(uint64_t id, const absl::StatusOr<uint64_t>& result) {
  if (const auto entry = callbacks_.extract(id)) entry.mapped().second(result);
}

void VirtualPageTransport::StartReceiving(AttemptId attempt, HostId source,
                                          std::shared_ptr<GuestMemory> memory) {
  receptions_[attempt] = {fabric_.FindMachine(source), std::move(memory)};
}

}  // namespace cutover::simulator
