#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <sys/socket.h>

#include <chrono>
#include <memory>
#include <span>

#include "socket/socket_address.h"

namespace cutover {

inline constexpr size_t kDatagramBatchSize = 32;
inline constexpr size_t kMaxDatagramsPerDispatch = 256;

// When the kernel received a datagram. The clock's epoch stands for an unknown time.
using ReceiveTimestamp = std::chrono::system_clock::time_point;

// The system calls that move batches of datagrams through one non-blocking socket, which must
// outlive this object. It belongs to the thread that created it.
class DatagramIo {
 public:
  struct Message {
    SocketAddress from;
    ByteSpan bytes;
    ReceiveTimestamp timestamp;
  };

  using Receiver = absl::FunctionRef<void(std::span<const Message>)>;

  virtual ~DatagramIo() = default;

  // Takes up to kDatagramBatchSize messages. One that the kernel refuses is lost.
  virtual void Send(std::span<mmsghdr> messages) = 0;

  // Delivers what one system call yields. `receiver` may call Send. Returns true if more may be
  // waiting.
  virtual bool Receive(Receiver receiver) = 0;
};

// DatagramIo::Send through sendmmsg, for any thread.
void SendDatagrams(int socket, std::span<mmsghdr> messages);

// Uses sendmmsg and recvmmsg, and may move to another thread.
std::unique_ptr<DatagramIo> CreateMmsgIo(int socket);

// Uses batched submissions and a multishot receive. Needs Linux 6.1.
absl::StatusOr<std::unique_ptr<DatagramIo>> CreateUringIo(int socket);

}  // namespace cutover
