#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <tuple>

#include "drain/rollout/rollout_records.h"

namespace cutover {

// Watches the hosts in progress for the changes that let a rollout advance: a host has become
// empty, has restarted, has applied a directive, or has a result of its health check. It belongs to
// the thread of `store`.
class MemberWatcher {
 public:
  MemberWatcher(KeyValueStore& store, std::function<void()> on_change);

  // Watches the hosts in progress in `snapshot`. `on_change` runs once for each such change, unless
  // a snapshot has shown it first.
  void SetSnapshot(const RolloutSnapshot& snapshot);

 private:
  // It rises with each change that the driver waits for, and not with a drain's progress.
  using UsageOrder = std::tuple<uint64_t, uint64_t, uint64_t>;

  struct WatchedHost {
    RequestHandle usage_watch;
    RequestHandle member_watch;
    // The highest that a watch or a snapshot has shown.
    UsageOrder usage_order;
    Revision member_revision = 0;
  };

  static UsageOrder GetUsageOrder(const records::HostUsage& usage);
  void OnUsage(WatchedHost& host, const std::optional<KeyValue>& entry);
  void OnMember(WatchedHost& host, const std::optional<KeyValue>& entry);

  KeyValueStore& store_;
  std::function<void()> on_change_;
  GenerationId generation_id_ = 0;
  std::map<std::string, WatchedHost> hosts_;
};

}  // namespace cutover
