#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "drain/fake_fleet.h"

namespace cutover {

// An operator's commands on a FakeFleet.
class DrainFixture : public testing::Test {
 protected:
  using Update = v1::UpdateDrainsRequest;

  static v1::StartDrainRequest SelectHosts(const std::vector<std::string>& hosts) {
    v1::StartDrainRequest request;
    for (const std::string& host : hosts) request.add_hosts(host);
    return request;
  }

  static v1::StartDrainRequest SelectRack(uint32_t rack) {
    v1::StartDrainRequest request;
    request.add_racks(rack);
    return request;
  }

  // Uses `settings_`.
  uint64_t StartDrain(v1::StartDrainRequest request) {
    *request.mutable_settings() = settings_;
    return fleet_.Call(&DrainClient::StartDrain, request).value().id();
  }

  std::vector<uint64_t> UpdateDrains(Update::Action action, uint64_t id = 0,
                                     const v1::DrainSettings& settings = {}) {
    Update request;
    request.set_id(id);
    request.set_action(action);
    *request.mutable_settings() = settings;
    const v1::UpdateDrainsResponse reply = fleet_.Call(&DrainClient::UpdateDrains, request).value();
    return {reply.ids().begin(), reply.ids().end()};
  }

  v1::DrainStatus GetStatus(uint64_t id) {
    v1::GetDrainsRequest request;
    request.set_id(id);
    request.set_include_vms(true);
    return fleet_.Call(&DrainClient::GetDrains, request).value().drains(0);
  }

  v1::DrainStatus WaitForDrain(uint64_t id) {
    std::optional<absl::StatusOr<v1::DrainStatus>> result;
    fleet_.GetClient().WaitForDrain(id, nullptr, [&](const auto& status) { result = status; });
    fleet_.RunUntil([&] { return result.has_value(); });
    return result.value().value();
  }

  size_t CountVms(const std::string& host) { return fleet_.GetHost(host).vms.size(); }

  size_t CountAttempts(v1::MigrationOutcome outcome) const {
    return std::ranges::count(fleet_.GetHistory(), outcome, &v1::AttemptSummary::outcome);
  }

  FakeFleet fleet_;
  v1::DrainSettings settings_;
};

}  // namespace cutover
