#include "datagram/datagram_writer.h"

#include <algorithm>
#include <string>
#include <utility>

namespace cutover {
namespace {

// Records of about the same size get the same fragment size, and so can share a message.
constexpr size_t kFragmentGranularityBytes = 32;

size_t DivideRoundingUp(size_t value, size_t divisor) { return (value + divisor - 1) / divisor; }

}  // namespace

DatagramWriter::DatagramWriter(TimerQueue& timers, int socket, DatagramBatch::SendFunction send,
                               const LocalHost& local)
    : send_(std::move(send)),
      local_(local),
      delay_queue_(timers, [this] { SendBatch(); }),
      loss_random_(CombineSeeds(static_cast<uint64_t>(local.GetSelf().id), socket)) {}

void DatagramWriter::Queue(const DatagramPeer& to, DatagramHeader header, ByteSpan payload) {
  QueueWithFault(to, local_.GetFault(to.id), header, payload);
}

void DatagramWriter::AddToBatch(const DatagramPeer& to, const DatagramHeader& header,
                                ByteSpan payload) {
  if (batch_.IsFull()) SendBatch();
  batch_.Add(to.address, header, payload, to.accepts_padding);
}

void DatagramWriter::SendBatch() {
  if (!batch_.IsEmpty()) batch_.Send(send_);
}

void DatagramWriter::QueueFragments(const DatagramPeer& to, DatagramHeader header, ByteSpan payload,
                                    size_t max_datagram_bytes, ByteSpan prefix) {
  size_t capacity = max_datagram_bytes - sizeof(header) - prefix.size();
  header.fragment_count =
      static_cast<uint8_t>(std::max<size_t>(DivideRoundingUp(payload.size(), capacity), 1));
  // Even fragments leave the last one little to pad.
  if (to.accepts_padding) {
    capacity = std::min(capacity, kFragmentGranularityBytes *
                                      DivideRoundingUp(payload.size(), kFragmentGranularityBytes *
                                                                           header.fragment_count));
  }
  const LinkFault fault = local_.GetFault(to.id);
  for (; header.fragment_index < header.fragment_count; ++header.fragment_index) {
    const ByteSpan fragment = payload.first(std::min(payload.size(), capacity));
    payload = payload.subspan(fragment.size());
    if (prefix.empty()) {
      QueueWithFault(to, fault, header, fragment);
    } else {
      QueueWithFault(to, fault, header,
                     AsBytes(std::string(AsText(prefix)).append(AsText(fragment))));
    }
  }
}

void DatagramWriter::RequestWake(const DatagramPeer& peer) {
  if (peers_to_wake_.empty() || peers_to_wake_.back().id != peer.id) peers_to_wake_.push_back(peer);
}

void DatagramWriter::Flush() {
  for (const DatagramPeer& peer : peers_to_wake_) {
    Queue(peer, {.socket = SocketIndex::kWake, .type = DatagramType::kWake}, {});
  }
  peers_to_wake_.clear();
  SendBatch();
}

void DatagramWriter::QueueWithFault(const DatagramPeer& to, const LinkFault& fault,
                                    DatagramHeader header, ByteSpan payload) {
  header.sender = local_.GetSelf().id;
  if (fault.drop_outbound || loss_random_.DrawBool(fault.loss_probability)) return;
  if (fault.outbound_delay == Duration::zero()) return AddToBatch(to, header, payload);
  // A system call for each datagram would limit a delayed link to 260 MB/s.
  delay_queue_.Schedule(fault.outbound_delay,
                        [this, to, header, bytes = std::string(AsText(payload))] {
                          AddToBatch(to, header, AsBytes(bytes));
                        });
}

}  // namespace cutover
