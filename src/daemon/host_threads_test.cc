#include <gtest/gtest.h>

#include <array>
#include <cstdint>
#include <future>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "daemon/test_loopback_host.h"

namespace cutover {
namespace {

constexpr std::array<VmId, 2> kVms = {VmId{1}, VmId{2}};
constexpr size_t kHostCount = 3;
constexpr int kRoundCount = 8;
constexpr PageIndex kPageCount = 2048;
constexpr int kStoresPerTick = 16;
// It only bounds a failing test.

// Each VM makes the same calls in the same order, so these numbers are the same in both.
constexpr PortNumber kOfferedPort = 1;
constexpr PortNumber kBoundPort = 2;
constexpr GrantRef kGrant = 1;
constexpr MappingHandle kMapping = 1;

enum Command : uint8_t { kOffer, kStart, kStop };
enum Register : uint8_t {
  kStoreCount,
  kSentSequence,
  kSeenSequence,
  kCompletedSequence,
  kIsStopped
};

MutableByteSpan GetBytes(uint64_t& value) {
  return {reinterpret_cast<uint8_t*>(&value), sizeof(value)};
}

// Each tick increments counters in the VM's own pages. Meanwhile the VM writes a sequence number to
// page 0 of its peer and notifies it, again and again, and the peer records the number that it
// sees.
class ExchangeProgram final : public GuestProgram {
 public:
  void OnSignal(Vcpu& vcpu, Cookie value) override {
    const VmId peer = kVms.at(vcpu.GetVmId() == kVms[0] ? 1 : 0);
    if (value[0] == kOffer) {
      EXPECT_EQ(vcpu.AllocatePort(peer).value, kOfferedPort);
      EXPECT_EQ(vcpu.Grant(peer, 0, true).value, kGrant);
    } else if (value[0] == kStart) {
      EXPECT_EQ(vcpu.Bind(peer, kOfferedPort, {}).value, kBoundPort);
      EXPECT_EQ(vcpu.Map(peer, kGrant, {1, 0}).value, kMapping);
      vcpu.SetTimer(vcpu.GetTime());
    } else {
      vcpu.GetRegisters()[kIsStopped] = 1;
    }
  }

  void OnTimer(Vcpu& vcpu) override {
    VcpuRegisters& registers = vcpu.GetRegisters();
    if (registers[kIsStopped] != 0) return;
    for (int index = 0; index < kStoresPerTick && !vcpu.IsThrottled(); ++index) {
      const uint64_t address = (1 + registers[kStoreCount]++ * 7 % (kPageCount - 1)) * kPageSize;
      uint64_t counter = 0;
      vcpu.Load(address, GetBytes(counter));
      ++counter;
      vcpu.Store(address, GetBytes(counter));
    }
    vcpu.SetTimer(vcpu.GetTime() + 2ms);
  }

  void OnInterrupt(Vcpu& vcpu) override {
    std::vector<PortNumber> ports;
    vcpu.TakePending(ports, nullptr);
    uint64_t& seen_sequence = vcpu.GetRegisters()[kSeenSequence];
    const uint64_t previous_sequence = seen_sequence;
    vcpu.Load(0, GetBytes(seen_sequence));
    EXPECT_GE(seen_sequence, previous_sequence);
  }

  void OnCompletions(Vcpu& vcpu, std::span<const Completion> completions) override {
    for (const Completion& completion : completions) HandleCompletion(vcpu, completion);
  }

  // cookie[0] is 1 for the last call of an exchange, and cookie[1] is its sequence number.
  void HandleCompletion(Vcpu& vcpu, const Completion& completion) {
    EXPECT_TRUE(completion.result.IsOk()) << GetResultName(completion.result.code);
    if (completion.cookie[0] == 0) return;
    VcpuRegisters& registers = vcpu.GetRegisters();
    EXPECT_EQ(completion.cookie[1], registers[kSentSequence]);
    registers[kCompletedSequence] = completion.cookie[1];
    if (registers[kIsStopped] != 0) return;
    uint64_t sequence = ++registers[kSentSequence];
    EXPECT_TRUE(vcpu.WriteGrant(kMapping, 0, GetBytes(sequence), {}).IsOk());
    EXPECT_TRUE(vcpu.Notify(kBoundPort, {1, sequence}).IsOk());
  }

  void OnWritable(Vcpu& /*vcpu*/) override {}
};

class HostThreadsTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < kHostCount; ++index) {
      hosts_.push_back(
          std::make_unique<LoopbackHost>(fleet_, "host" + std::to_string(index), program_));
    }
    for (size_t vm = 0; vm < kVms.size(); ++vm) {
      GetOwner(vm).CreateVm(kVms.at(vm), uint64_t{kPageCount} * kPageSize);
    }
  }

  LoopbackHost& GetOwner(size_t vm) { return *hosts_[owners_.at(vm)]; }

  void SignalVms(Command command) {
    for (size_t vm = 0; vm < kVms.size(); ++vm) {
      GetOwner(vm).Call([&](Host& host) { host.SignalVm(kVms.at(vm), {command, 0}); });
    }
  }

  // All zero until the VM is past the gate.
  VcpuRegisters ReadRegisters(size_t vm) {
    return GetOwner(vm).Call(
        [&](Host& host) { return host.InspectVm(kVms.at(vm)).value_or(VmInspection()).registers; });
  }

  uint64_t SumCounters(size_t vm) {
    return GetOwner(vm).Call([&](Host& host) {
      const std::shared_ptr<const GuestMemory> memory = host.InspectVm(kVms.at(vm)).value().memory;
      uint64_t sum = 0;
      for (uint64_t page = 1; page < kPageCount; ++page) {
        uint64_t counter = 0;
        memory->Read(page * kPageSize, GetBytes(counter));
        sum += counter;
      }
      return sum;
    });
  }

  std::future<v1::AttemptSummary> StartMigration(size_t vm, size_t destination) {
    const auto promise = std::make_shared<std::promise<v1::AttemptSummary>>();
    std::future<v1::AttemptSummary> summary = promise->get_future();
    GetOwner(vm).Call([&](Host& host) {
      EXPECT_EQ(host.StartMigration(kVms.at(vm), hosts_[destination]->GetRef(), {},
                                    [promise](const auto& result) { promise->set_value(result); }),
                absl::OkStatus());
    });
    return summary;
  }

  // Moves both VMs at once, and returns how many attempts completed. On a starved machine an
  // attempt may time out, which leaves the VM on its source.
  int MigrateVms(const std::array<size_t, 2>& destinations) {
    std::array summaries = {StartMigration(0, destinations[0]), StartMigration(1, destinations[1])};
    int completed_count = 0;
    for (size_t vm = 0; vm < kVms.size(); ++vm) {
      CUTOVER_CHECK(summaries.at(vm).wait_for(kLoopbackTimeout) == std::future_status::ready);
      if (summaries.at(vm).get().outcome() != v1::MIGRATION_OUTCOME_COMPLETED) continue;
      owners_.at(vm) = destinations.at(vm);
      ++completed_count;
    }
    return completed_count;
  }

  bool WaitForExchanges() {
    const std::array initial = {ReadRegisters(0), ReadRegisters(1)};
    return WaitUntil([&] {
      return ReadRegisters(0)[kCompletedSequence] > initial[0][kSentSequence] &&
             ReadRegisters(1)[kCompletedSequence] > initial[1][kSentSequence];
    });
  }

  LoopbackFleet fleet_;
  ExchangeProgram program_;
  std::vector<std::unique_ptr<LoopbackHost>> hosts_;
  std::array<size_t, 2> owners_ = {0, 1};
};

TEST_F(HostThreadsTest, BusyVmsMigrateBackAndForthAndLoseNothing) {
  SignalVms(kOffer);
  SignalVms(kStart);
  ASSERT_TRUE(WaitForExchanges());
  int completed_count = 0;
  for (size_t round = 0; round < kRoundCount; ++round) {
    // The strides make the VMs swap hosts, share a host and separate again.
    completed_count += MigrateVms(
        {(owners_[0] + 1 + round % 2) % kHostCount, (owners_[1] + 1 + round / 2 % 2) % kHostCount});
    ASSERT_TRUE(WaitForExchanges());
  }
  SignalVms(kStop);

  EXPECT_GT(completed_count, 0);
  for (size_t vm = 0; vm < kVms.size(); ++vm) {
    EXPECT_TRUE(WaitUntil([&] {
      const VcpuRegisters sender = ReadRegisters(vm);
      return sender[kCompletedSequence] == sender[kSentSequence] &&
             ReadRegisters(1 - vm)[kSeenSequence] == sender[kSentSequence];
    }));
    EXPECT_EQ(SumCounters(vm), ReadRegisters(vm)[kStoreCount]);
  }
}

}  // namespace
}  // namespace cutover
