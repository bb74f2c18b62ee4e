#include "datagram/io_thread.h"

namespace cutover {
namespace {

constexpr size_t kOutboundBatchBytes = 128 << 10;
// Past this, the socket's buffer holds what the host loop has no time for.
constexpr size_t kInboundBatchBytes = 128 << 10;
constexpr uint32_t kBatchCountForWake = 8;
// A thread that has had work within kPollDuration looks for more at this interval, so that neither
// the host loop nor an arriving datagram pays for a wake-up (journal/io-threads.md).
constexpr Duration kPollInterval = 100us;
constexpr Duration kPollDuration = 1ms;

}  // namespace

IoThread::IoThread(int socket, const LocalHost& local, Mailbox& host_mailbox, Receiver receiver)
    : host_mailbox_(host_mailbox),
      receiver_(std::move(receiver)),
      socket_(thread_.GetLoop(), socket, CreateMmsgIo(socket), local, FdWatch::Priority::kNormal,
              std::bind_front(&IoThread::HandleDatagrams, this)),
      poll_timer_(thread_.GetLoop().GetTimers(), [this] { Poll(); }) {
  socket_.SetPaused(true);
}

void IoThread::AddSession(std::shared_ptr<SessionCodec> session) {
  thread_.Post([this, session = std::move(session)] {
    sessions_[{session->GetPeerId(), session->GetId()}] = session;
  });
}

void IoThread::RemoveSession(const SessionCodec& session) {
  thread_.Post(
      [this, key = SessionKey(session.GetPeerId(), session.GetId())] { sessions_.erase(key); });
}

void IoThread::StartReceiving() {
  thread_.Post([this] {
    if (!has_cpu_clock_) {
      cpu_clock_ = ThreadCpuClock();
      has_cpu_clock_ = true;
    }
    is_receiving_ = true;
    Poll();
  });
}

void IoThread::StopReceiving(std::function<void()> done) {
  outbound_.ClearPoppedBatches();
  thread_.Post([this, done = std::move(done)] {
    on_stopped_ = done;
    Poll();
  });
}

void IoThread::Queue(std::shared_ptr<SessionCodec> session, ByteSpan packet,
                     std::span<PacketHole> holes, bool is_urgent) {
  if (queued_bytes_ + packet.size() > kOutboundBatchBytes) Flush();
  PacketBatch& batch = outbound_.GetOpenBatch();
  size_t offset = 0;
  for (PacketHole& hole : holes) {
    batch.bytes.Append(packet.subspan(offset, hole.offset - offset));
    offset = hole.offset + hole.size_bytes;
    batch.holes.push_back(std::move(hole));
  }
  batch.bytes.Append(packet.subspan(offset));
  // In place: the copy of a temporary would wait for the cache misses of the stores above.
  PacketBatch::Packet& queued = batch.packets.emplace_back();
  queued.session = std::move(session);
  queued.size_bytes = static_cast<uint32_t>(packet.size());
  queued.hole_count = static_cast<uint16_t>(holes.size());
  queued.is_urgent = is_urgent;
  queued_bytes_ += packet.size();
  has_urgent_packet_ |= is_urgent;
}

void IoThread::Flush() {
  if (outbound_.GetOpenBatch().IsEmpty()) return;
  outbound_.WaitWhileFull();
  // The references of the holes belong to this thread.
  outbound_.ClearPoppedBatches();
  outbound_.Publish();
  queued_bytes_ = 0;
  // Poll clears the flag and then reads the ring, so one side sees the other.
  if (std::exchange(has_urgent_packet_, false) || !is_polling_ ||
      outbound_.GetSize() == kBatchCountForWake) {
    thread_.Post([this] { poll_timer_.StartAfter(Duration::zero()); });
  }
}

// Each published batch has its own task, so a flood cannot hold the host loop here.
void IoThread::DeliverBatch() {
  receiver_(inbound_.GetOldestBatch());
  inbound_.GetOldestBatch().Clear();
  inbound_.Pop();
}

void IoThread::Poll() {
  const EventLoop& loop = thread_.GetLoop();
  const TimePoint start_time = loop.Now();
  const bool has_sent = SendBatches();
  const bool has_more_input = ReceiveBatch();
  PacketBatch& batch = inbound_.GetOpenBatch();
  const bool has_published = !batch.IsEmpty() && !inbound_.IsFull();
  if (has_published) {
    inbound_.Publish();
    unmatched_bytes_ = 0;
    host_mailbox_.Post([this] { DeliverBatch(); });
  }
  const bool holds_batch = !inbound_.GetOpenBatch().IsEmpty();
  const TimePoint now = loop.Now();
  if (has_sent || has_more_input || has_published || holds_batch) {
    last_work_time_ = now;
    busy_time_ = busy_time_.load() + (now - start_time);
  }
  if (on_stopped_ != nullptr && !has_more_input && !has_published && !holds_batch) {
    is_receiving_ = false;
    sessions_.clear();
    host_mailbox_.Post(std::exchange(on_stopped_, nullptr));
  }
  is_polling_ = now - last_work_time_ < kPollDuration;
  socket_.SetPaused(is_polling_ || !is_receiving_);
  if (has_more_input || outbound_.GetSize() > 0) {
    poll_timer_.StartAt(now);
  } else if (is_polling_) {
    poll_timer_.StartAt(now + kPollInterval);
  }
}

// It sends a bounded number, so that receiving continues. Returns false if there was none.
bool IoThread::SendBatches() {
  const uint32_t count = std::min(outbound_.GetSize(), kBatchCountForWake);
  for (uint32_t index = 0; index < count; ++index) {
    SendBatch(outbound_.GetOldestBatch());
    outbound_.Pop();
  }
  return count > 0;
}

void IoThread::SendBatch(const PacketBatch& batch) {
  ByteSpan bytes = batch.bytes.GetBytes();
  std::span<const PacketHole> holes = batch.holes;
  const auto copy_bytes_until = [&](size_t offset) {
    const size_t size_bytes = offset - filled_packet_.GetSize();
    filled_packet_.Append(bytes.first(size_bytes));
    bytes = bytes.subspan(size_bytes);
  };
  for (const PacketBatch::Packet& packet : batch.packets) {
    filled_packet_.Clear();
    for (const PacketHole& hole : holes.first(packet.hole_count)) {
      copy_bytes_until(hole.offset);
      filled_packet_.Append(ByteSpan(hole.contents.GetData(), hole.size_bytes));
    }
    holes = holes.subspan(packet.hole_count);
    copy_bytes_until(packet.size_bytes);
    packet.session->Encode(filled_packet_.GetBytes(), packet.is_urgent, socket_.GetWriter());
  }
  socket_.GetWriter().Flush();
}

// Returns true if more may be read at once.
bool IoThread::ReceiveBatch() {
  if (!is_receiving_) return false;
  const size_t size_bytes = inbound_.GetOpenBatch().bytes.GetSize() + unmatched_bytes_;
  return size_bytes < kInboundBatchBytes ? socket_.ReceiveBatch() : !inbound_.IsFull();
}

void IoThread::HandleDatagrams(std::span<const ReceivedDatagram> datagrams) {
  const TimePoint now = thread_.GetLoop().Now();
  PacketBatch& batch = inbound_.GetOpenBatch();
  while (!datagrams.empty()) {
    const DatagramHeader& header = datagrams.front().header;
    const auto found = sessions_.find(SessionKey(header.sender, header.session_id));
    if (found != sessions_.end() && header.type == DatagramType::kPacket) {
      found->second->Decode(datagrams, now, joined_record_, batch);
    } else {
      unmatched_bytes_ += sizeof(StoredDatagram) + datagrams.front().payload.size();
      batch.unmatched.emplace_back(datagrams.front());
      datagrams = datagrams.subspan(1);
    }
  }
  // The socket's watch, or an injected delay, calls this outside Poll.
  poll_timer_.StartNoLaterThan(now);
}

}  // namespace cutover
