#include "simulator/virtual_handshaker.h"

#include <utility>

namespace cutover::simulator {
namespace {

constexpr uint8_t kLastFlightIndex = 3;

}  // namespace

VirtualHandshaker::VirtualHandshaker(TimerQueue& timers, uint64_t seed, Mutation mutation,
                                     Callbacks callbacks)
    : callbacks_(std::move(callbacks)),
      scheduler_(timers, seed,
                 {.repeat_request =
                      [this](uint64_t id) {
                        SendRequest(HostId{id}, clients_.at(HostId{id}).flight_index);
                      },
                  .start = [this](uint64_t id) { SendRequest(HostId{id}, 1); },
                  .on_timeout =
                      [this](uint64_t id) {
                        clients_.erase(HostId{id});
                        callbacks_.on_timeout(HostId{id});
                      }},
                 mutation) {}

void VirtualHandshaker::Connect(const HostRef& target) {
  clients_[target.id].target = target;
  scheduler_.Add(static_cast<uint64_t>(target.id));
  SendRequest(target.id, 0);
}

void VirtualHandshaker::SendRequest(HostId host, uint8_t flight_index) {
  Client& client = clients_.at(host);
  client.flight_index = flight_index;
  callbacks_.send(client.target, {.index = flight_index});
}

void VirtualHandshaker::OnFlight(const HostRef& from, Flight flight) {
  if (!flight.is_reply) {
    callbacks_.send(from, {.index = flight.index, .is_reply = true});
    if (flight.index == kLastFlightIndex) return Establish(from);
    if (flight.index > 0 && flight.index > served_flights_[from.id]) {
      served_flights_[from.id] = flight.index;
      callbacks_.on_cryptography();
    }
    return;
  }
  const auto client = clients_.find(from.id);
  if (client == clients_.end() || client->second.flight_index != flight.index) return;
  if (flight.index == 0) return scheduler_.OnReachable(static_cast<uint64_t>(from.id));
  if (flight.index == kLastFlightIndex) return Establish(from);
  callbacks_.on_cryptography();
  scheduler_.OnProgress(static_cast<uint64_t>(from.id));
  SendRequest(from.id, flight.index + 1);
}

void VirtualHandshaker::Establish(const HostRef& peer) {
  served_flights_.erase(peer.id);
  const auto client = clients_.find(peer.id);
  if (client != clients_.end() && client->second.target.incarnation <= peer.incarnation) {
    clients_.erase(client);
    scheduler_.Remove(static_cast<uint64_t>(peer.id));
  }
  callbacks_.on_established(peer);
}

}  // namespace cutover::simulator
