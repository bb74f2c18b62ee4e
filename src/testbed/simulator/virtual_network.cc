#include "simulator/virtual_network.h"

#include <algorithm>

#include "base/check.h"
#include "simulator/packet_text.h"

namespace cutover::simulator {
namespace {

constexpr size_t kMaxHeldPackets = 32;
constexpr size_t kSocketBufferPackets = 4096;

}  // namespace

VirtualNetwork::VirtualNetwork(Fabric& fabric, Process& process)
    : fabric_(fabric), process_(process) {
  process.GetMachine().network = this;
}

void VirtualNetwork::Listen(const HostRef& self, PacketReceiver& receiver) {
  self_ = self;
  receiver_ = &receiver;
}

void VirtualNetwork::Send(const HostRef& to, ByteSpan packet, bool is_urgent) {
  CUTOVER_CHECK(packet.size() <= kMaxPacketBytes);
  Session& session = GetSession(to);
  // Only a corrupted packet names a host that does not exist.
  if (session.machine == nullptr) return;
  auto copy = std::make_unique<Packet>(
      Packet{&self_, session.machine, to.incarnation, is_urgent, std::string(AsText(packet))});
  copy->offered_features = features_;
  if (!handshaker_ || session.is_established) return outbox_.push_back(std::move(copy));
  auto& held = session.held_packets;
  if (held.size() == kMaxHeldPackets) held.erase(held.begin());
  held.push_back(std::move(copy));
  if (held.size() == 1) handshaker_->Connect(to);
}

void VirtualNetwork::EnableCosts(const NetworkCosts& costs, Mutation mutation) {
  costs_ = costs;
  handshaker_.emplace(
      process_.GetTimers(), process_.GetMachine().random.DrawBits(), mutation,
      VirtualHandshaker::Callbacks{
          .send = std::bind_front(&VirtualNetwork::SendFlight, this),
          .on_cryptography = [this] { UseCore(busy_until_, costs_.handshake_flight); },
          .on_established = std::bind_front(&VirtualNetwork::OnEstablished, this),
          .on_timeout = [this](HostId peer) { Disconnect(peer); }});
}

Duration VirtualNetwork::GetBusyTime() const {
  const TimePoint now = process_.GetMachine().scheduler.Now();
  return total_cost_ - (std::max(busy_until_, now) - now);
}

VirtualNetwork::Session& VirtualNetwork::GetSession(const HostRef& host) {
  const auto [entry, is_new] = sessions_.try_emplace(host.id);
  if (is_new) ++connect_count_;
  if (is_new || host.incarnation > entry->second.incarnation) {
    entry->second = {.machine = fabric_.FindMachine(host.id), .incarnation = host.incarnation};
  }
  return entry->second;
}

bool VirtualNetwork::IsWaitingForSession(HostId host) const {
  const auto entry = sessions_.find(host);
  return entry != sessions_.end() && !entry->second.held_packets.empty();
}

void VirtualNetwork::SendFlight(const HostRef& to, VirtualHandshaker::Flight flight) {
  outbox_.push_back(std::make_unique<Packet>(Packet{.from = &self_,
                                                    .to = fabric_.FindMachine(to.id),
                                                    .incarnation = to.incarnation,
                                                    .is_urgent = true,
                                                    .flight = flight}));
  Flush();
}

void VirtualNetwork::OnEstablished(const HostRef& peer) {
  Session& session = GetSession(peer);
  if (session.incarnation != peer.incarnation) return;
  session.is_established = true;
  for (auto& packet : std::exchange(session.held_packets, {})) outbox_.push_back(std::move(packet));
  Flush();
}

void VirtualNetwork::Flush() {
  for (std::unique_ptr<Packet>& packet : outbox_) {
    UseCore(process_.GetMachine().scheduler.Now(), costs_.packet);
    process_.Emit([this, packet = std::move(packet)]() mutable { Transmit(std::move(packet)); });
  }
  outbox_.clear();
}

void VirtualNetwork::Transmit(std::unique_ptr<Packet> packet) {
  Machine& from = process_.GetMachine();
  Machine& to = *packet->to;
  switch (fabric_.ApplyFilter({from, to, AsBytes(packet->bytes), {}})) {
    case FilterAction::kDrop:
      return;
    case FilterAction::kHold:
      fabric_.Hold(to, [packet = std::move(packet)]() mutable {
        packet->arrival_time = packet->to->scheduler.Now();
        AddToInbox(std::move(packet));
      });
      return;
    case FilterAction::kDeliver:
      if (DrawEvent(from.random, fabric_.GetOptions().duplicate_probability)) {
        TransmitCopy(std::make_unique<Packet>(*packet));
      }
      TransmitCopy(std::move(packet));
  }
}

void VirtualNetwork::TransmitCopy(std::unique_ptr<Packet> packet) {
  Machine& from = process_.GetMachine();
  Machine& to = *packet->to;
  const std::optional<Duration> queue_delay = fabric_.EnqueuePacket(from, to, packet->bytes.size());
  const std::optional<Duration> path_delay = fabric_.DrawDatagramDelay(from, to);
  if (queue_delay && path_delay) {
    packet->arrival_time = from.scheduler.Now() + *queue_delay + *path_delay;
    from.scheduler.RunOn(to.scheduler,
                         [packet = std::move(packet)]() mutable { AddToInbox(std::move(packet)); });
  } else if (fabric_.IsTracing()) {
    fabric_.Trace(from, "lost to {}: {}", to.name, DescribePacket(AsBytes(packet->bytes)));
  }
}

void VirtualNetwork::AddToInbox(std::unique_ptr<Packet> packet) {
  VirtualNetwork* network = packet->to->network;
  if (network == nullptr || network->receiver_ == nullptr || network->process_.IsDead()) return;
  if (packet->incarnation != network->self_.incarnation &&
      !network->fabric_.GetOptions().delivers_to_successor) {
    return;
  }
  if (network->handshaker_ && network->inbox_.size() >= kSocketBufferPackets) return;
  network->process_.WakeAt(network->GetWakeTime(*packet));
  network->inbox_.push_back(std::move(packet));
}

TimePoint VirtualNetwork::GetWakeTime(const Packet& packet) const {
  const TimePoint time = process_.ToLocalTime(packet.arrival_time);
  return packet.is_urgent ? time : process_.RoundUpToTick(time);
}

TimePoint VirtualNetwork::DeliverPackets() {
  const TimePoint now = process_.GetMachine().scheduler.Now();
  TimePoint wake_time = kNever;
  for (std::unique_ptr<Packet>& entry : inbox_) {
    if (entry->arrival_time > now || !process_.IsRunning()) {
      wake_time = std::min(wake_time, GetWakeTime(*entry));
      continue;
    }
    if (busy_until_ > now) {
      wake_time = std::min(wake_time, process_.ToLocalTime(busy_until_));
      break;
    }
    const std::unique_ptr<Packet> packet = std::move(entry);
    UseCore(packet->arrival_time, costs_.packet);
    if (packet->flight) {
      handshaker_->OnFlight(*packet->from, *packet->flight);
      continue;
    }
    if (fabric_.IsTracing()) {
      fabric_.Trace(*packet->to, "from {}: {}", packet->from->name,
                    DescribePacket(AsBytes(packet->bytes)));
    }
    receive_delay_ = now - std::max(packet->arrival_time, process_.GetMachine().reschedule_time);
    sender_features_ = features_ & packet->offered_features;
    receiver_->OnPacket(*packet->from, AsBytes(packet->bytes));
  }
  std::erase(inbox_, nullptr);
  return wake_time;
}

}  // namespace cutover::simulator
