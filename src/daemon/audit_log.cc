#include "daemon/audit_log.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/units.h"
#include "cutover/v1/api.pb.h"
#include "daemon/audit_file.h"
#include "daemon/logging.h"

namespace cutover {
namespace {

using google::protobuf::DynamicCastToGenerated;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using nlohmann::ordered_json;

constexpr size_t kMaxQueuedLines = 8192;
// A log that is stalled must not stop guests, so their sessions have room of their own.
constexpr size_t kMaxQueuedLinesForSession = 2 * kMaxQueuedLines;
// A change is admitted while less than this is queued.
constexpr size_t kMaxQueuedBytes = 4 * kMiB;
// Up to this size, the queue is part of the headroom, so a full host still accepts changes.
constexpr size_t kUnchargedBytes = 256 * kKiB;
constexpr Duration kRetryInterval = 1s;
constexpr size_t kMaxRecordedSessions = 16384;
// A line is copied several times, and JSON spells some bytes with six. These bound the line of an
// invalid request: no valid one has a longer list, or except in a label a longer string.
constexpr size_t kMaxStringBytes = 64;
constexpr int kMaxListLength = 4096;
constexpr size_t kMaxErrorBytes = 1024;

std::shared_ptr<Message> CloneMessage(const Message& message) {
  std::shared_ptr<Message> copy(message.New());
  copy->CopyFrom(message);
  return copy;
}

std::string AbbreviateString(const std::string& text) {
  std::string prefix = text.substr(0, kMaxStringBytes);
  std::ranges::replace_if(prefix, std::not_fn(absl::ascii_isprint), '?');
  return text.size() > kMaxStringBytes ? prefix + "..." : prefix;
}

// Returns true if it has shortened a list.
bool AbbreviateMessage(Message& message) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  bool has_shortened_list = false;
  for (const FieldDescriptor* field : fields) {
    const bool is_string = field->type() == FieldDescriptor::TYPE_STRING;
    if (field->is_repeated()) {
      for (; reflection.FieldSize(message, field) > kMaxListLength; has_shortened_list = true)
        reflection.RemoveLast(&message, field);
      for (int index = 0; is_string && index < reflection.FieldSize(message, field); ++index) {
        reflection.SetRepeatedString(
            &message, field, index,
            AbbreviateString(reflection.GetRepeatedString(message, field, index)));
      }
    } else if (is_string) {
      reflection.SetString(&message, field, AbbreviateString(reflection.GetString(message, field)));
    } else if (field->type() == FieldDescriptor::TYPE_MESSAGE) {
      has_shortened_list |= AbbreviateMessage(*reflection.MutableMessage(&message, field));
    }
  }
  return has_shortened_list;
}

// Fields of type `bytes` hold a guest's image or arguments, and are left out.
ordered_json ConvertMessage(const Message& message, bool is_request = false) {
  const std::shared_ptr<Message> copy = CloneMessage(message);
  for (int index = 0; index < copy->GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = copy->GetDescriptor()->field(index);
    if (field->type() == FieldDescriptor::TYPE_BYTES)
      copy->GetReflection()->ClearField(&*copy, field);
  }
  const bool is_truncated = is_request && AbbreviateMessage(*copy);
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string text;
  if (!google::protobuf::util::MessageToJsonString(*copy, &text, options).ok()) return nullptr;
  ordered_json fields = ordered_json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (is_truncated && fields.is_object()) fields["is_truncated"] = true;
  return fields;
}

std::string SerializeFields(const ordered_json& fields) {
  return fields.dump(-1, ' ', false, ordered_json::error_handler_t::replace);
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

absl::Status AuditLog::CheckWritable() const { return AppendAuditLines(path_, ""); }

void AuditLog::Stop() {
  thread_.Post([this] {
    if (unwritten_line_count_ > 0) WriteLines("").IgnoreError();
  });
  thread_.Stop();
}

absl::StatusOr<bool> AuditLog::AdmitCall(const CallInfo& info, const Message& request) {
  const auto check_queue = [this](size_t max_line_count) {
    if (queued_line_count_ < max_line_count) return absl::OkStatus();
    return absl::UnavailableError(
        fmt::format("the audit log of host {} is {} lines behind", host_name_, max_line_count));
  };
  if (info.access == Access::kChange) {
    CUTOVER_RETURN_IF_ERROR(check_queue(kMaxQueuedLines));
    return true;
  }
  // A guest's calls are too many to record. An operator who acts as one is recorded once per
  // session.
  if (info.access != Access::kActAsGuest || info.IsFromGuest()) return false;
  const auto [vm_id, client_id] = GetSessionIds(request);
  std::tuple session(info.client.value_or(Identity()).name, vm_id, client_id);
  if (recorded_sessions_.contains(session)) return false;
  CUTOVER_RETURN_IF_ERROR(check_queue(kMaxQueuedLinesForSession));
  if (recorded_sessions_.size() == kMaxRecordedSessions) recorded_sessions_.clear();
  recorded_sessions_.insert(std::move(session));
  return true;
}

absl::Status AuditLog::ReserveChange(MemoryAccount& memory, size_t line_bytes) const {
  const size_t queued_bytes = queued_bytes_;
  if (queued_bytes < kUnchargedBytes ||
      (queued_bytes < kMaxQueuedBytes && memory.Charge(2 * line_bytes, MemoryUse::kBuffer).ok())) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      fmt::format("the audit log of host {} is {} bytes behind", host_name_, queued_bytes));
}

void AuditLog::RecordCall(MemoryAccount& memory, ServerCall& call, const Message& request,
                          std::function<void(const absl::Status&)> done) {
  const CallInfo& info = call.GetInfo();
  const absl::StatusOr<bool> needs_line = AdmitCall(info, request);
  if (!needs_line.value_or(false)) return done(needs_line.status());
  const bool is_change = info.access == Access::kChange;
  const ordered_json fields = {
      {"message", "audit request"},
      {"call", call_count_ + 1},
      {"operator", info.client ? ordered_json(info.client->name) : ordered_json()},
      {"address", call.GetClientAddress()},
      {"method", info.method.substr(info.method.rfind('/') + 1)},
      {"request",
       is_change ? ConvertMessage(request, /*is_request=*/true) : DescribeSession(request)}};
  if (is_change) {
    const absl::Status status = ReserveChange(memory, SerializeFields(fields).size());
    if (!status.ok()) return done(status);
  }
  ++call_count_;
  // The retries of a change that is refused for want of its first line must not fill the queue.
  const auto is_refused = std::make_shared<std::atomic<bool>>(false);
  call.SetFinishCallback(
      [weak_log = weak_from_this(), fields, is_change, is_refused](
          const absl::Status& status, const Message* reply, const std::string& vm_name) {
        if (*is_refused) return;
        ordered_json result = fields;
        result["message"] = "audit result";
        if (!vm_name.empty()) result["vm"] = AbbreviateString(vm_name);
        result["status"] = absl::StatusCodeToString(status.code());
        if (!status.ok()) result["error"] = std::string(status.message().substr(0, kMaxErrorBytes));
        if (const auto log = weak_log.lock()) {
          log->QueueLine(result, is_change ? reply : nullptr, nullptr);
        }
      });
  // Standard error may be closed or slow on a host whose operator has not asked for an audit log.
  if (is_change && !path_.empty()) {
    return QueueLine(fields, nullptr,
                     [is_refused, done = std::move(done)](const absl::Status& status) {
                       *is_refused = !status.ok();
                       done(status);
                     });
  }
  QueueLine(fields, nullptr, nullptr);
  done(absl::OkStatus());
}

void AuditLog::QueueLine(const ordered_json& fields, const Message* reply,
                         std::function<void(const absl::Status&)> done) {
  ++queued_line_count_;
  // Text takes less memory than a tree, and is one allocation.
  std::string text = SerializeFields(fields);
  text.shrink_to_fit();
  const size_t size_bytes = text.size() + (reply != nullptr ? reply->SpaceUsedLong() : 0);
  queued_bytes_ += size_bytes;
  thread_.Post([this, text = std::move(text), size_bytes, time = std::chrono::system_clock::now(),
                reply = reply != nullptr ? CloneMessage(*reply) : nullptr, done = std::move(done)] {
    ordered_json parsed = ordered_json::parse(text);
    if (reply != nullptr) parsed["reply"] = ConvertMessage(*reply);
    const std::string line = FormatLogLine(time, "info", host_name_, parsed);
    const absl::Status status = WriteLines(line);
    queued_bytes_ -= size_bytes;
    if (!status.ok()) spdlog::error("{}", std::string(status.message()));
    if (!status.ok() && !done && !path_.empty()) {
      unwritten_text_ += line;
      queued_bytes_ += line.size();
      ++unwritten_line_count_;
      if (!retry_timer_.IsActive()) retry_timer_.StartAfter(kRetryInterval);
      return;
    }
    --queued_line_count_;
    // Unavailable makes a client try another host.
    if (done) done(status.ok() ? status : absl::UnavailableError(status.message()));
  });
}

absl::Status AuditLog::WriteLines(const std::string& text) {
  absl::Status status = AppendAuditLines(path_, unwritten_text_ + text);
  if (status.ok()) {
    queued_bytes_ -= unwritten_text_.size();
    std::string().swap(unwritten_text_);
    queued_line_count_ -= std::exchange(unwritten_line_count_, 0);
  } else if (unwritten_line_count_ > 0 && !retry_timer_.IsActive()) {
    retry_timer_.StartAfter(kRetryInterval);
  }
  return status;
}

}  // namespace cutover
