#include "directory/recovery/name_conflict.h"

#include <set>
#include <utility>

namespace cutover {
namespace {

constexpr Duration kPollInterval = 1s;

}  // namespace

void AddDeadPredecessor(const records::HostRecord& predecessor, records::HostRecord& record) {
  std::set incarnations(record.dead_incarnations().begin(), record.dead_incarnations().end());
  incarnations.insert(predecessor.dead_incarnations().begin(),
                      predecessor.dead_incarnations().end());
  incarnations.insert(predecessor.ref().incarnation());
  while (std::ssize(incarnations) > kMaxDeadIncarnations) incarnations.erase(incarnations.begin());
  record.mutable_dead_incarnations()->Assign(incarnations.begin(), incarnations.end());
}

NameConflict::NameConflict(StoreClient& client, const ReportSource& source, HostView& self,
                           Options options)
    : client_(client),
      source_(source),
      self_(self),
      options_(std::move(options)),
      poll_timer_(client.GetTimers(), [this] { Poll(); }) {}

void NameConflict::OnOwnRecord(const std::optional<HostView>& stored) {
  const bool was_name_requested =
      !std::exchange(has_withdrawn_request_, false) && IsNameRequested();
  stored_ = stored;
  if (IsNameRequested() && !was_name_requested) {
    ReportDetection(/*is_owner=*/true);
    if (source_.ListCopies().empty()) return options_.on_empty(/*is_owner=*/true);
  }
  Poll();
}

bool NameConflict::CanOutlive(const HostView& stored) const {
  const uint64_t incarnation = stored.record.ref().incarnation();
  if (incarnation <= self_.record.ref().incarnation()) return false;
  return self_.IsFenced(incarnation) || (IsUnknownTo(stored) && !source_.ListCopies().empty());
}

// The list of `stored` says nothing about incarnations below its first one.
bool NameConflict::IsUnknownTo(const HostView& stored) const {
  const uint64_t incarnation = self_.record.ref().incarnation();
  const auto& dead = stored.record.dead_incarnations();
  return !dead.empty() && dead[0] < incarnation &&
         incarnation < stored.record.ref().incarnation() && !stored.ListsAsDead(incarnation);
}

bool NameConflict::IsNameRequested() const {
  return stored_ && stored_->record.is_name_requested() &&
         stored_->record.registration_id() == self_.record.registration_id();
}

void NameConflict::Poll() {
  if (IsNameRequested()) {
    // The other daemon may have ended since its request. If not, it repeats it.
    if (source_.ListCopies().empty()) WriteRequest(false);
  } else if (stored_ && (IsUnknownTo(*stored_) || CanOutlive(*stored_))) {
    PollForName();
  } else {
    return;
  }
  poll_timer_.StartAfter(kPollInterval);
}

void NameConflict::PollForName() {
  if (!CanOutlive(*stored_)) return options_.on_empty(/*is_owner=*/false);
  ReportDetection(/*is_owner=*/false);
  if (stored_->is_fenced || self_.IsFenced(stored_->record.ref().incarnation()) ||
      (options_.is_proved_dead && options_.is_proved_dead(stored_->record))) {
    AddDeadPredecessor(stored_->record, self_.record);
    return options_.on_name_released();
  }
  if (!stored_->record.is_name_requested()) WriteRequest(true);
}

void NameConflict::ReportDetection(bool is_owner) {
  const uint64_t id = stored_->record.registration_id();
  if (std::exchange(reported_registration_id_, id) != id) options_.on_detected(is_owner);
}

void NameConflict::WriteRequest(bool is_name_requested) {
  if (write_ != nullptr) return;
  const auto update = [id = stored_->record.registration_id(),
                       is_name_requested](const std::optional<KeyValue>& entry) {
    absl::StatusOr<HostView> host = DecodeHost(entry.value_or(KeyValue()));
    if (!host.ok() || host->record.registration_id() != id ||
        host->record.is_name_requested() == is_name_requested) {
      return StoreClient::KeyUpdate::Keep();
    }
    host->record.set_is_name_requested(is_name_requested);
    return StoreClient::KeyUpdate::Put(EncodeHost(*host));
  };
  write_ = client_.UpdateKey(
      GetHostKey(self_.record.ref().name()), {}, update, kNoTimeout,
      [this, is_name_requested](const absl::StatusOr<std::optional<KeyValue>>& entry) {
        const RequestHandle finished = std::exchange(write_, nullptr);
        // The watch may skip the record between this write and the repeated request.
        if (entry.ok() && !is_name_requested) has_withdrawn_request_ = true;
      });
}

}  // namespace cutover
