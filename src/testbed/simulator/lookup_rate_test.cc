#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

constexpr size_t kPeerCount = 200;

// The guest has a channel to each of many VMs on one host.
class LookupRateTest : public TranscriptTest {
 protected:
  LookupRateTest() {
    while (peers_.size() < kPeerCount) {
      const VmId peer = peers_.emplace_back(CreateVm(kSpareHost, 1));
      const uint32_t port = Call(peer, calls::AllocatePort(guest_)).port();
      ports_.push_back(Call(guest_, calls::Bind(peer, port)).port());
    }
  }

  uint64_t CountLookups() {
    return GetHost(kSource).GetCore().GetCounters().Get(Counter::kRouteLookups);
  }

  std::vector<VmId> peers_;
  std::vector<uint32_t> ports_;
};

TEST_F(LookupRateTest, BriefSilenceCostsFewLookupsAndADeadHostsVmsAreAllFoundLost) {
  const uint64_t initial_count = CountLookups();
  const uint64_t fault = PartitionOneWay(kSpareHost, kSource);
  for (const uint32_t port : ports_) StartCall(guest_, calls::Notify(port));
  RunFor(250ms);
  GetFabric().RemoveFault(fault);
  RunFor(3s);
  EXPECT_GT(CountLookups(), initial_count);
  EXPECT_LT(CountLookups(), initial_count + kPeerCount / 2);

  GetHost(kSpareHost).Kill();
  GetWorld().FenceHost(kSpareHost);
  RunFor(5s);
  EXPECT_EQ(GetHost(kSource).GetCore().GetCounters().Get(Counter::kPeersLost), kPeerCount);
}

}  // namespace
}  // namespace cutover::simulator
