#include "directory/registration_guard.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "directory/record_repair.h"

namespace cutover {
namespace {

// A longer time between two answers is an outage, which may have ended with a restore. The first
// start of a cluster waits for an election too, so the limit is higher if there is no entry.
constexpr Duration kMinOutage = 1500ms;
constexpr Duration kMinOutageWithoutEntry = 10s;

}  // namespace

RegistrationGuard::RegistrationGuard(DeathProof is_proved_dead, TimePoint now,
                                     StartTimeReader read_directory_start_time)
    : is_proved_dead_(std::move(is_proved_dead)),
      read_directory_start_time_(std::move(read_directory_start_time)),
      last_answer_time_(now),
      repair_end_time_(now) {}

absl::Status RegistrationGuard::CheckEntry(const std::optional<KeyValue>& entry,
                                           uint64_t local_incarnation, TimePoint now) {
  // An outage that began during the wait does not extend it, or a slow directory would do so
  // forever.
  const TimePoint previous_answer_time = std::exchange(last_answer_time_, now);
  if (previous_answer_time >= repair_end_time_ &&
      now - previous_answer_time > (entry ? kMinOutage : kMinOutageWithoutEntry)) {
    repair_end_time_ = now + kRecordRepairTime;
  }
  if (entry) {
    absl::StatusOr<HostView> host = DecodeHost(*entry);
    if (!host.ok()) return host.status();
    if (host->record.ref().incarnation() >= latest_predecessor_.record.ref().incarnation()) {
      latest_predecessor_ = *std::move(host);
    }
  }
  uint64_t live_incarnation = local_incarnation;
  if (!latest_predecessor_.is_fenced && !is_proved_dead_(latest_predecessor_.record)) {
    live_incarnation = std::max(live_incarnation, latest_predecessor_.record.ref().incarnation());
  }
  if (live_incarnation != 0 && !IsIncarnationFenced(entry, live_incarnation)) {
    return absl::FailedPreconditionError(fmt::format(
        "incarnation {} of this host may still be running, although a restored directory has no "
        "record of it; if it is dead, restart this daemon",
        live_incarnation));
  }
  bool may_be_stale = now < repair_end_time_;
  if (!may_be_stale && read_directory_start_time_) {
    const absl::StatusOr<TimePoint> start_time = read_directory_start_time_();
    if (!start_time.ok()) return absl::FailedPreconditionError(start_time.status().message());
    // `entry` was read after the previous answer.
    may_be_stale = previous_answer_time < *start_time + kRecordRepairTime;
    if (may_be_stale) repair_end_time_ = *start_time + kRecordRepairTime;
  }
  if (may_be_stale) {
    return absl::FailedPreconditionError(
        fmt::format("the directory may have been restored just now, so the running hosts get {} to "
                    "repair it",
                    FormatDuration(kRecordRepairTime)));
  }
  return absl::OkStatus();
}

}  // namespace cutover
