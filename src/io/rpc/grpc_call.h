#pragma once

#include <grpcpp/alarm.h>
#include <grpcpp/generic/async_generic_service.h>

#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "rpc/buffer_budget.h"
#include "rpc/connection_budget.h"
#include "rpc/server_call.h"

namespace cutover {

// The gRPC operations of one call. It keeps itself alive while one is pending, and then frees its
// gRPC objects even if a handler still refers to it, because the server's shutdown waits for them.
class GrpcCall {
 public:
  // The tag of an operation in the completion queue.
  struct Event {
    enum class Kind : uint8_t { kAccepted, kRead, kAcknowledged, kWritable, kFinished, kClosed };

    GrpcCall* call;
    Kind kind;
  };

  // Set by the server's thread before any handler runs, except as noted.
  struct State {
    CallInfo info;
    bool is_streaming = false;
    // Null until the call is admitted.
    std::shared_ptr<BufferBudget::Share> buffers;
    // The rest belongs to the server's thread.
    std::optional<ConnectionBudget::CallRecord> connection_record;
    // Set once the CA of its client has been removed.
    bool is_untrusted = false;
    std::chrono::steady_clock::time_point start_time;
    std::chrono::system_clock::time_point certificate_expiry =
        std::chrono::system_clock::time_point::max();
    // Of a stream, from its first request until it is closed.
    std::shared_ptr<ServerCall> handle;
  };

  explicit GrpcCall(grpc::ServerCompletionQueue& queue) : queue_(queue) {}

  static void Accept(grpc::AsyncGenericService& service, grpc::ServerCompletionQueue& queue);
  // The handlers' view of `call`.
  static std::shared_ptr<ServerCall> CreateHandle(std::shared_ptr<GrpcCall> call);

  // These are for the server's thread, while an operation is pending.
  std::shared_ptr<GrpcCall> Share() const { return self_; }
  const grpc::GenericServerContext& GetContext() const { return stream_->context; }
  grpc::ByteBuffer& GetRequestBytes() { return stream_->request; }
  void MarkClosed() { is_closed_ = true; }
  void ReadRequest();
  // Returns false if RefuseOversizedRequest has ended the call during the read.
  bool EndRead();
  // Reads on, unless too many of a stream's requests wait for OnRequestHandled.
  void OnRequestQueued();
  void OnWritable(bool is_ok);
  // Returns true after the last operation.
  bool EndOperation();

  // These are thread-safe.
  State& GetState() { return state_; }
  std::string GetClientAddress();
  std::chrono::system_clock::time_point GetDeadline();
  void OnRequestHandled();
  void Acknowledge();
  void Write(const google::protobuf::Message& reply);
  void Finish(const absl::Status& status, const google::protobuf::Message* reply);
  // Ends a call whose handler may have run, with Unavailable. Clients do not take it for an answer.
  void Interrupt(std::string_view cause);
  void Cancel();
  // Ends the call if it is reading a request. Unless `is_sole_sender`, its own request may be
  // valid, so it is interrupted.
  void RefuseOversizedRequest(bool is_sole_sender);
  bool IsClosed() const { return is_closed_; }

 private:
  struct Stream {
    grpc::GenericServerContext context;
    grpc::GenericServerAsyncReaderWriter stream{&context};
    grpc::ByteBuffer request;
    std::optional<grpc::Alarm> alarm;
  };

  // These need `mutex_`.
  void StartRead();
  void StartFinish();
  void FinishWithoutReply(const absl::Status& status);
  void FinishWithoutAnswer(std::string_view cause);
  // Returns false, and interrupts the call, if the host cannot hold the reply.
  bool ChargeReply(const google::protobuf::Message& reply);

  grpc::ServerCompletionQueue& queue_;
  State state_;
  Event accepted_{this, Event::Kind::kAccepted};
  Event read_{this, Event::Kind::kRead};
  Event acknowledged_{this, Event::Kind::kAcknowledged};
  Event writable_{this, Event::Kind::kWritable};
  Event finished_{this, Event::Kind::kFinished};
  Event closed_{this, Event::Kind::kClosed};
  std::atomic<bool> is_closed_ = false;

  std::mutex mutex_;
  int pending_count_ = 0;
  int queued_request_count_ = 0;
  bool is_reading_ = false;
  bool has_read_request_ = false;
  bool is_acknowledged_ = false;
  // While true, OnWritable will be called, and sends `output_` and then `final_status_`.
  bool is_writing_ = false;
  std::string output_;
  // What `state_.buffers` holds for `output_`, and for the write in progress.
  uint64_t output_charge_bytes_ = 0;
  uint64_t write_charge_bytes_ = 0;
  std::optional<absl::Status> final_status_;
  bool is_interrupted_ = false;
  std::unique_ptr<Stream> stream_ = std::make_unique<Stream>();
  std::shared_ptr<GrpcCall> self_;
};

}  // namespace cutover
