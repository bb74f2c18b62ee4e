#include "rpc/grpc_stream.h"

#include "rpc/grpc_conversions.h"

namespace cutover {

GrpcStream::GrpcStream(std::string address, const std::shared_ptr<grpc::Channel>& channel,
                       const std::string& method_path,
                       std::function<absl::Status()> check_connection)
    : address_(std::move(address)),
      check_connection_(std::move(check_connection)),
      stream_(grpc::GenericStub(channel).PrepareCall(&context_, method_path, &queue_)) {
  stream_->StartCall(&read_state_);
}

GrpcStream::~GrpcStream() {
  context_.TryCancel();
  queue_.Shutdown();
  void* tag = nullptr;
  bool is_ok = false;
  while (queue_.Next(&tag, &is_ok)) {
  }
}

void GrpcStream::Write(const google::protobuf::Message& request) {
  request.AppendToString(&output_);
  while (is_writing_ && HandleEvent(ConvertToDeadline(Duration::zero()))) {
  }
  StartWrite();
}

void GrpcStream::StartWrite() {
  if (output_.empty() || is_writing_ || has_write_failed_ || read_state_ == ReadState::kStarting ||
      read_state_ >= ReadState::kFinishing) {
    return;
  }
  const grpc::Slice slice(output_);
  output_.clear();
  is_writing_ = true;
  stream_->Write(grpc::ByteBuffer(&slice, 1), &is_writing_);
}

bool GrpcStream::HandleEvent(gpr_timespec deadline) {
  void* tag = nullptr;
  bool is_ok = false;
  if (queue_.AsyncNext(&tag, &is_ok, deadline) != grpc::CompletionQueue::GOT_EVENT) return false;
  if (tag == &is_writing_) {
    is_writing_ = false;
    has_write_failed_ = !is_ok;
  } else if (read_state_ == ReadState::kFinishing) {
    read_state_ = ReadState::kFinished;
  } else if (!is_ok) {
    read_state_ = ReadState::kFinishing;
    stream_->Finish(&status_, &read_state_);
  } else {
    read_state_ = read_state_ == ReadState::kStarting ? ReadState::kIdle : ReadState::kHasReply;
  }
  StartWrite();
  return true;
}

std::optional<absl::Status> GrpcStream::Read(google::protobuf::Message& reply, Duration timeout) {
  const gpr_timespec deadline = ConvertToDeadline(timeout);
  do {
    if (read_state_ == ReadState::kIdle) {
      read_state_ = ReadState::kReading;
      stream_->Read(&input_, &read_state_);
    } else if (read_state_ == ReadState::kHasReply) {
      read_state_ = ReadState::kIdle;
      return ConvertCallResult(address_, context_, grpc::Status::OK, input_, reply);
    } else if (read_state_ == ReadState::kFinished) {
      if (status_.ok()) return absl::UnavailableError(address_ + " has ended the stream");
      return ConvertCallResult(address_, context_, status_, input_, reply);
    }
  } while (HandleEvent(deadline));
  return std::nullopt;
}

}  // namespace cutover
