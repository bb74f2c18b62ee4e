#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "cutover/internal/rollout_records.pb.h"
#include "directory/records/vm_directory.h"
#include "directory/store/store_client.h"
#include "drain/drain_snapshot.h"

// The rollout's keys and records. journal/rollouts.md has the design.
namespace cutover {

inline constexpr std::string_view kRolloutKey = "/cutover/rollout/record";
inline constexpr std::string_view kRolloutDriverKey = "/cutover/rollout/driver";
// Empty. Each step of a driver compares and rewrites it, so two drivers' steps never interleave.
inline constexpr std::string_view kRolloutSequenceKey = "/cutover/rollout/sequence";
inline constexpr std::string_view kRolloutMemberKeyPrefix = "/cutover/rollout/hosts/";

std::string GetRolloutMemberKey(std::string_view host_name);

// The order of two copies of one record, which holds across a restore of the directory.
bool IsNewer(const records::RolloutRecord& first, const records::RolloutRecord& second);
bool IsNewer(const records::RolloutMember& first, const records::RolloutMember& second);

// True if it is completed or cancelled.
bool HasEnded(const records::RolloutRecord& rollout);

// True if the rollout's hosts or racks include `host`, even if that has joined the fleet since.
bool IsSelected(const records::RolloutRecord& rollout, const records::HostRecord& host);

// Sets the state, its time and `detail`, and clears the marks of an earlier failure.
void SetMemberState(records::RolloutMember& member, v1::RolloutHostState state, int64_t now_unix_ms,
                    std::string detail = "");

// True from the start of its drain until it is back in service or has failed.
bool IsInProgress(const records::RolloutMember& member);
// True if its command has started and has not failed, and it has yet to return.
bool IsExpectedBack(const records::RolloutMember& member);

const std::string& GetBootId(const records::HostRecord& host);
// True if `host` is from after the reboot that `member` awaits.
bool HasRebooted(const records::RolloutRecord& rollout, const records::RolloutMember& member,
                 const records::HostRecord& host);
// True if `host`, a later incarnation, has found no record that the member's command completed.
bool IsCommandIncomplete(const records::RolloutMember& member, const records::HostRecord& host);

// True if the host is cordoned, and only a rollout has asked for that.
bool HasRolloutCordon(const HostEntry& host);

// Those of `vms` that will never run again.
std::vector<v1::RolloutLostVm> ListLostVms(const std::vector<VmView>& vms);

// The records of one generation, which need not be from one revision.
struct RolloutSnapshot {
  // Its id is 0 if no rollout has been started.
  records::RolloutRecord rollout;
  Revision rollout_revision = 0;
  Revision sequence_revision = 0;
  // The store's revision before any other record was read.
  Revision read_revision = 0;
  records::RolloutDriverRecord driver;
  // As they are stored, so some may be of earlier rollouts.
  std::map<std::string, records::RolloutMember> members;
  std::map<std::string, Revision> member_revisions;
  // Every host, and the reports of those that the rollout is draining.
  DrainSnapshot fleet;

  // The hosts that the rollout covers, each with its record or a new one.
  std::map<std::string, records::RolloutMember> ListMembers() const;
};

// It has StoreClient's rules for threads, handles and callbacks. `timeout` is per transaction.
[[nodiscard]] RequestHandle ReadRolloutSnapshot(StoreClient& store, Duration timeout,
                                                ResultCallback<RolloutSnapshot> done);

}  // namespace cutover
