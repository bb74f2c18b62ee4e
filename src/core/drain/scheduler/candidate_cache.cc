#include "drain/scheduler/candidate_cache.h"

#include <algorithm>
#include <utility>

#include "drain/scheduler/candidate_racks.h"

namespace cutover {
namespace {

constexpr size_t kPageHostCount = 128;

}  // namespace

CandidateCache::CandidateCache(StoreClient& store, std::string self_name)
    : store_(store), self_name_(std::move(self_name)) {}

void CandidateCache::Refresh(const std::set<std::string>& named_hosts,
                             const PatchLevel& source_level, Duration timeout,
                             DirectoryStatusCallback done) {
  const TimePoint start_time = store_.GetTimers().Now();
  const auto on_read = [=, this, done = std::move(done)](absl::StatusOr<DrainSnapshot> snapshot) {
    const DirectoryStatusCallback callback = done;
    if (snapshot.ok()) {
      Store(*snapshot, source_level);
      read_time_ = start_time;
      has_whole_fleet_ = page_start_.empty() && next_page_start_.empty();
    }
    request_ = nullptr;
    callback(snapshot.status());
  };
  const auto on_page = [=, this](absl::StatusOr<DrainSnapshot> page) {
    if (!page.ok()) {
      on_read(std::move(page));
      return;
    }
    // '!' sorts before every character of a name.
    next_page_start_ = page->hosts.size() < kPageHostCount ? "" : page->hosts.rbegin()->first + "!";
    SnapshotQuery rest;
    for (const std::string& name : named_hosts) {
      if (!page->hosts.contains(name)) rest.AddHost(name);
    }
    request_ = ReadSnapshot(store_, rest, *std::move(page), timeout, on_read);
  };
  SnapshotQuery query;
  query.AddHostPage(page_start_, kPageHostCount);
  request_ = ReadSnapshot(store_, query, {}, timeout, on_page);
}

bool CandidateCache::AdvancePage() {
  page_start_ = next_page_start_;
  return page_start_.empty();
}

std::string CandidateCache::QualifyReason(const std::string& no_fit_reason) const {
  if (!no_fit_reason.empty() && !delay_status_.ok()) return std::string(delay_status_.message());
  if (no_fit_reason.empty() || has_whole_fleet_) return no_fit_reason;
  return (candidates_.empty() ? "no uncordoned host was found that can take it"
                              : no_fit_reason + ", among the hosts that were read last") +
         "; 'cutover drain --dry-run' gives the causes for the whole fleet";
}

Candidate* CandidateCache::FindCandidate(const std::string& name) {
  const auto found = std::ranges::find(
      candidates_, name, [](const Candidate& candidate) -> auto& { return candidate.host.name; });
  return found == candidates_.end() ? nullptr : &*found;
}

void CandidateCache::ReserveOutgoing(const LocalVms& vms) {
  for (const LocalVm& vm : vms.ListVms()) {
    if (vm.residency != Residency::kOutgoing) continue;
    if (Candidate* candidate = FindCandidate(vm.destination)) candidate->Reserve(*vm.spec);
  }
}

void CandidateCache::Store(const DrainSnapshot& snapshot, const PatchLevel& source_level) {
  candidates_.clear();
  delay_status_ = snapshot.CheckNoRecordIsDelayed();
  for (const auto& [name, host] : snapshot.hosts) {
    std::optional<Candidate> candidate = host.ToCandidate(source_level);
    if (!candidate || name == self_name_) continue;
    candidates_.push_back(*std::move(candidate));
    const size_t index = store_.GetRandom().DrawBelow(candidates_.size());
    if (index + 1 < candidates_.size()) std::swap(candidates_[index], candidates_.back());
  }
  SetRackGroups(snapshot, candidates_);
}

}  // namespace cutover
