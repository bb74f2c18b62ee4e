#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <iostream>
#include <optional>
#include <string>
#include <vector>

#include "rollout_simulation/rollout_fleet.h"

namespace cutover::simulator {

// An operator's commands on a RolloutFleet, whose hosts each have room for ten VMs.
class RolloutFixture : public testing::Test {
 protected:
  using Update = v1::UpdateRolloutRequest;

  static constexpr PageIndex kVmPageCount = 8;

  void StartFleet(uint32_t vms_per_host, RolloutFleetOptions options = {}) {
    options.capacity_bytes = uint64_t{10} * kVmPageCount * kPageSize;
    fleet_.emplace(options);
    for (uint32_t index = 0; index < options.host_count * vms_per_host; ++index)
      fleet_->GetTestbed().CreateVm(index % options.host_count, kVmPageCount);
    RunFor(1s);
    settings_.set_max_unavailable(2);
    settings_.set_soak_ms(2000);
    settings_.set_reboot_timeout_ms(60'000);
  }

  void TearDown() override {
    EXPECT_THAT(fleet_->GetTestbed().GetViolations().GetMessages(), testing::IsEmpty());
    if (HasFailure())
      std::cerr << fleet_->Call(&RolloutClient::GetRollout, v1::GetRolloutRequest())
                       .value_or(v1::RolloutStatus())
                       .DebugString();
  }

  World& GetWorld() { return fleet_->GetWorld(); }
  VirtualHost& GetHost(uint32_t index) { return GetWorld().GetHost(index); }

  // Also tracks the most hosts that were unavailable at once.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout = 600s) {
    const TimePoint deadline = GetWorld().Now() + timeout;
    while (!condition() && GetWorld().Now() < deadline) {
      GetWorld().RunFor(20ms);
      max_unavailable_count_ = std::max(max_unavailable_count_, fleet_->CountUnavailableHosts());
    }
    return condition();
  }
  void RunFor(Duration duration) {
    RunUntil([] { return false; }, duration);
  }

  v1::StartRolloutRequest CreateRequest(const std::vector<std::string>& hosts = {}) const {
    v1::StartRolloutRequest request;
    request.mutable_hosts()->Add(hosts.begin(), hosts.end());
    request.set_is_whole_fleet(hosts.empty());
    *request.mutable_settings() = settings_;
    return request;
  }

  v1::StartRolloutResponse StartRollout(const std::vector<std::string>& hosts = {}) {
    return fleet_->Call(&RolloutClient::StartRollout, CreateRequest(hosts)).value();
  }

  absl::Status UpdateRollout(Update::Action action) {
    Update request;
    request.set_action(action);
    return fleet_->Call(&RolloutClient::UpdateRollout, request).status();
  }

  v1::RolloutStatus GetStatus() {
    return fleet_->Call(&RolloutClient::GetRollout, v1::GetRolloutRequest()).value();
  }

  // Returns its state once it needs no driver.
  v1::RolloutState WaitUntilIdle() {
    EXPECT_TRUE(RunUntil([this] { return fleet_->ReadRollout().is_idle(); }));
    return fleet_->ReadRollout().state();
  }

  std::vector<uint32_t> ListHosts(v1::RolloutHostState state) {
    std::vector<uint32_t> indexes;
    for (uint32_t index = 0; index < GetWorld().GetHostCount(); ++index) {
      if (fleet_->ReadMember(index).state() == state) indexes.push_back(index);
    }
    return indexes;
  }

  uint32_t WaitForHost(v1::RolloutHostState state, size_t count = 1) {
    EXPECT_TRUE(RunUntil([&] { return ListHosts(state).size() >= count; }));
    return ListHosts(state).at(0);
  }

  // No drain can end while the hosts refuse VMs.
  void SetHostsRefuseVms(bool is_refusing) {
    for (uint32_t index = 0; index < GetWorld().GetHostCount(); ++index)
      GetHost(index).SetShortOfMemory(is_refusing);
  }

  // As an uncordon through a host of version 0.6.0 does, which knows nothing of patches.
  void ForceUncordon(uint32_t index) {
    VirtualDirectory& directory = GetWorld().GetDirectory();
    const std::string key = GetDirectiveKey(GetHost(index).GetName());
    HostEntry host{.directive = ParseRecord<records::HostDirective>(
                                    key, directory.GetDatabase().Get(key).value().value)
                                    .value()};
    host.EditDirective().clear_cordon_generation();
    host.directive.clear_drain_ids();
    directory.Execute(
        {.on_success = {StoreOperation::Put(key, host.directive.SerializeAsString())}},
        [](const auto& result) { EXPECT_TRUE(result.ok()); });
    RunFor(20ms);
  }

  uint32_t CountCommands() {
    uint32_t count = 0;
    for (uint32_t index = 0; index < GetWorld().GetHostCount(); ++index)
      count += fleet_->GetMachine(index).command_count;
    return count;
  }

  uint64_t CountRunningVms() {
    uint64_t count = 0;
    for (uint64_t id = 1; id <= fleet_->GetTestbed().GetVmCount(); ++id)
      count += fleet_->GetTestbed().FindOwner(VmId{id}) != nullptr ? 1 : 0;
    return count;
  }

  void ExpectEachHostIsPatchedOnce() {
    EXPECT_EQ(WaitUntilIdle(), v1::ROLLOUT_STATE_COMPLETED);
    for (uint32_t index = 0; index < GetWorld().GetHostCount(); ++index) {
      EXPECT_EQ(fleet_->ReadMember(index).state(), v1::ROLLOUT_HOST_STATE_PATCHED) << index;
      EXPECT_EQ(fleet_->GetMachine(index).patch_count, 1) << index;
    }
  }

  std::optional<RolloutFleet> fleet_;
  v1::RolloutSettings settings_;
  uint32_t max_unavailable_count_ = 0;
};

}  // namespace cutover::simulator
