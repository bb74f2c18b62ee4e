#include "daemon/audit_log.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cutover/v1/api.pb.h"
#include "daemon/logging.h"
#include "system/file_descriptor.h"
#include "system/system_error.h"

namespace cutover {
namespace {

using google::protobuf::DynamicCastToGenerated;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using nlohmann::ordered_json;

constexpr size_t kMaxQueuedLines = 8192;
constexpr size_t kMaxRecordedSessions = 16384;

std::shared_ptr<Message> CloneMessage(const Message& message) {
  std::shared_ptr<Message> copy(message.New());
  copy->CopyFrom(message);
  return copy;
}

// Fields of type `bytes` hold a guest's image or arguments, and are left out.
ordered_json ConvertMessage(const Message& message) {
  const std::shared_ptr<Message> copy = CloneMessage(message);
  for (int index = 0; index < copy->GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = copy->GetDescriptor()->field(index);
    if (field->type() == FieldDescriptor::TYPE_BYTES)
      copy->GetReflection()->ClearField(&*copy, field);
  }
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string text;
  if (!google::protobuf::util::MessageToJsonString(*copy, &text, options).ok()) return nullptr;
  return ordered_json::parse(text, nullptr, /*allow_exceptions=*/false);
}

// The VM's id and the client's.
std::pair<uint64_t, uint64_t> GetSessionIds(const Message& request) {
  if (const auto* batch = DynamicCastToGenerated<v1::GuestCallBatch>(&request)) {
    return {batch->vm_id(), batch->client_id()};
  }
  const auto& call = dynamic_cast<const v1::CallGuestRequest&>(request);
  return {call.id(), call.call().client_id()};
}

ordered_json DescribeSession(const Message& request) {
  const auto [vm_id, client_id] = GetSessionIds(request);
  return {{"id", std::to_string(vm_id)}, {"client_id", std::to_string(client_id)}};
}

}  // namespace

AuditLog::AuditLog(std::string host_name, std::string path)
    : host_name_(std::move(host_name)), path_(std::move(path)) {
  // Later the host may be short of memory or threads, and its queue would fill for good.
  thread_.Start();
}

// A guest's calls are too many to record. An operator who acts as one is recorded once per session.
bool AuditLog::IsNewGuestSession(const CallInfo& info, const Message& request) {
  if (info.access != Access::kActAsGuest || info.IsFromGuest()) return false;
  if (recorded_sessions_.size() == kMaxRecordedSessions) recorded_sessions_.clear();
  const auto [vm_id, client_id] = GetSessionIds(request);
  return recorded_sessions_.emplace(info.client.value_or(Identity()).name, vm_id, client_id).second;
}

void AuditLog::RecordCall(ServerCall& call, const Message& request,
                          std::function<void(const absl::Status&)> done) {
  const CallInfo& info = call.GetInfo();
  const bool is_change = info.access == Access::kChange;
  if (is_change && queued_line_count_ >= kMaxQueuedLines) {
    return done(absl::UnavailableError(
        fmt::format("the audit log of host {} is {} lines behind", host_name_, kMaxQueuedLines)));
  }
  // A log that is stalled must not stop guests. Their sessions are recorded once it has caught up.
  if (!is_change && (queued_line_count_ >= kMaxQueuedLines || !IsNewGuestSession(info, request))) {
    return done(absl::OkStatus());
  }
  const ordered_json fields = {
      {"message", "audit request"},
      {"call", ++call_count_},
      {"operator", info.client ? ordered_json(info.client->name) : ordered_json()},
      {"address", call.GetClientAddress()},
      {"method", info.method.substr(info.method.rfind('/') + 1)},
      {"request", is_change ? ConvertMessage(request) : DescribeSession(request)}};
  call.SetFinishCallback(
      [weak_log = weak_from_this(), fields, is_change](
          const absl::Status& status, const Message* reply, const std::string& vm_name) {
        ordered_json result = fields;
        result["message"] = "audit result";
        if (!vm_name.empty()) result["vm"] = vm_name;
        result["status"] = absl::StatusCodeToString(status.code());
        if (!status.ok()) result["error"] = std::string(status.message());
        if (const auto log = weak_log.lock()) {
          log->QueueLine(std::move(result), is_change ? reply : nullptr, nullptr);
        }
      });
  // Standard error may be closed or slow on a host whose operator has not asked for an audit log.
  if (is_change && !path_.empty()) return QueueLine(fields, nullptr, std::move(done));
  QueueLine(fields, nullptr, nullptr);
  done(absl::OkStatus());
}

void AuditLog::QueueLine(ordered_json fields, const Message* reply,
                         std::function<void(const absl::Status&)> done) {
  ++queued_line_count_;
  thread_.Post([this, fields = std::move(fields), time = std::chrono::system_clock::now(),
                reply = reply != nullptr ? CloneMessage(*reply) : nullptr,
                done = std::move(done)]() mutable {
    if (reply != nullptr) fields["reply"] = ConvertMessage(*reply);
    const absl::Status status = AppendText(FormatLogLine(time, "info", host_name_, fields));
    --queued_line_count_;
    if (!status.ok()) spdlog::error("{}", std::string(status.message()));
    // Unavailable makes a client try another host.
    if (done) done(status.ok() ? status : absl::UnavailableError(status.message()));
  });
}

absl::Status AuditLog::AppendText(const std::string& text) const {
  const bool is_file = !path_.empty();
  const FileDescriptor file(
      is_file ? open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0640) : -1);
  const auto make_error = [&] {
    return MakeSystemError("write the audit log to " + (is_file ? path_ : "standard error"));
  };
  if (is_file && file.Get() < 0) return make_error();
  for (size_t offset = 0; offset < text.size();) {
    const ssize_t count =
        write(is_file ? file.Get() : STDERR_FILENO, &text[offset], text.size() - offset);
    if (count < 0 && errno != EINTR) return make_error();
    offset += std::max<ssize_t>(count, 0);
  }
  // EINVAL means a pipe or a device.
  if (is_file && fdatasync(file.Get()) != 0 && errno != EINVAL) return make_error();
  return absl::OkStatus();
}

}  // namespace cutover
