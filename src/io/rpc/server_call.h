#pragma once

#include <absl/status/statusor.h>
#include <google/protobuf/message.h>

#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include "rpc/access.h"

namespace cutover {

// A call that waits for its reply. Thread-safe. Dropping a unary one unfinished cancels it, so the
// client learns no more than from a broken connection.
class ServerCall {
 public:
  // `vm_name` is the last that SetVmName was given, or empty.
  using FinishCallback = std::function<void(const absl::Status&, const google::protobuf::Message*,
                                            const std::string& vm_name)>;

  virtual ~ServerCall() = default;

  virtual const CallInfo& GetInfo() const = 0;
  virtual std::string GetClientAddress() const = 0;
  // The maximum if the client has set none.
  virtual std::chrono::system_clock::time_point GetDeadline() const = 0;
  // Names the VM that the call concerns.
  virtual void SetVmName(const std::string& vm_name) = 0;
  // Called once: by Finish, or with Cancelled if the call is dropped.
  virtual void SetFinishCallback(FinishCallback callback) = 0;

  // Tells the client of a unary call that this host is making progress, so that it sends fewer
  // copies to other hosts.
  virtual void Acknowledge() = 0;
  // For a streaming method. Replies that queue up are merged into one, as protobuf merges messages.
  virtual void Write(const google::protobuf::Message& reply) = 0;
  // `reply` is null unless the method is unary and `status` is OK. Only the first call has an
  // effect.
  virtual void Finish(const absl::Status& status, const google::protobuf::Message* reply) = 0;
  // True once the client has disconnected, has cancelled the call or has passed its deadline.
  virtual bool IsCancelled() const = 0;
};

template <typename Reply>
class Responder {
 public:
  explicit Responder(std::shared_ptr<ServerCall> call) : call_(std::move(call)) {}

  void Send(const absl::StatusOr<Reply>& result) const {
    call_->Finish(result.status(), result.ok() ? &*result : nullptr);
  }
  bool IsCancelled() const { return call_->IsCancelled(); }
  ServerCall& GetCall() const { return *call_; }

 private:
  std::shared_ptr<ServerCall> call_;
};

}  // namespace cutover
