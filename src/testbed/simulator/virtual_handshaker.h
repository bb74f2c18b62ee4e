#pragma once

#include <functional>
#include <map>

#include "base/ids.h"
#include "channel/handshake_scheduler.h"

namespace cutover::simulator {

// The four round trips of a datagram handshake, scheduled as in the daemon, without cryptography.
class VirtualHandshaker {
 public:
  struct Flight {
    uint8_t index = 0;
    bool is_reply = false;
  };

  struct Callbacks {
    std::function<void(const HostRef& to, Flight flight)> send;
    // A flight needs a signature or a key exchange. A repeated one does not.
    std::function<void()> on_cryptography;
    std::function<void(const HostRef& peer)> on_established;
    std::function<void(HostId peer)> on_timeout;
  };

  VirtualHandshaker(TimerQueue& timers, uint64_t seed, Mutation mutation, Callbacks callbacks);

  // Replaces an unfinished handshake with the same host.
  void Connect(const HostRef& target);
  void OnFlight(const HostRef& from, Flight flight);

 private:
  struct Client {
    HostRef target;
    uint8_t flight_index = 0;
  };

  void SendRequest(HostId host, uint8_t flight_index);
  void Establish(const HostRef& peer);

  Callbacks callbacks_;
  HandshakeScheduler scheduler_;
  std::map<HostId, Client> clients_;
  // The latest request of each client whose handshake is unfinished.
  std::map<HostId, uint8_t> served_flights_;
};

}  // namespace cutover::simulator
