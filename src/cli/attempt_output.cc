#include "cli/attempt_output.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/output.h"
#include "rpc/enum_names.h"

namespace cutover {
namespace {

double ConvertToMilliseconds(uint64_t microseconds) { return microseconds / 1e3; }

std::string FormatMicroseconds(uint64_t microseconds) {
  return FormatDuration(std::chrono::microseconds(microseconds));
}

}  // namespace

uint64_t GetBlackoutMicroseconds(const v1::AttemptSummary& attempt) {
  return attempt.blackout_us() > 0 ? attempt.blackout_us()
                                   : attempt.paused_us() + attempt.handoff_us();
}

std::string GetBottleneckName(v1::Bottleneck bottleneck) {
  return bottleneck == v1::BOTTLENECK_UNSPECIFIED ? "none" : GetEnumName(bottleneck);
}

uint64_t GetBytesPerSecond(const v1::AttemptSummary& attempt) {
  const uint64_t copy_us = attempt.precopy_us() + attempt.prepared_us() + attempt.paused_us();
  return copy_us == 0 ? 0 : static_cast<uint64_t>(1e6 * attempt.wire_bytes() / copy_us);
}

nlohmann::ordered_json FormatAttempt(const v1::AttemptSummary& attempt) {
  return {
      {"vm", attempt.vm_name()},
      {"source", attempt.source()},
      {"destination", attempt.destination()},
      {"destination_epoch", attempt.epoch()},
      {"abort_epoch", attempt.epoch() + 1},
      {"outcome", GetEnumName(attempt.outcome())},
      {"reason", attempt.reason()},
      {"cancelled", attempt.was_cancelled()},
      {"phases_ms",
       {{"queued", ConvertToMilliseconds(attempt.queued_us())},
        {"precopy", ConvertToMilliseconds(attempt.precopy_us())},
        {"prepared", ConvertToMilliseconds(attempt.prepared_us())},
        {"paused", ConvertToMilliseconds(attempt.paused_us())},
        {"handoff", ConvertToMilliseconds(attempt.handoff_us())}}},
      {"blackout_ms", ConvertToMilliseconds(GetBlackoutMicroseconds(attempt))},
      {"peer_stall_ms", attempt.has_peer_stall_us()
                            ? nlohmann::ordered_json(ConvertToMilliseconds(attempt.peer_stall_us()))
                            : nullptr},
      {"longest_throttle_ms", ConvertToMilliseconds(attempt.longest_throttle_us())},
      {"round_count", attempt.round_count()},
      {"wire_bytes", attempt.wire_bytes()},
      {"bytes_per_second", GetBytesPerSecond(attempt)},
      {"bottleneck", GetBottleneckName(attempt.bottleneck())},
      {"final_bytes", attempt.final_bytes()},
      {"end_unix_ms", attempt.end_unix_ms()}};
}

void PrintAttemptTable(const std::vector<v1::AttemptSummary>& attempts) {
  std::vector<std::vector<std::string>> rows = {
      {"ENDED", "EPOCHS", "SOURCE", "DESTINATION", "OUTCOME", "QUEUED", "PRECOPY", "PREPARED",
       "PAUSED", "HANDOFF", "BLACKOUT", "PEER_STALL", "SENT", "RATE", "BOTTLENECK", "REASON"}};
  for (const v1::AttemptSummary& attempt : attempts) {
    rows.push_back(
        {fmt::format("{:%FT%TZ}", fmt::gmtime(attempt.end_unix_ms() / 1000)),
         fmt::format("{}/{}", attempt.epoch(), attempt.epoch() + 1), attempt.source(),
         attempt.destination(), GetEnumName(attempt.outcome()),
         FormatMicroseconds(attempt.queued_us()), FormatMicroseconds(attempt.precopy_us()),
         FormatMicroseconds(attempt.prepared_us()), FormatMicroseconds(attempt.paused_us()),
         FormatMicroseconds(attempt.handoff_us()),
         FormatMicroseconds(GetBlackoutMicroseconds(attempt)),
         attempt.has_peer_stall_us() ? FormatMicroseconds(attempt.peer_stall_us()) : "-",
         FormatSize(attempt.wire_bytes()), FormatRate(GetBytesPerSecond(attempt)),
         GetBottleneckName(attempt.bottleneck()), attempt.reason()});
  }
  PrintTable(rows);
}

}  // namespace cutover
