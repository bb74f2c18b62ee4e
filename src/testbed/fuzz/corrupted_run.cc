#include "fuzz/corrupted_run.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/units.h"
#include "simulator/packet_text.h"
#include "simulator/testbed.h"

namespace cutover::fuzz {
namespace {

namespace calls = simulator::calls;
using simulator::FilterAction;
using simulator::Testbed;
using simulator::VirtualHost;

constexpr uint32_t kHostCount = 3;
constexpr uint32_t kStagedWriteCount = 60;

// A channel from `binder` to `owner`, which also has a mapping of one of the owner's pages.
struct Connection {
  VmId owner{};
  VmId binder{};
  uint32_t owner_port = 0;
  uint32_t binder_port = 0;
  uint32_t ref = 0;
  uint32_t handle = 0;
};

Connection Connect(Testbed& testbed, VmId owner, VmId binder, uint32_t page) {
  const auto call = [&](VmId vm, const simulator::ApiCall& api_call) {
    v1::GuestReply reply = testbed.Call(vm, api_call);
    CUTOVER_CHECK(reply.error().empty());
    return reply;
  };
  Connection connection = {owner, binder};
  connection.owner_port = call(owner, calls::AllocatePort(binder)).port();
  connection.binder_port = call(binder, calls::Bind(owner, connection.owner_port)).port();
  connection.ref = call(owner, calls::Grant(binder, page)).ref();
  connection.handle = call(binder, calls::Map(owner, connection.ref)).handle();
  return connection;
}

void StartTraffic(Testbed& testbed, const Connection& connection) {
  const auto& [owner, binder, owner_port, binder_port, ref, handle] = connection;
  testbed.StartCall(binder, calls::WriteGrant(handle, 8, "written"));
  testbed.StartCall(binder, calls::Notify(binder_port));
  testbed.StartCall(binder, calls::ReadGrant(handle, 0, 16));
  testbed.StartCall(binder, calls::Rebind(binder_port, owner, owner_port));
  testbed.StartCall(binder, calls::Map(owner, ref));
  testbed.StartCall(binder, calls::Unmap(handle + 2));
  testbed.StartCall(owner, calls::TakePending());
}

VirtualHost& FindHost(Testbed& testbed, const simulator::Machine& machine) {
  uint32_t index = 0;
  while (&testbed.GetWorld().GetMachine(index) != &machine) ++index;
  return testbed.GetHost(index);
}

FilterAction FilterPacket(Testbed& testbed, const PacketEditor& edit_packet,
                          const simulator::Transmission& transmission) {
  std::string packet(AsText(transmission.packet));
  if (packet.empty() || !edit_packet(packet)) return FilterAction::kDeliver;
  VirtualHost& receiver = FindHost(testbed, transmission.to);
  // The copy has no spare capacity, so AddressSanitizer sees a read past its end.
  receiver.GetProcess().Post([&receiver, sender = FindHost(testbed, transmission.from).GetRef(),
                              bytes = std::vector<uint8_t>(packet.begin(), packet.end())] {
    receiver.GetCore().OnPacket(sender, bytes);
  });
  return FilterAction::kDrop;
}

}  // namespace

size_t RunWithCorruptedPackets(const PacketEditor& edit_packet) {
  simulator::WorldOptions options = simulator::CreateWorldOptions(kHostCount);
  for (simulator::VirtualHostOptions& host : options.hosts) host.capacity_bytes = kMiB;
  Testbed testbed(std::move(options));
  const VmId moving = testbed.CreateVm(0);
  const VmId local_peer = testbed.CreateVm(0);
  const VmId remote_peer = testbed.CreateVm(2);
  const std::array connections = {Connect(testbed, moving, local_peer, 1),
                                  Connect(testbed, moving, remote_peer, 2),
                                  Connect(testbed, remote_peer, moving, 1)};

  testbed.GetFabric().SetFilter([&](const simulator::Transmission& transmission) {
    return FilterPacket(testbed, edit_packet, transmission);
  });
  testbed.OnEveryPhase([&](const MigrationEvent& event) {
    if (event.phase != MigrationPhase::kPrepared && event.phase != MigrationPhase::kCut) return;
    for (const Connection& connection : connections) StartTraffic(testbed, connection);
  });
  for (const uint32_t destination_index : {1, 0}) {
    for (const Connection& connection : connections) StartTraffic(testbed, connection);
    if (testbed.FindOwner(moving) != nullptr) testbed.StartMigration(moving, destination_index);
    testbed.GetWorld().RunFor(300ms);
  }
  return std::ranges::count(testbed.GetAttempts(), v1::MIGRATION_OUTCOME_COMPLETED,
                            &v1::AttemptSummary::outcome);
}

uint64_t RunWithCorruptedStagedWrites(const PacketEditor& edit_packet) {
  simulator::WorldOptions options = simulator::CreateWorldOptions(
      kHostCount, {.migration = {.peer_write_policy = PeerWritePolicy::kStage,
                                 .min_staged_write_bytes = 1,
                                 .max_batch_pages = 1}});
  for (simulator::VirtualHostOptions& host : options.hosts) host.capacity_bytes = kMiB;
  Testbed testbed(std::move(options));
  const VmId moving = testbed.CreateVm(0);
  const Connection connection = Connect(testbed, moving, testbed.CreateVm(2), 1);
  testbed.GetFabric().SetOptions({.latency = 1ms});
  testbed.GetFabric().SetFilter([&](const simulator::Transmission& transmission) {
    const simulator::DecodedPacket packet = simulator::DecodePacket(transmission.packet);
    const bool is_target = packet.Contains(wire::Control::kStagingRequest) ||
                           packet.Contains(wire::Control::kStagedWrite) ||
                           packet.Contains(wire::AttemptMessage::STATE_CHUNK) ||
                           packet.Contains(wire::AttemptMessage::STATE_ACK);
    return is_target ? FilterPacket(testbed, edit_packet, transmission) : FilterAction::kDeliver;
  });
  testbed.StartMigration(moving, 1);
  for (uint32_t index = 0; index < kStagedWriteCount; ++index) {
    testbed.StartCall(connection.binder, calls::WriteGrant(connection.handle, 16 * (index % 3),
                                                           std::to_string(index)));
    testbed.GetWorld().RunFor(500us);
  }
  testbed.GetWorld().RunFor(300ms);
  return testbed.GetHost(1).GetCounters().Get(Counter::kStagedWritesApplied);
}

}  // namespace cutover::fuzz
