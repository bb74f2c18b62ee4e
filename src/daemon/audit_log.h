#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/status/status.h>

#include <atomic>
#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <tuple>

#include "base/memory_account.h"
#include "event_loop/loop_thread.h"
#include "rpc/server_call.h"

namespace cutover {

// Writes one JSON line for each change that a client requests, and one for its result. Unlike the
// host's log, it has no level and its queue drops no line: when it is full, changes are refused.
// With a file, a change also waits until its line is synced (journal/api-roles.md). Any other line
// that cannot be written is kept until it can.
class AuditLog : public std::enable_shared_from_this<AuditLog> {
 public:
  // An empty `path` selects standard error. The file is opened for each line, so it can be rotated.
  AuditLog(std::string host_name, std::string path);
  AuditLog(const AuditLog&) = delete;
  AuditLog& operator=(const AuditLog&) = delete;
  ~AuditLog() { Stop(); }

  absl::Status CheckWritable() const;
  // Writes the queued lines, and no later ones.
  void Stop();

  // With `memory` bound, an RpcServer::Interceptor.
  void RecordCall(MemoryAccount& memory, ServerCall& call, const google::protobuf::Message& request,
                  std::function<void(const absl::Status&)> done);

 private:
  // Returns whether the call needs a line. Fails if it does and the queue is full.
  absl::StatusOr<bool> AdmitCall(const CallInfo& info, const google::protobuf::Message& request);
  // Fails if the queue has no room for the two lines of a change, of `line_bytes` each.
  absl::Status ReserveChange(MemoryAccount& memory, size_t line_bytes) const;
  // `reply` and `done` may be null. A line with `done` is dropped if it cannot be written.
  void QueueLine(const nlohmann::ordered_json& fields, const google::protobuf::Message* reply,
                 std::function<void(const absl::Status&)> done);
  // Writes the lines that were kept, and then `text`.
  absl::Status WriteLines(const std::string& text);

  const std::string host_name_;
  const std::string path_;
  // These two belong to the server's thread. A session is an operator, a VM id and a client id.
  uint64_t call_count_ = 0;
  absl::flat_hash_set<std::tuple<std::string, uint64_t, uint64_t>> recorded_sessions_;
  // Both include the lines that were kept.
  std::atomic<size_t> queued_line_count_ = 0;
  std::atomic<size_t> queued_bytes_ = 0;
  LoopThread thread_{"audit", ThreadPriority::kNormal};
  // These belong to `thread_`.
  std::string unwritten_text_;
  size_t unwritten_line_count_ = 0;
  Timer retry_timer_{thread_.GetLoop().GetTimers(), [this] { WriteLines("").IgnoreError(); }};
};

}  // namespace cutover
