#pragma once

#include <absl/status/statusor.h>
#include <google/protobuf/message.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "tls/credentials.h"

namespace cutover {

// More calls than this at once are refused with ResourceExhausted.
inline constexpr size_t kMaxConcurrentCalls = 8192;

// A call that waits for its reply. Thread-safe. Dropping it unfinished cancels it, so the client
// learns no more than from a broken connection.
class ServerCall {
 public:
  virtual ~ServerCall() = default;

  // `reply` is null unless `status` is OK. Only the first call has an effect.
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

 private:
  std::shared_ptr<ServerCall> call_;
};

enum class Access : uint8_t {
  kOperator,
  kAnyCertificate,
};

// Serves unary gRPC methods. One thread does all I/O, TLS and parsing, and passes each handler to
// an executor.
class RpcServer {
 public:
  // Runs a task on another thread. Called from the server's thread.
  using Executor = std::function<void(std::function<void()>)>;

  // Binds HOST:PORT. Null `credentials` means plaintext, with no authentication; otherwise each
  // handshake uses the store's current credentials. The store must outlive the server.
  static absl::StatusOr<std::unique_ptr<RpcServer>> Create(const std::string& address,
                                                           const CredentialStore* credentials);
  virtual ~RpcServer() = default;

  // Selects the executor of the methods that are added from now on. It must outlive the server.
  virtual void SetExecutor(Executor executor) = 0;

  // Serves the method that has these two types (see GetMethodPath). Call it before Start.
  template <typename Request, typename Reply>
  void AddMethod(std::function<void(const Request&, Responder<Reply>)> handler,
                 Access access = Access::kOperator) {
    AddUntypedMethod(
        Request::default_instance(), Reply::default_instance(), access,
        [handler = std::move(handler)](const google::protobuf::Message& request, auto call) {
          handler(static_cast<const Request&>(request), Responder<Reply>(std::move(call)));
        });
  }

  // Calls that arrive earlier fail with Unavailable.
  virtual void Start() = 0;
  virtual uint16_t GetPort() const = 0;

 protected:
  using Handler =
      std::function<void(const google::protobuf::Message&, std::shared_ptr<ServerCall>)>;

  virtual void AddUntypedMethod(const google::protobuf::Message& request,
                                const google::protobuf::Message& reply, Access access,
                                Handler handler) = 0;
};

}  // namespace cutover
