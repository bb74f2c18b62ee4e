// A host before version 0.6.0 speaks the same protocol version, and omits fields of a migration.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

using testing::HasSubstr;

class UnsupportedVersionTest : public TranscriptTest {
 protected:
  // Replaces each packet from `from` to `to` for one of whose controls `edit` returns true.
  void EditControls(uint32_t from, uint32_t to, const std::function<bool(wire::Control&)>& edit) {
    FilterPackets(FilterAction::kDrop, [=, this](const Transmission& sent, DecodedPacket decoded) {
      if (&sent.from != &GetWorld().GetMachine(from) || &sent.to != &GetWorld().GetMachine(to)) {
        return false;
      }
      bool is_edited = false;
      std::string packet;
      for (wire::Control& control : decoded.controls) {
        is_edited |= edit(control);
        AppendRecord(packet, FramePrefix{FrameKind::kControl,
                                         static_cast<uint16_t>(control.ByteSizeLong())});
        control.AppendToString(&packet);
      }
      if (!is_edited) return false;
      GetHost(to).GetProcess().Post(
          [=, this] { GetHost(to).GetCore().OnPacket(GetHost(from).GetRef(), AsBytes(packet)); });
      return true;
    });
  }

  void ExpectRefusalOf(uint32_t host) {
    WritePage(kPrivatePage, "old");
    const v1::AttemptSummary summary = Await(StartMigration(guest_, kDestination));
    EXPECT_THAT(summary.reason(), HasSubstr(GetHost(host).GetRef().name + " has a version before"));
    EXPECT_THAT(summary.reason(), HasSubstr("upgrade through 0.6.0"));
    EXPECT_EQ(WaitForOwner(guest_), kSource);
    EXPECT_EQ(ReadPage(kPrivatePage), "old");
  }
};

TEST_F(UnsupportedVersionTest, SourceRefusesADestinationThatWritesNoClaims) {
  EditControls(kDestination, kSource, [](wire::Control& control) {
    if (!control.to_source().writes_claims()) return false;
    control.mutable_to_source()->clear_writes_claims();
    return true;
  });
  ExpectRefusalOf(kDestination);
}

TEST(RackScopeVersionTest, SourceRefusesADestinationThatCannotEnforceIt) {
  Testbed testbed(CreateWorldOptions(3));
  testbed.GetHost(1).GetNetwork().SetFeatures({});
  v1::VmSpec spec;
  spec.set_memory_bytes(8 * kPageSize);
  spec.set_anti_affinity_group("db");
  spec.set_anti_affinity_scope(v1::ANTI_AFFINITY_SCOPE_RACK);
  const VmId vm = testbed.CreateVm(0, spec);

  const v1::AttemptSummary summary = testbed.Migrate(vm, 1);
  EXPECT_EQ(summary.outcome(), v1::MIGRATION_OUTCOME_REFUSED);
  EXPECT_THAT(summary.reason(), HasSubstr("cannot enforce the anti-affinity scope rack"));
  EXPECT_EQ(testbed.Migrate(vm, 2).outcome(), v1::MIGRATION_OUTCOME_COMPLETED);
}

TEST_F(UnsupportedVersionTest, DestinationRejectsAFinalThatNamesNoReservation) {
  EditControls(kDestination, kSource, [](wire::Control& control) {
    if (control.to_source().reservation_id() == 0) return false;
    control.mutable_to_source()->clear_reservation_id();
    return true;
  });
  ExpectRefusalOf(kSource);
}

}  // namespace
}  // namespace cutover::simulator
