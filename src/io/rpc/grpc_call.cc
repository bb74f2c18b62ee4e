#include "rpc/grpc_call.h"

#include <fmt/format.h>

#include <utility>

#include "base/units.h"
#include "rpc/grpc_conversions.h"
#include "rpc/method.h"

namespace cutover {
namespace {

using google::protobuf::Message;

constexpr int kMaxQueuedRequests = 4;
// A stream whose client leaves more unread is cancelled.
constexpr size_t kMaxOutputBytes = size_t{8} << 20;
// A call's own charge covers one reply of this size.
constexpr size_t kMaxUnchargedOutputBytes = size_t{4} << 10;
constexpr size_t kMaxRetainedOutputBytes = size_t{16} << 10;

class CallHandle final : public ServerCall {
 public:
  explicit CallHandle(std::shared_ptr<GrpcCall> call) : call_(std::move(call)) {}
  CallHandle(const CallHandle&) = delete;
  CallHandle& operator=(const CallHandle&) = delete;
  ~CallHandle() override {
    if (is_finished_) return;
    if (on_finished_)
      on_finished_(absl::CancelledError("the call got no reply"), nullptr, vm_name_);
    call_->Cancel();
  }

  const CallInfo& GetInfo() const override { return call_->GetState().info; }
  std::string GetClientAddress() const override { return call_->GetClientAddress(); }
  std::chrono::system_clock::time_point GetDeadline() const override {
    return call_->GetDeadline();
  }

  void SetVmName(const std::string& vm_name) override {
    const std::lock_guard lock(mutex_);
    vm_name_ = vm_name;
  }

  void SetFinishCallback(FinishCallback callback) override {
    const std::lock_guard lock(mutex_);
    on_finished_ = std::move(callback);
  }

  void Acknowledge() override { call_->Acknowledge(); }
  void Write(const Message& reply) override { call_->Write(reply); }

  void Finish(const absl::Status& status, const Message* reply) override {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_finished_, true)) return;
    if (on_finished_) on_finished_(status, reply, vm_name_);
    call_->Finish(status, reply);
  }

  bool IsCancelled() const override { return call_->IsClosed(); }

 private:
  std::shared_ptr<GrpcCall> call_;
  std::mutex mutex_;
  bool is_finished_ = false;
  std::string vm_name_;
  FinishCallback on_finished_;
};

}  // namespace

void GrpcCall::Accept(grpc::AsyncGenericService& service, grpc::ServerCompletionQueue& queue) {
  auto call = std::make_shared<GrpcCall>(queue);
  call->self_ = call;
  call->pending_count_ = 2;
  call->stream_->context.AsyncNotifyWhenDone(&call->closed_);
  service.RequestCall(&call->stream_->context, &call->stream_->stream, &queue, &queue,
                      &call->accepted_);
}

std::shared_ptr<ServerCall> GrpcCall::CreateHandle(std::shared_ptr<GrpcCall> call) {
  return std::make_shared<CallHandle>(std::move(call));
}

std::string GrpcCall::GetClientAddress() {
  const std::lock_guard lock(mutex_);
  return stream_ != nullptr ? stream_->context.peer() : "";
}

std::chrono::system_clock::time_point GrpcCall::GetDeadline() {
  const std::lock_guard lock(mutex_);
  return stream_ != nullptr ? stream_->context.deadline()
                            : std::chrono::system_clock::time_point::max();
}

void GrpcCall::StartRead() {
  ++pending_count_;
  is_reading_ = true;
  stream_->stream.Read(&stream_->request, &read_);
}

bool GrpcCall::EndRead() {
  const std::lock_guard lock(mutex_);
  has_read_request_ = true;
  return std::exchange(is_reading_, false);
}

// After a stream's first request, ResourceExhausted would wrongly say that nothing has run.
void GrpcCall::RefuseOversizedRequest(bool is_sole_sender) {
  const std::lock_guard lock(mutex_);
  if (is_closed_ || final_status_ || !std::exchange(is_reading_, false)) return;
  if (!is_sole_sender) {
    return FinishWithoutAnswer(
        fmt::format("this request or another on its connection may be larger than the limit of {}",
                    FormatSize(kMaxRequestBytes)));
  }
  FinishWithoutReply(
      {has_read_request_ ? absl::StatusCode::kUnavailable : absl::StatusCode::kResourceExhausted,
       fmt::format("the request is larger than the limit of {}", FormatSize(kMaxRequestBytes))});
}

void GrpcCall::ReadRequest() {
  const std::lock_guard lock(mutex_);
  StartRead();
}

void GrpcCall::OnRequestQueued() {
  const std::lock_guard lock(mutex_);
  if (++queued_request_count_ < kMaxQueuedRequests && !final_status_) StartRead();
}

void GrpcCall::OnRequestHandled() {
  const std::lock_guard lock(mutex_);
  if (queued_request_count_-- == kMaxQueuedRequests && !is_closed_ && !final_status_) StartRead();
}

bool GrpcCall::EndOperation() {
  std::shared_ptr<GrpcCall> self;
  const std::lock_guard lock(mutex_);
  if (--pending_count_ > 0) return false;
  stream_.reset();
  self = std::move(self_);
  return true;
}

bool GrpcCall::ChargeReply(const Message& reply) {
  const size_t size_bytes = reply.ByteSizeLong();
  if (output_.size() + size_bytes <= kMaxUnchargedOutputBytes) return true;
  // gRPC gets a copy of the encoded reply.
  const absl::Status status = state_.buffers->Charge(2 * size_bytes);
  if (!status.ok()) {
    FinishWithoutAnswer("the host cannot buffer the reply: " + std::string(status.message()));
    return false;
  }
  output_charge_bytes_ += 2 * size_bytes;
  return true;
}

void GrpcCall::Acknowledge() {
  const std::lock_guard lock(mutex_);
  if (is_closed_ || final_status_ || std::exchange(is_acknowledged_, true)) return;
  ++pending_count_;
  stream_->context.AddInitialMetadata(kProgressMetadataKey, "1");
  stream_->stream.SendInitialMetadata(&acknowledged_);
}

// The server's thread encrypts and sends, so that the caller's thread does neither.
void GrpcCall::Write(const Message& reply) {
  const std::lock_guard lock(mutex_);
  if (is_closed_ || final_status_) return;
  if (output_.size() > kMaxOutputBytes) return stream_->context.TryCancel();
  if (!ChargeReply(reply)) return;
  reply.AppendToString(&output_);
  if (std::exchange(is_writing_, true)) return;
  ++pending_count_;
  if (!stream_->alarm) stream_->alarm.emplace();
  stream_->alarm->Set(&queue_, gpr_inf_past(GPR_CLOCK_MONOTONIC), &writable_);
}

void GrpcCall::OnWritable(bool is_ok) {
  std::unique_lock lock(mutex_);
  if (is_closed_) return;
  if (!is_ok) return stream_->context.TryCancel();
  state_.buffers->Release(
      std::exchange(write_charge_bytes_, std::exchange(output_charge_bytes_, 0)));
  if (output_.empty()) {
    is_writing_ = false;
    if (final_status_) StartFinish();
    return;
  }
  const grpc::Slice slice(output_);
  output_.clear();
  if (output_.capacity() > kMaxRetainedOutputBytes) output_.shrink_to_fit();
  ++pending_count_;
  lock.unlock();
  stream_->stream.Write(grpc::ByteBuffer(&slice, 1), &writable_);
}

void GrpcCall::StartFinish() {
  ++pending_count_;
  if (!final_status_->ok() && !is_interrupted_)
    stream_->context.AddTrailingMetadata(kAnswerMetadataKey, "1");
  stream_->stream.Finish(ConvertStatus(*final_status_), &finished_);
}

void GrpcCall::FinishWithoutReply(const absl::Status& status) {
  final_status_ = status;
  if (!is_writing_) StartFinish();
}

void GrpcCall::FinishWithoutAnswer(std::string_view cause) {
  is_interrupted_ = true;
  FinishWithoutReply(absl::UnavailableError(std::string(cause)));
}

void GrpcCall::Interrupt(std::string_view cause) {
  const std::lock_guard lock(mutex_);
  if (!is_closed_ && !final_status_) FinishWithoutAnswer(cause);
}

void GrpcCall::Finish(const absl::Status& status, const Message* reply) {
  const std::lock_guard lock(mutex_);
  if (is_closed_ || final_status_) return;
  if (reply == nullptr) return FinishWithoutReply(status);
  if (!ChargeReply(*reply)) return;
  final_status_ = status;
  ++pending_count_;
  stream_->stream.WriteAndFinish(SerializeMessage(*reply), {}, grpc::Status::OK, &finished_);
}

void GrpcCall::Cancel() {
  const std::lock_guard lock(mutex_);
  if (!is_closed_) stream_->context.TryCancel();
}

}  // namespace cutover
