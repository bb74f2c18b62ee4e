#include <fmt/format.h>

#include <set>

#include "drain/drain_fixture.h"

namespace cutover {
namespace {

constexpr int kHostCount = 8;
constexpr uint64_t kCapacityBytes = 256 * kMiB;

// Random operator commands and faults, then healing, after which a drain must complete.
class DrainPropertyTest : public DrainFixture, public testing::WithParamInterface<int> {
 protected:
  std::string DrawHost() { return fmt::format("r0h{}", random_.DrawBelow(kHostCount)); }

  void CreateRandomVms() {
    for (int index = 0; index < 40; ++index) {
      const std::string group = random_.DrawBool(0.3) ? fmt::format("g{}", index / 4) : "";
      if (fleet_.CreateVm(DrawHost(), kMiB << random_.DrawBelow(6), group).ok()) ++vm_count_;
    }
  }

  void SendRandomUpdate() {
    const auto action = static_cast<Update::Action>(random_.DrawBelow(4));
    UpdateDrains(action, 0, action == Update::ACTION_CANCEL ? v1::DrainSettings() : settings_);
  }

  void RunRandomStep() {
    const std::string host = DrawHost();
    settings_.set_max_in_flight(1 + random_.DrawBelow(8));
    switch (random_.DrawBelow(8)) {
      case 0:
      case 1:
        StartDrain(SelectHosts({host, DrawHost()}));
        break;
      case 2:
        SendRandomUpdate();
        break;
      case 3:
      case 4:
        ASSERT_TRUE(fleet_.SetCordon({host}, false).ok());
        break;
      case 5:
        fleet_.GetHost(host).is_partitioned = random_.DrawBool(0.5);
        break;
      case 6:
        fleet_.SetDirectoryFault(static_cast<MemoryStore::Fault>(1 + random_.DrawBelow(2)));
        RunAndCheck(1s);
        fleet_.SetDirectoryFault(MemoryStore::Fault::kNone);
        break;
      default:
        RestartSafeHosts();
    }
  }

  // As an operator would, from the directory's view alone.
  void RestartSafeHosts() {
    std::vector<std::string> safe_names;
    bool is_listed = false;
    fleet_.GetClient().ListHosts([&](const auto& hosts) {
      for (const HostMaintenanceStatus& host : hosts.value()) {
        if (host.is_safe_to_reboot) safe_names.push_back(host.name);
      }
      is_listed = true;
    });
    fleet_.RunUntil([&] { return is_listed; });
    for (const std::string& name : safe_names) {
      EXPECT_EQ(CountVms(name), 0) << name;
      fleet_.StartHost(name, {.capacity_bytes = kCapacityBytes});
    }
  }

  void RunAndCheck(Duration duration) {
    EXPECT_FALSE(fleet_.RunUntil([&] { return !IsFleetValid(); }, duration));
  }

  // No host is overcommitted or holds two VMs of one group, and each VM has one owner.
  bool IsFleetValid() const {
    size_t owned_count = 0;
    for (const auto& [name, host] : fleet_.GetHosts()) {
      uint64_t used_bytes = 0;
      std::set<std::string> groups;
      for (const auto& [id, vm] : host->vms) {
        const std::string& group = vm.first.anti_affinity_group();
        if (!group.empty() && !groups.insert(group).second) return false;
        used_bytes += vm.first.memory_bytes();
        if (vm.second != Residency::kIncoming) ++owned_count;
      }
      if (used_bytes > kCapacityBytes) return false;
    }
    return owned_count == vm_count_;
  }

  Random random_{static_cast<uint64_t>(GetParam())};
  size_t vm_count_ = 0;
};

TEST_P(DrainPropertyTest, OverlappingDrainsConvergeAfterFaults) {
  fleet_.AddRack(0, kHostCount, {.capacity_bytes = kCapacityBytes});
  CreateRandomVms();
  fleet_.should_abort = [&](const auto&) { return random_.DrawBool(0.01); };
  for (int step = 0; step < 40; ++step) {
    RunRandomStep();
    RunAndCheck(FromSeconds(random_.DrawExponential(0.3)));
  }

  fleet_.should_abort = nullptr;
  for (const auto& [name, host] : fleet_.GetHosts()) {
    host->is_partitioned = false;
    if (name <= "r0h2") continue;
    ASSERT_TRUE(fleet_.SetCordon({name}, false).ok());
  }
  UpdateDrains(Update::ACTION_RESUME);
  const uint64_t first_id = StartDrain(SelectHosts({"r0h0", "r0h1"}));
  const uint64_t second_id = StartDrain(SelectHosts({"r0h1", "r0h2"}));
  EXPECT_EQ(WaitForDrain(first_id).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(WaitForDrain(second_id).state(), v1::DRAIN_STATE_COMPLETED);
  EXPECT_EQ(CountVms("r0h0") + CountVms("r0h1") + CountVms("r0h2"), 0);
  EXPECT_TRUE(IsFleetValid());
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrainPropertyTest, testing::Range(1, 101));

}  // namespace
}  // namespace cutover
