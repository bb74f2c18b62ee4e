#include "migration/reservation.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "migration/state_transfer.h"

namespace cutover {
namespace {

constexpr int kKeepalivesPerSilenceTimeout = 8;

}  // namespace

void Reservation::Start(const records::VmRecord& intent) {
  intent_record_ = intent.SerializeAsString();
  OnDestinationHeard();
}

absl::Status Reservation::CheckDestination() const {
  const MigrationContext& context = attempt_.GetContext();
  const HostRef& destination = attempt_.GetDestination();
  if (attempt_.GetLink().GetHost().incarnation > destination.incarnation) {
    return absl::UnavailableError(fmt::format("{} has restarted", destination.name));
  }
  if (context.timers.Now() - last_heard_ >= context.options.silence_timeout) {
    return absl::UnavailableError(fmt::format("{} does not answer", destination.name));
  }
  return absl::OkStatus();
}

Duration Reservation::GetKeepaliveInterval() const {
  return attempt_.GetContext().options.silence_timeout / kKeepalivesPerSilenceTimeout;
}

void Reservation::SendReserve() {
  wire::AttemptMessage message;
  message.set_kind(wire::AttemptMessage::RESERVE);
  *message.mutable_spec() = attempt_.GetSpec();
  message.set_state_version(GetStateVersion(attempt_.GetSpec()));
  message.set_record(intent_record_);
  message.set_is_paused(attempt_.GetContext().is_suspended);
  const bool is_accepted = intent_record_.empty();
  if (!is_accepted) {
    message.set_state_memory_bytes(
        attempt_.GetContext().vms.Find(attempt_.GetId().vm)->GetStateMemoryBytes());
  }
  attempt_.Send(std::move(message), Urgency::kBatched);
  const TimePoint now = attempt_.GetContext().timers.Now();
  const Duration keepalive = GetKeepaliveInterval();
  next_reserve_ =
      now + (is_accepted ? keepalive / 2 : std::min((now - last_heard_) / 2, keepalive));
}

}  // namespace cutover
