#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <iostream>

#include "directory/records/store_vm_directory.h"
#include "simulator/packet_text.h"
#include "simulator/testbed.h"

namespace cutover::simulator {

inline constexpr uint32_t kSource = 0;
inline constexpr uint32_t kDestination = 1;
inline constexpr uint32_t kPeerHost = 2;
inline constexpr uint32_t kSpareHost = 3;

inline constexpr std::array kAllPhases = {
    MigrationPhase::kStarted,     MigrationPhase::kPrecopy,  MigrationPhase::kPrepared,
    MigrationPhase::kPaused,      MigrationPhase::kCut,      MigrationPhase::kReady,
    MigrationPhase::kReleaseSent, MigrationPhase::kReleased, MigrationPhase::kResumed,
    MigrationPhase::kGateOpened};

MATCHER(Succeeded, "") {
  *result_listener << arg.ShortDebugString();
  return arg.error().empty();
}

MATCHER_P(HasOutcome, outcome, "") {
  *result_listener << arg.ShortDebugString();
  return arg.outcome() == outcome;
}

inline auto IsCompleted() { return HasOutcome(v1::MIGRATION_OUTCOME_COMPLETED); }
inline auto IsAborted() { return HasOutcome(v1::MIGRATION_OUTCOME_ABORTED); }

// Four hosts, a guest on kSource, and its peer. They share one channel, and the peer has mapped the
// guest's kSharedPage. Set CUTOVER_TRACE to print every event.
class TranscriptTest : public testing::Test, protected Testbed {
 protected:
  static constexpr PageIndex kPageCount = 8;
  static constexpr PageIndex kSharedPage = 1;
  static constexpr PageIndex kPrivatePage = 2;
  static constexpr PageIndex kLastPage = kPageCount - 1;

  static WorldOptions CreateOptions(Mutation mutation = Mutation::kNone) {
    WorldOptions options = CreateWorldOptions(
        4, {.migration = {.attempt_interval = {}, .max_batch_pages = 1}, .mutation = mutation});
    if (std::getenv("CUTOVER_TRACE") != nullptr) {
      options.trace_sink = [](std::string_view line) { std::cerr << line << '\n'; };
    }
    return options;
  }

  explicit TranscriptTest(uint32_t peer_host = kPeerHost, WorldOptions options = CreateOptions())
      : Testbed(std::move(options)),
        guest_(CreateVm(kSource, kPageCount)),
        peer_(CreateVm(peer_host, kPageCount)),
        guest_port_(Call(guest_, calls::AllocatePort(peer_)).port()),
        peer_port_(Call(peer_, calls::Bind(guest_, guest_port_)).port()),
        handle_(
            Call(peer_, calls::Map(guest_, Call(guest_, calls::Grant(peer_, kSharedPage)).ref()))
                .handle()) {
    Call(peer_, calls::TakePending());
  }

  void TearDown() override { EXPECT_THAT(GetViolations().GetMessages(), testing::IsEmpty()); }

  void RunFor(Duration duration) { GetWorld().RunFor(duration); }

  std::string ReadPage(PageIndex page, uint32_t length = 3) {
    return Call(guest_, calls::ReadMemory(uint64_t{page} * kPageSize, length)).data();
  }

  void WritePage(PageIndex page, const std::string& data) {
    EXPECT_THAT(Call(guest_, calls::WriteMemory(uint64_t{page} * kPageSize, data)), Succeeded());
  }

  std::vector<uint32_t> TakePending(VmId vm) {
    const v1::GuestReply reply = Call(vm, calls::TakePending());
    return {reply.ports().begin(), reply.ports().end()};
  }

  // The index of the host that runs the VM once the world has settled, or -1.
  int WaitForOwner(VmId vm) {
    RunFor(1s);
    const VirtualHost* owner = FindOwner(vm);
    return owner == nullptr ? -1 : static_cast<int>(owner->GetIndex());
  }

  // Each replaces the filter, until Deliver.
  void HoldPage(PageIndex page) {
    GetFabric().SetFilter([page](const Transmission& transmission) {
      const bool has_page = std::ranges::count(transmission.pages, page) > 0;
      return has_page ? FilterAction::kHold : FilterAction::kDeliver;
    });
  }

  void FilterPackets(
      FilterAction action,
      const std::function<bool(const Transmission&, const DecodedPacket&)>& matches) {
    GetFabric().SetFilter([action, matches](const Transmission& transmission) {
      return matches(transmission, DecodePacket(transmission.packet)) ? action
                                                                      : FilterAction::kDeliver;
    });
  }

  void FilterStreamFramesFrom(uint32_t host, FilterAction action) {
    FilterPackets(action, [from = &GetWorld().GetMachine(host)](const auto& transmission,
                                                                const auto& packet) {
      return &transmission.from == from && !packet.stream_frames.empty();
    });
  }

  void DropMessages(wire::AttemptMessage::Kind kind) {
    FilterPackets(FilterAction::kDrop,
                  [kind](const auto&, const auto& packet) { return packet.Contains(kind); });
  }

  // Removes the filter, and delivers what it held.
  void Deliver() {
    GetFabric().SetFilter(nullptr);
    GetFabric().ReleaseHeld();
  }

  // Starts a migration that stays in pre-copy, with every other page copied, until Deliver.
  Future<v1::AttemptSummary> StartStalledMigration() {
    WritePage(kLastPage, "end");
    HoldPage(kLastPage);
    Future<v1::AttemptSummary> migration = StartMigration(guest_, kDestination);
    RunFor(20ms);
    EXPECT_FALSE(migration->has_value());
    return migration;
  }

  // Delivers `control` to kDestination as a packet from kSource.
  void InjectControl(const wire::Control& control) {
    const std::string body = control.SerializeAsString();
    std::string packet;
    AppendRecord(packet, FramePrefix{FrameKind::kControl, static_cast<uint16_t>(body.size())});
    packet += body;
    ASSERT_LE(packet.size(), kMaxPacketBytes);
    GetHost(kDestination).GetProcess().Post([this, packet] {
      GetHost(kDestination).GetCore().OnPacket(GetHost(kSource).GetRef(), AsBytes(packet));
    });
    RunFor(10ms);
  }

  // The source is cut off once FINAL has arrived, and the destination commits and runs the guest.
  // Returns a backup from before the commit.
  MemoryDatabase::Backup CommitWithoutSource() {
    MemoryDatabase::Backup backup;
    OnNextPhase(MigrationPhase::kCut, [&](const MigrationEvent&) {
      backup = GetWorld().GetDirectory().GetDatabase().CreateBackup();
      GetFabric().AddFault(
          {&GetWorld().GetMachine(kSource), &GetWorld().GetDirectory().GetMachine()});
      PartitionOneWay(kDestination, kSource);
      DropMessages(wire::AttemptMessage::ABORT);
    });
    StartMigration(guest_, kDestination);
    RunUntilPhase(MigrationPhase::kGateOpened);
    return backup;
  }

  void RestartDirectoryFrom(const MemoryDatabase::Backup& backup) {
    GetWorld().GetDirectory().SetAllMembersUp(false);
    RunFor(100ms);
    RestoreDirectory(backup);
    GetWorld().GetDirectory().SetAllMembersUp(true);
  }

  uint64_t CutOffFromDirectory(uint32_t host) {
    return GetFabric().AddFault(
        {&GetWorld().GetMachine(host), &GetWorld().GetDirectory().GetMachine()});
  }

  // The next attempt from kSource has no witness, as in a fleet of two hosts.
  void RemoveWitnessCandidates() {
    OnNextPhase(MigrationPhase::kPaused, [this](const MigrationEvent&) {
      dynamic_cast<StoreVmDirectory&>(GetHost(kSource).GetVmDirectory()).SetWitnessCandidates({});
    });
  }

  void KillAtPhase(MigrationPhase phase, uint32_t host) {
    OnNextPhase(phase, [this, host](const MigrationEvent&) { GetHost(host).Kill(); });
  }

  const VmId guest_;
  const VmId peer_;
  const uint32_t guest_port_;
  const uint32_t peer_port_;
  const uint32_t handle_;
};

}  // namespace cutover::simulator
