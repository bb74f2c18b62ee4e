#include "drain/rollout/member_watcher.h"

#include <algorithm>
#include <utility>

namespace cutover {

MemberWatcher::MemberWatcher(KeyValueStore& store, std::function<void()> on_change)
    : store_(store), on_change_(std::move(on_change)) {}

MemberWatcher::UsageOrder MemberWatcher::GetUsageOrder(const records::HostUsage& usage) {
  return {usage.incarnation(), usage.directive_generation(), usage.safe_cordon_generation()};
}

void MemberWatcher::SetSnapshot(const RolloutSnapshot& snapshot) {
  // Revisions of different generations cannot be compared.
  const GenerationId generation_id = snapshot.fleet.GetGeneration().id;
  if (std::exchange(generation_id_, generation_id) != generation_id) hosts_.clear();
  for (const auto& [name, member] : snapshot.members) {
    if (!IsInProgress(member)) {
      hosts_.erase(name);
      continue;
    }
    const HostEntry& entry = snapshot.fleet.GetHost(name);
    WatchedHost& host = hosts_[name];
    host.usage_order = std::max(host.usage_order, GetUsageOrder(entry.usage));
    host.member_revision = std::max(host.member_revision, snapshot.member_revisions.at(name));
    if (host.usage_watch == nullptr) {
      host.usage_watch = store_.Watch(
          GetUsageKey(name), std::bind_front(&MemberWatcher::OnUsage, this, std::ref(host)));
    }
    if (host.member_watch == nullptr && entry.view.record.has_health_command() &&
        HasRebooted(snapshot.rollout, member, entry.view.record)) {
      host.member_watch =
          store_.Watch(GetRolloutMemberKey(name),
                       std::bind_front(&MemberWatcher::OnMember, this, std::ref(host)));
    }
  }
}

void MemberWatcher::OnUsage(WatchedHost& host, const std::optional<KeyValue>& entry) {
  if (!entry) return;
  const auto usage = ParseRecord<records::HostUsage>(entry->key, entry->value);
  if (!usage.ok() || GetUsageOrder(*usage) <= host.usage_order) return;
  host.usage_order = GetUsageOrder(*usage);
  on_change_();
}

void MemberWatcher::OnMember(WatchedHost& host, const std::optional<KeyValue>& entry) {
  if (!entry || entry->revision <= host.member_revision) return;
  host.member_revision = entry->revision;
  on_change_();
}

}  // namespace cutover
