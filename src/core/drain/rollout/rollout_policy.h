#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "drain/rollout/host_liveness.h"
#include "drain/rollout/rollout_records.h"

// What a rollout does next, as a function of the directory's records and the driver's probes.
namespace cutover {

// A host that has been silent for this long is taken to be down.
inline constexpr Duration kHostDownTimeout = 10s;
// How long a drain, or the whole rollout, waits for memory that nothing in progress will free.
inline constexpr Duration kNoRoomTimeout = 10s;

// What the driver knows besides the records. A new driver learns all of it again.
struct RolloutObservations {
  int64_t now_unix_ms = 0;
  // It is patched last, which saves a takeover.
  std::string driver_name;
  SilentHosts silent_hosts;
  // For how long each draining host has found no destination for any of its VMs.
  std::map<std::string, Duration> blocked_drains;
  // The waiting hosts whose VMs did not fit on the others, with the reason.
  std::map<std::string, std::string> unfit_hosts;
  // For how long no waiting host has fitted.
  Duration unfit_duration{};
  // The memory of the VMs that are not lost, by the directory's last list of them. A destination
  // publishes its usage later than the source, so a drain's plan can miss VMs that have just moved.
  uint64_t listed_vm_bytes = 0;
  // False unless `lost_vms` covers each host that has been fenced or has restarted.
  bool is_loss_checked = false;
  std::vector<v1::RolloutLostVm> lost_vms;
  // True if the driver has written back every member that a restore can have erased.
  bool has_restored_members = false;
  bool is_rebalanced = false;
};

// The commands that must follow a step's writes. A later step asks again for any that fails.
struct RolloutActions {
  std::vector<std::string> drained_hosts;
  std::vector<std::string> uncordoned_hosts;
  std::set<uint64_t> cancelled_drain_ids;
  bool needs_rebalance = false;
};

struct RolloutStep {
  // The records after the step.
  records::RolloutRecord rollout;
  std::map<std::string, records::RolloutMember> members;
  RolloutActions actions;
  // The hosts that the budget allows to start now, in order. Pass those that fit to StartMembers.
  std::vector<std::string> candidates;
  // True if `listed_vm_bytes` has held back a candidate.
  bool depends_on_vm_list = false;
  // True if hosts wait, and only because none of them fits.
  bool lacks_room = false;
  // For the operator, if the rollout runs and starts no host.
  std::string wait_reason;
};

RolloutStep DecideRolloutStep(const RolloutSnapshot& snapshot,
                              const RolloutObservations& observations);

void StartMembers(const std::vector<std::string>& names, int64_t now_unix_ms, RolloutStep& step);

// The memory of the VMs that the hosts own, by their latest usage.
uint64_t SumPublishedVmBytes(const DrainSnapshot& fleet);

// A host starts only once no host of an earlier turn can. One that stays cordoned is no use as a
// canary, and its VMs take the others' free memory for good.
enum class HostTurn : uint8_t { kFirst, kAfterCanaries, kLast };
HostTurn GetHostTurn(const HostEntry& host, bool is_canary);

// The first `count` of `waiting_names`, in the order of their patch: by turns from the racks that
// have the fewest of `busy_names`, so that neither an uplink nor a rack's VMs bear all of it, and
// in a rack the emptiest first, since the VMs of the first hosts move twice. `last_name` is last.
std::vector<std::string> OrderHosts(const DrainSnapshot& fleet,
                                    const std::vector<std::string>& waiting_names,
                                    const std::vector<std::string>& busy_names,
                                    const std::string& last_name, size_t count);

// `canary_duration` is the time that the canaries took.
Duration GetSoakDuration(const v1::RolloutSettings& settings, Duration canary_duration);

}  // namespace cutover
