// Probes between real hosts, each of which asks about kDestination.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

class HostProbeTest : public TranscriptTest {
 protected:
  bool RunProbe(uint32_t prober) {
    std::optional<bool> result;
    GetHost(prober).GetProcess().Post([&] {
      GetHost(prober).GetCore().ProbeHost(probe_,
                                          [&](bool is_reachable) { result = is_reachable; });
    });
    RunFor(2 * kProbeTimeout);
    return result.value();
  }

  void PartitionDestinationFrom(uint32_t host) {
    GetFabric().AddFault({&GetWorld().GetMachine(kDestination), &GetWorld().GetMachine(host)});
  }

  const HostProbe probe_{GetHost(kDestination).GetRef(), GetHost(kSource).GetRef()};
};

TEST_F(HostProbeTest, PausedHostIsUnreachableUntilItResumes) {
  for (const uint32_t prober : {kSource, kPeerHost}) {
    GetHost(kDestination).GetProcess().Pause();
    EXPECT_FALSE(RunProbe(prober));
    GetHost(kDestination).GetProcess().Resume();
    EXPECT_TRUE(RunProbe(prober));
  }
}

TEST_F(HostProbeTest, EveryProberSeesAPartitionFromTheSource) {
  PartitionDestinationFrom(kSource);
  for (const uint32_t prober : {kSource, kDestination, kPeerHost}) {
    EXPECT_FALSE(RunProbe(prober)) << prober;
  }
}

TEST_F(HostProbeTest, PartitionFromTheProberDoesNotCount) {
  PartitionDestinationFrom(kPeerHost);
  EXPECT_TRUE(RunProbe(kPeerHost));
}

TEST_F(HostProbeTest, ProberTakesTheRoleOfASilentSource) {
  GetHost(kSource).GetProcess().Pause();
  EXPECT_TRUE(RunProbe(kPeerHost));
  GetHost(kDestination).Kill();
  EXPECT_FALSE(RunProbe(kPeerHost));
}

}  // namespace
}  // namespace cutover::simulator
