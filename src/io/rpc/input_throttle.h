#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <sys/socket.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <utility>

#include "base/memory_account.h"
#include "rpc/large_request_queue.h"

namespace cutover {

// Bounds the input that gRPC has read from all API connections and that the server has yet to see.
// gRPC allocates up to 750 bytes for each byte of a call's header before the server can refuse
// the call (journal/bugs/bug-call-burst-aborts-host.md). Thread-safe.
class InputThrottle : public std::enable_shared_from_this<InputThrottle> {
 public:
  using Task = std::function<void()>;

  // gRPC has the calls of up to four windows in progress, and parses a TLS record of 16 KiB at
  // once.
  static constexpr uint64_t kMinWindowBytes = uint64_t{4} << 10;

  // Both arguments are used until Stop. `executor` runs a task later, after the server
  // has admitted or refused every call that gRPC held when it was posted.
  InputThrottle(MemoryAccount& account, std::function<void(Task)> executor)
      : account_(account), executor_(std::move(executor)) {}

  void Stop();

  // Acts as recvmsg on the non-blocking TCP `socket`, for which `receive` is the system call. While
  // the window is full, or a large request awaits its turn, it fails with EAGAIN, and epoll reports
  // `socket` again later.
  ssize_t Receive(int socket, msghdr& message, absl::FunctionRef<ssize_t(int flags)> receive);

  // `socket` has completed a request of `size_bytes`.
  void EndRequest(int socket, uint64_t size_bytes);
  // `socket` is new, or the call that may have sent its large request has ended.
  void ForgetRequests(int socket) { EndRequest(socket, UINT64_MAX); }
  // Lets large requests replace those that are slow. Returns true if some still wait: it must then
  // be called again soon. A task is posted whenever a read is held.
  bool ResumeLargeRequests();

 private:
  // These take `mutex_`. The first returns how much of `size_bytes` may be read.
  uint64_t ReserveBytes(int socket, uint64_t size_bytes);
  void EndRead(int socket, uint64_t reserved_bytes, uint64_t received_bytes);
  void PauseSocket(int socket);
  void ResumeSockets(uint64_t processed_bytes);

  // These need it.
  void ScheduleResumption();
  void AdmitLargeRequests();

  MemoryAccount& account_;
  const std::function<void(Task)> executor_;

  std::mutex mutex_;
  bool is_stopped_ = false;
  bool is_resumption_scheduled_ = false;
  // Totals since the start, whose difference is in the window, and the reads in progress.
  uint64_t received_bytes_ = 0;
  uint64_t processed_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  // The value of `received_bytes_` after each descriptor's last read.
  absl::flat_hash_map<int, uint64_t> last_read_offsets_;
  // Those offsets and descriptors, so that the least recently read socket is resumed first.
  std::set<std::pair<uint64_t, int>> paused_sockets_;
  LargeRequestQueue large_requests_;
};

}  // namespace cutover
