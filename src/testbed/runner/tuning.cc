#include "runner/tuning.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <limits>
#include <map>
#include <variant>

#include "base/check.h"
#include "base/units.h"
#include "runner/status_callbacks.h"

namespace cutover {
namespace {

using Field =
    std::variant<bool*, uint32_t*, uint64_t*, Duration*, CompressionPolicy*, DirectMappingPolicy*,
                 LateFramePolicy*, LinkSharing*, PageControl*, PeerWritePolicy*, Mutation*>;

// Each in the order of its enumerators.
auto GetNames(CompressionPolicy /*type*/) { return std::array{"off", "first-copies", "all"}; }
auto GetNames(DirectMappingPolicy /*type*/) {
  return std::array{"fence-at-prepare", "resend-at-cut", "hash-at-cut"};
}
auto GetNames(LateFramePolicy /*type*/) {
  return std::array{"both-apply", "peers-resend", "source-forwards"};
}
auto GetNames(PeerWritePolicy /*type*/) {
  return std::array{"stage-when-needed", "stage", "forward", "in-rounds"};
}
auto GetNames(PageControl /*type*/) { return std::array{"paced-rate", "delay-window"}; }
auto GetNames(LinkSharing /*type*/) { return std::array{"oldest-first", "equal"}; }

// To make an option tunable, add it here and to docs/scenarios.md.
std::map<std::string_view, Field> ListFields(HostOptions& options) {
  ChannelOptions& channel = options.channel;
  MigrationOptions& migration = options.migration;
  return {
      {"mutation", &options.mutation},
      {"send_log_bytes", &channel.send_log_bytes},
      {"window_bytes", &channel.window_bytes},
      {"min_retransmit_timeout", &channel.min_retransmit_timeout},
      {"max_retransmit_timeout", &channel.max_retransmit_timeout},
      {"compression", &migration.compression},
      {"direct_mappings", &migration.direct_mapping_policy},
      {"late_frames", &migration.late_frame_policy},
      {"peer_writes", &migration.peer_write_policy},
      {"page_control", &migration.page_control},
      {"link_sharing", &migration.link_sharing},
      {"spreads_handshakes", &migration.spreads_handshakes},
      {"sends_hot_pages_last", &migration.sends_hot_pages_last},
      {"sends_peer_writes_as_ranges", &migration.sends_peer_writes_as_ranges},
      {"sends_last_rounds_inline", &migration.sends_last_rounds_inline},
      {"reply_poll_time", &migration.reply_poll_time},
      {"attempt_interval", &migration.attempt_interval},
      {"handoff_timeout", &migration.handoff_timeout},
      {"pause_timeout", &migration.pause_timeout},
      {"prepare_timeout", &migration.prepare_timeout},
      {"final_budget_bytes", &migration.final_budget_bytes},
      {"host_final_budget_bytes", &migration.host_final_budget_bytes},
  };
}

absl::Status ParseValue(const std::string& text, bool* field) {
  if (absl::SimpleAtob(text, field)) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("\"{}\" is neither true nor false", text));
}

absl::Status ParseValue(const std::string& text, Duration* field) {
  const absl::StatusOr<Duration> duration = ParseDuration(text);
  if (!duration.ok()) return duration.status();
  if (*duration <= 0s) return absl::InvalidArgumentError("the duration must be above 0");
  *field = *duration;
  return absl::OkStatus();
}

absl::Status ParseValue(const std::string& text, Mutation* field) {
  if (text != "drop-notifications" && text != "wrong-map-count") {
    return absl::InvalidArgumentError(
        fmt::format("\"{}\" is neither drop-notifications nor wrong-map-count", text));
  }
  *field = text == "wrong-map-count" ? Mutation::kWrongMapCount : Mutation::kDropNotifications;
  return absl::OkStatus();
}

template <typename Enum>
  requires std::is_enum_v<Enum>
absl::Status ParseValue(const std::string& text, Enum* field) {
  const auto names = GetNames(*field);
  const auto name = std::ranges::find(names, absl::AsciiStrToLower(text));
  if (name == names.end()) {
    return absl::InvalidArgumentError(
        fmt::format("\"{}\" is not one of {}", text, fmt::join(names, ", ")));
  }
  *field = static_cast<Enum>(name - names.begin());
  return absl::OkStatus();
}

template <std::unsigned_integral Integer>
absl::Status ParseValue(const std::string& text, Integer* field) {
  constexpr Integer kMax = std::numeric_limits<Integer>::max();
  const absl::StatusOr<uint64_t> size = ParseSize(text);
  if (!size.ok()) return size.status();
  if (*size == 0 || *size > kMax) {
    return absl::InvalidArgumentError(fmt::format("{} is not between 1 and {}", *size, kMax));
  }
  *field = static_cast<Integer>(*size);
  return absl::OkStatus();
}

}  // namespace

absl::Status ApplyTuning(const Scenario& scenario, HostOptions& options) {
  const std::map<std::string_view, Field> fields = ListFields(options);
  for (const TuningSetting& setting : scenario.tuning) {
    const auto entry = fields.find(setting.key);
    if (entry == fields.end()) {
      std::vector<std::string_view> keys;
      for (const auto& [key, field] : fields) keys.push_back(key);
      return absl::InvalidArgumentError(
          fmt::format("{}: unknown key; the keys are {}", setting.location, fmt::join(keys, ", ")));
    }
    const absl::Status status =
        std::visit([&](auto* field) { return ParseValue(setting.value, field); }, entry->second);
    CUTOVER_RETURN_IF_ERROR(AddContext(setting.location, status));
  }
  return absl::OkStatus();
}

}  // namespace cutover
