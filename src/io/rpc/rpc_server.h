#pragma once

#include <absl/status/statusor.h>
#include <google/protobuf/message.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/memory_account.h"
#include "rpc/method.h"
#include "rpc/server_call.h"
#include "tls/credentials.h"

namespace cutover {

// More calls than this at once are refused with ResourceExhausted.
inline constexpr size_t kMaxConcurrentCalls = 8192;
// Guest certificates get at most this many of them, and each VM's at most kMaxCallsPerGuest.
inline constexpr size_t kMaxGuestCalls = kMaxConcurrentCalls / 4 * 3;
inline constexpr size_t kMaxCallsPerGuest = 1024;
// All certificates but operators' get at most this many, so that readers cannot take the rest.
inline constexpr size_t kMaxNonOperatorCalls = kMaxConcurrentCalls / 8 * 7;

// Serves gRPC methods to the clients that CheckMethodAccess admits. One thread does all I/O, TLS
// and parsing, and passes each handler to an executor.
class RpcServer {
 public:
  // Runs a task on another thread. Called from the server's thread.
  using Executor = std::function<void(std::function<void()>)>;

  // Sees the first request of each call, on the server's thread, and calls `done` from any thread;
  // for a stream, before it returns. The handler runs after an OK status, and another ends the
  // call.
  using Interceptor = std::function<void(ServerCall&, const google::protobuf::Message& request,
                                         std::function<void(const absl::Status&)> done)>;

  // Binds HOST:PORT. Null `credentials` means plaintext, with no authentication; otherwise each
  // handshake uses the store's current credentials. The store and `memory` must outlive the server.
  static absl::StatusOr<std::unique_ptr<RpcServer>> Create(
      const std::string& address, const CredentialStore* credentials,
      Duration max_connection_age = kMaxConnectionAge,
      MemoryAccount& memory = MemoryAccount::GetUnlimited());
  virtual ~RpcServer() = default;

  // Selects the executor of the methods that are added from now on. It must outlive the server.
  virtual void SetExecutor(Executor executor) = 0;
  // Call it before Start.
  virtual void SetInterceptor(Interceptor interceptor) = 0;

  // Serves the method that has these two types (see GetMethodPath). Call it before Start.
  template <typename Request, typename Reply>
  void AddMethod(std::function<void(const Request&, Responder<Reply>)> handler) {
    AddUntypedMethod(Request::default_instance(), Reply::default_instance(), /*is_streaming=*/false,
                     [handler = std::move(handler)](const auto& request, const auto& call) {
                       handler(static_cast<const Request&>(*request), Responder<Reply>(call));
                     });
  }

  // As AddMethod, for a bidirectional stream, whose executor must keep the order of its tasks. The
  // handler gets each request. After the first, it gets a null one when the client has sent its
  // last, and a null one when the call is closed, for which IsCancelled is true.
  template <typename Request, typename Reply>
  void AddStreamingMethod(
      std::function<void(std::shared_ptr<const Request>, const std::shared_ptr<ServerCall>&)>
          handler) {
    AddUntypedMethod(Request::default_instance(), Reply::default_instance(), /*is_streaming=*/true,
                     [handler = std::move(handler)](const auto& request, const auto& call) {
                       handler(std::static_pointer_cast<const Request>(request), call);
                     });
  }

  // Calls that arrive earlier fail with Unavailable.
  virtual void Start() = 0;
  virtual uint16_t GetPort() const = 0;

 protected:
  using Handler = std::function<void(const std::shared_ptr<const google::protobuf::Message>&,
                                     const std::shared_ptr<ServerCall>&)>;

  virtual void AddUntypedMethod(const google::protobuf::Message& request,
                                const google::protobuf::Message& reply, bool is_streaming,
                                Handler handler) = 0;
};

}  // namespace cutover
