#include "datagram/datagram_writer.h"

#include <algorithm>
#include <string>
#include <utility>

namespace cutover {

DatagramWriter::DatagramWriter(TimerQueue& timers, int socket, DatagramBatch::SendFunction send,
                               const LocalHost& local)
    : send_(std::move(send)),
      local_(local),
      delay_queue_(timers, [this] { SendBatch(); }),
      loss_random_(CombineSeeds(static_cast<uint64_t>(local.GetSelf().id), socket)) {}

void DatagramWriter::Queue(const DatagramPeer& to, DatagramHeader header, ByteSpan payload) {
  header.sender = local_.GetSelf().id;
  if (!ApplyFault(to, header, payload)) AddToBatch(to.address, header, payload);
}

void DatagramWriter::AddToBatch(const SocketAddress& to, const DatagramHeader& header,
                                ByteSpan payload) {
  if (batch_.IsFull()) SendBatch();
  batch_.Add(to, header, payload);
}

void DatagramWriter::SendBatch() {
  if (!batch_.IsEmpty()) batch_.Send(send_);
}

void DatagramWriter::QueueFragments(const DatagramPeer& to, DatagramHeader header, ByteSpan payload,
                                    size_t max_datagram_bytes, ByteSpan prefix) {
  const size_t capacity = max_datagram_bytes - sizeof(header) - prefix.size();
  header.fragment_count =
      static_cast<uint8_t>(std::max<size_t>((payload.size() + capacity - 1) / capacity, 1));
  for (; header.fragment_index < header.fragment_count; ++header.fragment_index) {
    const ByteSpan fragment = payload.first(std::min(payload.size(), capacity));
    payload = payload.subspan(fragment.size());
    if (prefix.empty()) {
      Queue(to, header, fragment);
    } else {
      Queue(to, header, AsBytes(std::string(AsText(prefix)).append(AsText(fragment))));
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

// Returns true if the datagram was dropped or delayed.
bool DatagramWriter::ApplyFault(const DatagramPeer& to, const DatagramHeader& header,
                                ByteSpan payload) {
  const LinkFault fault = local_.GetFault(to.id);
  if (fault.drop_outbound || loss_random_.DrawBool(fault.loss_probability)) return true;
  if (fault.outbound_delay == Duration::zero()) return false;
  // A system call for each datagram would limit a delayed link to 260 MB/s.
  delay_queue_.Schedule(fault.outbound_delay,
                        [this, address = to.address, header, bytes = std::string(AsText(payload))] {
                          AddToBatch(address, header, AsBytes(bytes));
                        });
  return true;
}

}  // namespace cutover
