#include "client/guest_json.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "base/check.h"
#include "directory/records/names.h"

namespace cutover {
namespace {

using nlohmann::ordered_json;
using v1::GuestCall;

constexpr size_t kMaxQuotedBytes = 64;
constexpr size_t kMaxFieldCount = 16;

struct OperationSyntax {
  std::string_view name;
  GuestCall::Operation operation;
  // Each is required, except for timeout_ms.
  std::vector<std::string_view> fields;
};

const std::vector<OperationSyntax>& GetOperations() {
  static const std::vector<OperationSyntax> kOperations = {
      {"allocate_port", GuestCall::ALLOCATE_PORT, {"remote"}},
      {"bind", GuestCall::BIND, {"remote", "remote_port"}},
      {"rebind", GuestCall::REBIND, {"port", "remote", "remote_port"}},
      {"close", GuestCall::CLOSE, {"port"}},
      {"notify", GuestCall::NOTIFY, {"port"}},
      {"mask", GuestCall::MASK, {"port"}},
      {"unmask", GuestCall::UNMASK, {"port"}},
      {"get_port", GuestCall::GET_PORT, {"port"}},
      {"take_pending", GuestCall::TAKE_PENDING, {"timeout_ms"}},
      {"grant", GuestCall::GRANT, {"remote", "page", "writable"}},
      {"revoke", GuestCall::REVOKE, {"ref"}},
      {"map", GuestCall::MAP, {"remote", "ref"}},
      {"unmap", GuestCall::UNMAP, {"handle"}},
      {"write_grant", GuestCall::WRITE_GRANT, {"handle", "offset", "hex"}},
      {"read_grant", GuestCall::READ_GRANT, {"handle", "offset", "length"}},
      {"write_memory", GuestCall::WRITE_MEMORY, {"address", "hex"}},
      {"read_memory", GuestCall::READ_MEMORY, {"address", "length"}},
  };
  return kOperations;
}

template <typename... Arguments>
absl::Status CreateError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InvalidArgumentError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

std::string Quote(const ordered_json& value) {
  const std::string text = value.dump(-1, ' ', true, ordered_json::error_handler_t::replace);
  return text.size() <= kMaxQuotedBytes ? text : text.substr(0, kMaxQuotedBytes) + "...";
}

// Parses an object whose members are scalars with distinct keys. It stops at the first violation,
// so nesting and long lists of keys cost nothing.
absl::StatusOr<ordered_json> ParseFlatObject(std::string_view line) {
  using Event = ordered_json::parse_event_t;
  std::vector<ordered_json> keys;
  const auto check = [&keys](int depth, Event event, const ordered_json& value) {
    if (event == Event::array_start || (event == Event::object_start && depth > 0)) {
      throw std::invalid_argument("a request is one JSON object, with no array or object in it");
    }
    if (event != Event::key) return true;
    if (std::ranges::find(keys, value) != keys.end()) {
      throw std::invalid_argument(fmt::format("field {} is repeated", Quote(value)));
    }
    if (keys.size() == kMaxFieldCount) throw std::invalid_argument("a request has too many fields");
    keys.push_back(value);
    return true;
  };
  // The parser takes a null character for the end of its input.
  if (line.find('\0') != std::string_view::npos) return CreateError("the line has a null byte");
  try {
    ordered_json object = ordered_json::parse(line, check);
    if (object.is_object()) return object;
    return CreateError("a request is one JSON object, not {}", Quote(object));
  } catch (const ordered_json::parse_error& error) {
    return CreateError("the line is not valid JSON at byte {}", error.byte);
  } catch (const ordered_json::out_of_range&) {
    return CreateError("the line has a number that is too large");
  } catch (const std::invalid_argument& error) {
    return CreateError("{}", error.what());
  }
}

absl::Status ReadHex(const ordered_json& value, GuestCall& call) {
  const std::string* text = value.get_ptr<const std::string*>();
  if (text == nullptr || text->size() % 2 != 0 ||
      !std::ranges::all_of(*text, absl::ascii_isxdigit)) {
    return CreateError("hex must be a string of pairs of hexadecimal digits, not {}", Quote(value));
  }
  if (text->size() / 2 > kMaxGuestDataBytes) {
    return CreateError("hex holds {} bytes, and the limit is {}", text->size() / 2,
                       kMaxGuestDataBytes);
  }
  call.set_data(absl::HexStringToBytes(*text));
  return absl::OkStatus();
}

// The integer fields of a request have the names that they have in GuestCall.
absl::Status ReadInteger(const std::string& key, const ordered_json& value, GuestCall& call) {
  const google::protobuf::FieldDescriptor* field = GuestCall::descriptor()->FindFieldByName(key);
  const bool is_wide = field->cpp_type() == google::protobuf::FieldDescriptor::CPPTYPE_UINT64;
  uint64_t max = is_wide ? UINT64_MAX : UINT32_MAX;
  if (key == "length") max = kMaxGuestDataBytes;
  if (!value.is_number_unsigned() || value.get<uint64_t>() > max) {
    return CreateError("{} must be an integer from 0 to {}, not {}", key, max, Quote(value));
  }
  if (is_wide) {
    GuestCall::GetReflection()->SetUInt64(&call, field, value.get<uint64_t>());
  } else {
    GuestCall::GetReflection()->SetUInt32(&call, field, value.get<uint32_t>());
  }
  return absl::OkStatus();
}

absl::Status ReadField(const std::string& key, const ordered_json& value, GuestCall& call) {
  if (key == "hex") return ReadHex(value, call);
  if (key == "remote") {
    if (!value.is_string()) return CreateError("remote must be a VM name, not {}", Quote(value));
    call.set_remote(value.get<std::string>());
    return ValidateName("VM", call.remote());
  }
  if (key == "writable") {
    if (!value.is_boolean()) return CreateError("writable must be a boolean, not {}", Quote(value));
    call.set_writable(value.get<bool>());
    return absl::OkStatus();
  }
  return ReadInteger(key, value, call);
}

// The most frequent request skips the JSON library, which takes 2 us. Returns nothing for any other
// line, and for an unusual spelling of this one.
std::optional<GuestCall> ParsePlainNotify(std::string_view line) {
  const auto consume = [&line](std::string_view token) {
    if (line.starts_with(' ')) line.remove_prefix(1);
    if (!line.starts_with(token)) return false;
    line.remove_prefix(token.size());
    return true;
  };
  constexpr std::array<std::string_view, 8> kTokens = {"{", R"("op")",   ":", R"("notify")",
                                                       ",", R"("port")", ":", ""};
  if (!std::ranges::all_of(kTokens, consume) || line.starts_with('0')) return std::nullopt;
  uint32_t port = 0;
  const auto [end, error] = std::from_chars(line.begin(), line.end(), port);
  if (error != std::errc() || std::string_view(end, line.end()) != "}") return std::nullopt;
  GuestCall call;
  call.set_operation(GuestCall::NOTIFY);
  call.set_port(port);
  return call;
}

absl::StatusOr<const OperationSyntax*> FindOperation(const ordered_json& request) {
  if (!request.contains("op")) return CreateError("field \"op\" is missing");
  const std::string* name = request["op"].get_ptr<const std::string*>();
  std::vector<std::string_view> names;
  for (const OperationSyntax& syntax : GetOperations()) {
    if (name != nullptr && *name == syntax.name) return &syntax;
    names.push_back(syntax.name);
  }
  return CreateError("op {} is not one of {}", Quote(request["op"]), fmt::join(names, ", "));
}

ordered_json FormatError(std::string_view code, const std::string& message) {
  return {{"ok", false}, {"error", code}, {"message", message}};
}

ordered_json FormatGuestReply(GuestCall::Operation operation, const v1::GuestReply& reply) {
  if (!reply.error().empty()) return FormatError(reply.error(), reply.message());
  ordered_json object = {{"ok", true}};
  switch (operation) {
    case GuestCall::ALLOCATE_PORT:
    case GuestCall::BIND:
      object["port"] = reply.port();
      break;
    case GuestCall::GET_PORT:
      object["state"] = reply.state();
      object["remote"] = reply.remote().empty() ? ordered_json() : ordered_json(reply.remote());
      object["remote_port"] =
          reply.remote_port() == 0 ? ordered_json() : ordered_json(reply.remote_port());
      object["bind_count"] = reply.bind_count();
      break;
    case GuestCall::TAKE_PENDING:
      object["ports"] = std::vector<uint32_t>(reply.ports().begin(), reply.ports().end());
      break;
    case GuestCall::GRANT:
      object["ref"] = reply.ref();
      break;
    case GuestCall::MAP:
      object["handle"] = reply.handle();
      break;
    case GuestCall::READ_GRANT:
    case GuestCall::READ_MEMORY:
      object["hex"] = absl::BytesToHexString(reply.data());
      break;
    default:
      break;
  }
  return object;
}

ordered_json FormatGuestError(const absl::Status& status) {
  const std::string message(status.message());
  if (absl::IsInvalidArgument(status)) return FormatError("invalid_request", message);
  if (absl::IsDataLoss(status)) return FormatError("vm_lost", message);
  if (absl::IsNotFound(status)) return FormatError("vm_destroyed", message);
  return FormatError("host_error", message);
}

}  // namespace

absl::StatusOr<GuestCall> ParseGuestRequest(std::string_view line) {
  if (line.size() > kMaxGuestLineBytes) {
    return CreateError("the line is longer than {} bytes", kMaxGuestLineBytes);
  }
  if (std::optional<GuestCall> call = ParsePlainNotify(line)) return *std::move(call);
  const absl::StatusOr<ordered_json> request = ParseFlatObject(line);
  if (!request.ok()) return request.status();
  const absl::StatusOr<const OperationSyntax*> found = FindOperation(*request);
  if (!found.ok()) return found.status();
  const OperationSyntax& syntax = **found;

  GuestCall call;
  call.set_operation(syntax.operation);
  for (const auto& [key, value] : request->items()) {
    if (key == "op") continue;
    if (std::ranges::find(syntax.fields, key) == syntax.fields.end()) {
      return CreateError("{} has no field {}; its fields are {}", syntax.name, Quote(key),
                         fmt::join(syntax.fields, ", "));
    }
    CUTOVER_RETURN_IF_ERROR(ReadField(key, value, call));
  }
  for (const std::string_view field : syntax.fields) {
    if (field != "timeout_ms" && !request->contains(field)) {
      return CreateError("{} needs the field \"{}\"", syntax.name, field);
    }
  }
  return call;
}

void AppendGuestReply(GuestCall::Operation operation, const absl::StatusOr<v1::GuestReply>& reply,
                      std::string& output) {
  // The most frequent reply skips the JSON library.
  if (operation == GuestCall::NOTIFY && reply.ok() && reply->error().empty()) {
    output += "{\"ok\":true}\n";
    return;
  }
  const ordered_json object =
      reply.ok() ? FormatGuestReply(operation, *reply) : FormatGuestError(reply.status());
  output += object.dump(-1, ' ', false, ordered_json::error_handler_t::replace) + '\n';
}

}  // namespace cutover
