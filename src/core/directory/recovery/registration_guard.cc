#include "directory/recovery/registration_guard.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "directory/recovery/generation.h"
#include "directory/recovery/host_restoration.h"

namespace cutover {

absl::Status RegistrationGuard::CheckEntry(const std::optional<KeyValue>& entry,
                                           uint64_t local_incarnation, const Attachment& attachment,
                                           TimePoint now) {
  if (entry) {
    absl::StatusOr<HostView> host = DecodeHost(*entry);
    if (!host.ok()) return host.status();
    if (HasPendingSuccessor(*host, attachment, now)) {
      return absl::FailedPreconditionError(fmt::format(
          "an incarnation of this host after {} may still be running; its record returns to the "
          "restored directory within seconds",
          host->record.ref().incarnation()));
    }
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
  const Generation& generation = attachment.generation;
  if (!generation.is_open && !generation.is_cold_start &&
      now < attachment.start_time + kMinRecoveryDuration) {
    return absl::FailedPreconditionError(
        fmt::format("the directory may have been restored just now, so the running hosts get {} to "
                    "repair it",
                    FormatDuration(kMinRecoveryDuration)));
  }
  return absl::OkStatus();
}

}  // namespace cutover
