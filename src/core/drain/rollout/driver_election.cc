#include "drain/rollout/driver_election.h"

#include <utility>

#include "directory/recovery/generation.h"
#include "drain/rollout/rollout_records.h"

namespace cutover {
namespace {

constexpr Duration kHeartbeatInterval = 500ms;
constexpr Duration kTakeoverTimeout = 2s;
// The whole fleet reads the record about 100 times a second at most.
constexpr Duration kPollDelayPerHost = 40ms;

}  // namespace

DriverElection::DriverElection(StoreClient& store, HostRef self, uint32_t fleet_host_count,
                               std::function<void()> on_change)
    : store_(store),
      self_(std::move(self)),
      fleet_host_count_(fleet_host_count),
      on_change_(std::move(on_change)) {
  ScheduleRead(DrawPollDelay());
}

Duration DriverElection::DrawPollDelay() {
  return FromSeconds(ToSeconds(fleet_host_count_ * kPollDelayPerHost) *
                     store_.GetRandom().DrawFraction());
}

void DriverElection::Resign() {
  ScheduleRead(4 * kTakeoverTimeout);
  SetDriver(false);
}

void DriverElection::ScheduleRead(Duration delay) {
  step_ = store_.Schedule(delay, [this] {
    step_ = store_.Commit(
        {.on_success = {StoreOperation::Get(std::string(kRolloutDriverKey))}}, kTakeoverTimeout,
        [this](const auto& result) {
          if (result.ok()) return OnEntry(result->GetEntry(0));
          observed_revision_.reset();
          ScheduleRead(is_driver_ ? kHeartbeatInterval : kTakeoverTimeout + DrawPollDelay());
        });
  });
}

void DriverElection::OnEntry(const std::optional<KeyValue>& entry) {
  const Attachment attachment = store_.GetStore().GetAttachment();
  const Revision revision = entry ? entry->revision : 0;
  records::RolloutDriverRecord record;
  const bool is_own = entry && record.ParseFromString(entry->value) && record.host() == self_.name;
  // After a restore, only the driver knows the state of the hosts that are rebooting.
  if (is_driver_ && (is_own || written_generation_ != attachment.generation.id))
    return WriteRecord(revision);
  const bool awaits_driver =
      !attachment.generation.is_open &&
      store_.GetTimers().Now() < attachment.start_time + kMinRecoveryDuration;
  const std::optional<Revision> earlier_revision = std::exchange(observed_revision_, std::nullopt);
  if (!awaits_driver && (earlier_revision == revision || ((is_own || !entry) && !is_reluctant_)))
    return WriteRecord(revision);
  if (earlier_revision) {
    ScheduleRead(DrawPollDelay());
  } else {
    observed_revision_ = revision;
    ScheduleRead((is_reluctant_ ? 3 : 1) * kTakeoverTimeout);
  }
  SetDriver(false);
}

void DriverElection::WriteRecord(Revision expected_revision) {
  records::RolloutDriverRecord record;
  record.set_format_version(kRecordFormatVersion);
  record.set_host(self_.name);
  record.set_wait_reason(wait_reason_);
  const std::string key(kRolloutDriverKey);
  step_ = store_.Commit(
      {.compares = {Compare::RevisionEquals(key, expected_revision), RequireUnfenced(self_)},
       .on_success = {StoreOperation::Put(key, record.SerializeAsString())}},
      kTakeoverTimeout, [this](const absl::StatusOr<TransactionResult>& result) {
        ScheduleRead(kHeartbeatInterval);
        if (!result.ok() || !result->succeeded) return;
        written_generation_ = result->generation.id;
        SetDriver(true);
      });
}

void DriverElection::SetDriver(bool is_driver) {
  if (std::exchange(is_driver_, is_driver) != is_driver) on_change_();
}

}  // namespace cutover
