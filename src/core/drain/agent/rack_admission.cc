#include "drain/agent/rack_admission.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "directory/records/vm_attributes.h"
#include "drain/scheduler/candidate_racks.h"

namespace cutover {
namespace {

constexpr size_t kPageHostCount = 128;
constexpr Duration kDirectoryTimeout = 5s;
// Callers ask again far more often.
constexpr Duration kCallTimeout = 1s;
// Bounds what the listings cost the directory: a fleet of 2,000 hosts is read once in 20 s.
constexpr Duration kListLifetimePerHost = 10ms;
// A conflict ends if the other VM has just left, or if it also waits for admission. Then the VM
// with the higher id is refused first. Both times are below the source's silence timeout.
constexpr Duration kShortConflictTimeout = 300ms;
constexpr Duration kLongConflictTimeout = 900ms;
constexpr Duration kRereadInterval = 50ms;

}  // namespace

RackAdmission::RackAdmission(StoreClient& store, const records::HostRecord& self,
                             std::function<void()> on_change)
    : store_(store),
      self_name_(self.ref().name()),
      rack_(self.has_rack() ? std::optional(self.rack()) : std::nullopt),
      on_change_(std::move(on_change)) {}

absl::Status RackAdmission::Admit(const v1::VmSpec& spec, bool is_published) {
  if (!rack_ || !HasRackScope(spec)) return absl::OkStatus();
  const TimePoint now = store_.GetTimers().Now();
  Check& check = checks_[spec.id()];
  if (check.spec.anti_affinity_group() != spec.anti_affinity_group()) {
    check = {.spec = spec, .start_time = now};
    expiry_timer_.StartNoLaterThan(now + kCallTimeout);
    on_change_();
  }
  check.call_time = now;
  if (const std::optional<absl::Status> result = check.result) {
    checks_.erase(spec.id());
    on_change_();
    return *result;
  }
  if (check.start_time >= list_expiry_time_) {
    if (listing_ == nullptr) ReadHostPage("", {}, 0);
  } else if (is_published && check.read == nullptr && now >= check.read_time) {
    ReadRack(check);
  }
  return absl::AbortedError(
      fmt::format("host {} is reading the anti-affinity groups of its rack", self_name_));
}

void RackAdmission::AddPendingGroups(std::set<std::pair<std::string, uint64_t>>& groups) const {
  for (const auto& [id, check] : checks_) groups.emplace(check.spec.anti_affinity_group(), id);
}

// Pages keep each step short on the host loop.
void RackAdmission::ReadHostPage(const std::string& first_name, std::set<std::string> names,
                                 size_t host_count) {
  SnapshotQuery query;
  query.AddHostPage(first_name, kPageHostCount);
  const auto on_read = [this, names = std::move(names),
                        host_count](const absl::StatusOr<DrainSnapshot>& page) mutable {
    const RequestHandle finished = std::exchange(listing_, nullptr);
    if (!page.ok()) {
      for (auto& [id, check] : checks_) check.result = page.status();
      return;
    }
    for (const auto& [name, host] : page->hosts) {
      if (host.GetRack() == rack_ && name != self_name_) names.insert(name);
    }
    host_count += page->hosts.size();
    if (page->hosts.size() >= kPageHostCount) {
      // '!' sorts before every character of a name.
      return ReadHostPage(page->hosts.rbegin()->first + "!", std::move(names), host_count);
    }
    host_names_ = std::move(names);
    list_expiry_time_ =
        store_.GetTimers().Now() + (static_cast<int64_t>(host_count + 1) * kListLifetimePerHost);
  };
  listing_ = ReadSnapshot(store_, query, {}, kDirectoryTimeout, on_read);
}

void RackAdmission::ReadRack(Check& check) {
  SnapshotQuery query{.is_logged = true};
  for (const std::string& name : host_names_) query.AddHost(name);
  check.read = ReadSnapshot(store_, query, {}, kDirectoryTimeout,
                            [this, &check](const auto& snapshot) { Decide(check, snapshot); });
}

void RackAdmission::Decide(Check& check, const absl::StatusOr<DrainSnapshot>& snapshot) {
  const RequestHandle finished = std::exchange(check.read, nullptr);
  if (!snapshot.ok()) {
    check.result = snapshot.status();
    return;
  }
  const auto groups = std::make_shared<RackGroups>();
  for (const auto& [name, host] : snapshot->hosts) AddRackGroups(host, *groups);
  const auto [begin, end] = groups->equal_range(check.spec.anti_affinity_group());
  const bool has_lowest_id =
      std::all_of(begin, end, [&](const auto& member) { return member.second >= check.spec.id(); });
  const absl::Status status =
      HostCapacity{.pool = check.spec.pool(), .capacity_bytes = UINT64_MAX, .rack_groups = groups}
          .Admit(check.spec, self_name_);
  const TimePoint now = store_.GetTimers().Now();
  check.first_conflict_time = std::min(check.first_conflict_time, now);
  check.read_time = now + kRereadInterval;
  if (status.ok() || now - check.first_conflict_time >=
                         (has_lowest_id ? kLongConflictTimeout : kShortConflictTimeout)) {
    check.result = status;
  }
}

void RackAdmission::DropAbandonedChecks() {
  const TimePoint now = store_.GetTimers().Now();
  const auto is_abandoned = [&](const auto& entry) {
    return now - entry.second.call_time >= kCallTimeout;
  };
  if (std::erase_if(checks_, is_abandoned) > 0) on_change_();
  if (!checks_.empty()) expiry_timer_.StartAfter(kCallTimeout);
}

}  // namespace cutover
