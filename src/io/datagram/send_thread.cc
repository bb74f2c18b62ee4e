#include "datagram/send_thread.h"

#include <utility>

namespace cutover {
namespace {

// Half this ring made the loop wait, and each page of a larger one costs it a fault.
constexpr size_t kBatchBytes = 256 << 10;
// A saturated loop posts again within this time, and waking a thread costs it a tenth of its time.
constexpr Duration kPollDuration = 1500us;

}  // namespace

SendThread::SendThread(int socket, const LocalHost& local)
    : writer_(thread_.GetLoop().GetTimers(), socket, std::bind_front(SendDatagrams, socket),
              local) {
  thread_.Start();
}

void SendThread::Queue(std::shared_ptr<PacketEncoder> encoder, ByteSpan packet, bool is_urgent) {
  if (batches_.at(GetOpenIndex()).bytes.GetSize() + packet.size() > kBatchBytes) Flush();
  Batch& batch = batches_.at(GetOpenIndex());
  if (batch.packets.empty()) batch.bytes.Prepare(kBatchBytes);
  batch.bytes.Append(packet);
  batch.packets.push_back({std::move(encoder), packet.size(), is_urgent});
}

void SendThread::Flush() {
  Batch& batch = batches_.at(GetOpenIndex());
  if (batch.packets.empty()) return;
  thread_.Post([this, &batch] { SendBatch(batch); });
  ++posted_count_;
  sent_count_.wait(posted_count_ - static_cast<uint32_t>(batches_.size()));
}

void SendThread::SendBatch(Batch& batch) {
  for (const Packet& packet : batch.packets) {
    packet.encoder->EncodePacket(batch.bytes.GetBytes().first(packet.size_bytes), packet.is_urgent,
                                 writer_);
    batch.bytes.Consume(packet.size_bytes);
  }
  writer_.Flush();
  batch.packets.clear();
  ++sent_count_;
  sent_count_.notify_one();
  thread_.GetLoop().PollUntil(thread_.GetLoop().Now() + kPollDuration);
}

}  // namespace cutover
