#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <vector>

#include "drain/rollout/rollout_records.h"

// The operator's changes and the status, as functions on a snapshot. An edit changes only
// `snapshot.rollout`. Unavailable means that the directory must recover first.
namespace cutover {

// A rollout that has not started, with the request's hosts and with each setting or its default.
absl::StatusOr<records::RolloutRecord> CreateRollout(const RolloutSnapshot& snapshot,
                                                     const v1::StartRolloutRequest& request,
                                                     int64_t now_unix_ms);

// True if `request` would join the latest rollout.
bool IsJoinable(const RolloutSnapshot& snapshot, const v1::StartRolloutRequest& request,
                int64_t now_unix_ms);

// `lost_vms` is needed only unless IsJoinable.
absl::StatusOr<v1::StartRolloutResponse> StartOrJoinRollout(
    RolloutSnapshot& snapshot, const v1::StartRolloutRequest& request,
    const std::vector<v1::RolloutLostVm>& lost_vms, int64_t now_unix_ms);

absl::StatusOr<v1::UpdateRolloutResponse> ApplyRolloutUpdate(
    RolloutSnapshot& snapshot, const v1::UpdateRolloutRequest& request, int64_t now_unix_ms);

absl::StatusOr<v1::RolloutStatus> DeriveRolloutStatus(const RolloutSnapshot& snapshot,
                                                      int64_t now_unix_ms);

}  // namespace cutover
