#include <liburing.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/bytes.h"
#include "base/check.h"
#include "datagram/datagram.h"
#include "datagram/datagram_io.h"
#include "system/system_error.h"

namespace cutover {
namespace {

constexpr unsigned kBufferCount = kMaxDatagramsPerDispatch;
// The kernel puts a header and the sender's address before the datagram.
constexpr size_t kBufferBytes = kMaxDatagramBytes + 64;
constexpr uint64_t kSendTag = 0;
constexpr uint64_t kReceiveTag = 1;

// Task work is deferred, so datagrams stay in the socket until Receive asks for them. The event
// loop can therefore still watch the socket, or ignore it while it batches.
class UringIo final : public DatagramIo {
 public:
  explicit UringIo(int socket)
      : socket_(socket), buffers_(storage_.Prepare(kBufferCount * kBufferBytes)) {}
  UringIo(const UringIo&) = delete;
  UringIo& operator=(const UringIo&) = delete;
  ~UringIo() override {
    if (!is_open_) return;
    // Closing the ring is asynchronous, and a pending receive would keep the port bound.
    if (io_uring_sqe* const request = io_uring_get_sqe(&ring_); request != nullptr) {
      io_uring_prep_cancel64(request, kReceiveTag, 0);
    }
    io_uring_submit_and_get_events(&ring_);
    io_uring_queue_exit(&ring_);
  }

  absl::Status Open() {
    io_uring_params parameters{.cq_entries = 2 * kBufferCount,
                               .flags = IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL |
                                        IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN};
    int result = io_uring_queue_init_params(2 * kDatagramBatchSize, &ring_, &parameters);
    if (result < 0) return MakeSystemError("create an io_uring", -result);
    is_open_ = true;
    io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uintptr_t>(buffer_ring_.data()),
                                  .ring_entries = kBufferCount};
    result = io_uring_register_buf_ring(&ring_, &registration, 0);
    if (result < 0) return MakeSystemError("register io_uring buffers", -result);
    for (uint16_t index = 0; index < kBufferCount; ++index) ProvideBuffer(index);
    return absl::OkStatus();
  }

  // With MSG_DONTWAIT each send ends within the submission, so `messages` need not outlive it.
  void Send(std::span<mmsghdr> messages) override {
    std::array<io_uring_sqe*, kDatagramBatchSize> requests{};
    size_t count = 0;
    for (const mmsghdr& message : messages) {
      io_uring_sqe* const request = io_uring_get_sqe(&ring_);
      if (request == nullptr) break;
      requests.at(count++) = request;
      io_uring_prep_sendmsg(request, socket_, &message.msg_hdr, MSG_DONTWAIT);
      io_uring_sqe_set_flags(request, IOSQE_CQE_SKIP_SUCCESS);
      io_uring_sqe_set_data64(request, kSendTag);
    }
    io_uring_submit(&ring_);
    // What a failed submission leaves in the queue would later be sent from freed memory.
    const size_t unsent_count = std::min<size_t>(count, io_uring_sq_ready(&ring_));
    for (io_uring_sqe* const request : std::span(requests).first(count).last(unsent_count)) {
      io_uring_prep_nop(request);
      io_uring_sqe_set_flags(request, IOSQE_CQE_SKIP_SUCCESS);
    }
  }

  bool Receive(Receiver receiver) override {
    if (!is_receiving_) StartReceiving();
    io_uring_submit_and_get_events(&ring_);
    const size_t count = io_uring_cq_ready(&ring_);
    for (size_t index = 0; index < count; ++index) {
      io_uring_cqe* completion = nullptr;
      CUTOVER_CHECK(io_uring_peek_cqe(&ring_, &completion) == 0);
      if (completion->user_data == kReceiveTag) HandleCompletion(*completion, receiver);
      io_uring_cqe_seen(&ring_, completion);
    }
    // The kernel ends a multishot receive's pass after about this many datagrams.
    return count >= kDatagramBatchSize;
  }

 private:
  uint8_t* GetBuffer(uint16_t index) const { return &buffers_[index * kBufferBytes]; }

  // The ring's tail overlays the reserved field of its first entry.
  void ProvideBuffer(uint16_t index) {
    io_uring_buf& entry = buffer_ring_[buffer_tail_++ % kBufferCount];
    entry.addr = reinterpret_cast<uintptr_t>(GetBuffer(index));
    entry.len = kBufferBytes;
    entry.bid = index;
    io_uring_smp_store_release(&buffer_ring_[0].resv, buffer_tail_);
  }

  void StartReceiving() {
    io_uring_sqe* const request = io_uring_get_sqe(&ring_);
    if (request == nullptr) return;
    io_uring_prep_recvmsg_multishot(request, socket_, &layout_, 0);
    io_uring_sqe_set_flags(request, IOSQE_BUFFER_SELECT);
    io_uring_sqe_set_data64(request, kReceiveTag);
    request->buf_group = 0;
    is_receiving_ = true;
  }

  void HandleCompletion(const io_uring_cqe& completion, Receiver receiver) {
    is_receiving_ = (completion.flags & IORING_CQE_F_MORE) != 0;
    if ((completion.flags & IORING_CQE_F_BUFFER) == 0) return;
    const uint16_t index = completion.flags >> IORING_CQE_BUFFER_SHIFT;
    io_uring_recvmsg_out* const message =
        io_uring_recvmsg_validate(GetBuffer(index), completion.res, &layout_);
    if (message != nullptr && (message->flags & MSG_TRUNC) == 0) {
      Message received{
          .bytes = {static_cast<const uint8_t*>(io_uring_recvmsg_payload(message, &layout_)),
                    message->payloadlen}};
      std::memcpy(received.from.Get(), io_uring_recvmsg_name(message), message->namelen);
      receiver({&received, 1});
    }
    ProvideBuffer(index);
  }

  // The kernel needs it to start on a page boundary.
  alignas(4096) std::array<io_uring_buf, kBufferCount> buffer_ring_{};
  int socket_;
  uint16_t buffer_tail_ = 0;
  bool is_open_ = false;
  bool is_receiving_ = false;
  ByteQueue storage_;
  MutableByteSpan buffers_;
  msghdr layout_{.msg_namelen = SocketAddress::kCapacity};
  io_uring ring_{};
};

}  // namespace

absl::StatusOr<std::unique_ptr<DatagramIo>> CreateUringIo(int socket) {
  auto io = std::make_unique<UringIo>(socket);
  CUTOVER_RETURN_IF_ERROR(io->Open());
  return io;
}

}  // namespace cutover
