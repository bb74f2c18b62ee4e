#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "bench/byte_stream.h"
#include "cutover/internal/bench.pb.h"
#include "event_loop/event_loop.h"

namespace cutover {

using RpcCallback = std::function<void(absl::StatusOr<bench::Reply>)>;

// The reply to a request that returns only a status.
absl::StatusOr<bench::Reply> ConvertToReply(const absl::Status& status);

// Requests and replies in both directions, as length-prefixed envelopes. It belongs to the thread
// of its loop. Any callback may destroy it, after which none of its callbacks runs.
class RpcConnection {
 public:
  static constexpr uint32_t kMaxEnvelopeBytes = uint32_t{1} << 30;

  struct Handlers {
    // `respond` may be called at any later time, even after the connection is gone.
    std::function<void(const bench::Request& request, RpcCallback respond)> on_request;
    // Runs once, before the unanswered calls fail.
    std::function<void(const absl::Status&)> on_close;
  };

  RpcConnection(EventLoop& loop, std::unique_ptr<ByteStream> stream, Handlers handlers);
  RpcConnection(const RpcConnection&) = delete;
  RpcConnection& operator=(const RpcConnection&) = delete;
  ~RpcConnection() { *self_ = nullptr; }

  void SetHandlers(Handlers handlers) { handlers_ = std::move(handlers); }

  // `done` may be empty. It fails with Unavailable if the connection closes, at once if it has.
  void Call(bench::Request request, RpcCallback done);

  // Runs on_close, and fails the unanswered calls even if on_close destroys the connection.
  void Close(const absl::Status& reason);

  bool IsOpen() const { return stream_ != nullptr; }
  TimePoint GetLastReceiveTime() const { return last_receive_time_; }

 private:
  void Send(const bench::Envelope& envelope);
  absl::Status FlushOutput();
  absl::Status ReadInput();
  void OnSocketReady();
  void Dispatch(bench::Envelope& envelope);

  EventLoop& loop_;
  std::unique_ptr<ByteStream> stream_;
  std::unique_ptr<FdWatch> watch_;
  Handlers handlers_;
  std::string input_;
  std::string output_;
  size_t output_offset_ = 0;
  absl::Status send_error_;
  uint64_t next_id_ = 1;
  std::map<uint64_t, RpcCallback> unanswered_calls_;
  TimePoint last_receive_time_;
  // Points to null once the connection is destroyed.
  std::shared_ptr<RpcConnection*> self_ = std::make_shared<RpcConnection*>(this);
};

}  // namespace cutover
