#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/generic/generic_stub.h>

#include <functional>
#include <memory>
#include <string>

#include "rpc/rpc_stream.h"

namespace cutover {

class GrpcStream final : public RpcStream {
 public:
  GrpcStream(std::string address, const std::shared_ptr<grpc::Channel>& channel,
             const std::string& method_path, std::function<absl::Status()> check_connection);
  GrpcStream(const GrpcStream&) = delete;
  GrpcStream& operator=(const GrpcStream&) = delete;
  ~GrpcStream() override;

  void Write(const google::protobuf::Message& request) override;
  std::optional<absl::Status> Read(google::protobuf::Message& reply, Duration timeout) override;
  absl::Status CheckConnection() override { return check_connection_(); }

 private:
  enum class ReadState : uint8_t { kStarting, kIdle, kReading, kHasReply, kFinishing, kFinished };

  // Returns false if no operation ended before `deadline`.
  bool HandleEvent(gpr_timespec deadline);
  void StartWrite();

  const std::string address_;
  const std::function<absl::Status()> check_connection_;
  grpc::CompletionQueue queue_;
  grpc::ClientContext context_;
  std::unique_ptr<grpc::GenericClientAsyncReaderWriter> stream_;
  // The addresses of these two are the tags of their operations.
  ReadState read_state_ = ReadState::kStarting;
  bool is_writing_ = false;
  bool has_write_failed_ = false;
  std::string output_;
  grpc::ByteBuffer input_;
  grpc::Status status_;
};

}  // namespace cutover
