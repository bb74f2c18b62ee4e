// Views that another reader of the directory passes to a host.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

using OfferedViewTest = TranscriptTest;

TEST_F(OfferedViewTest, ViewOfARestoredDirectoryDoesNotEndTheChannelsOfALiveVm) {
  // What a backup shows if a fence reaches it before the hosts start a new generation.
  VmView view = GetWorld().ReadVm(guest_).value();
  view.is_owner_fenced = true;
  ASSERT_TRUE(view.IsLost());
  ASSERT_THAT(Migrate(guest_, kDestination), IsCompleted());

  VirtualHost& host = GetHost(kPeerHost);
  host.GetProcess().Post([&host, view] { host.GetCore().OfferView(view); });
  RunFor(1s);
  EXPECT_THAT(Call(peer_, calls::Notify(peer_port_)), Succeeded());
}

}  // namespace
}  // namespace cutover::simulator
