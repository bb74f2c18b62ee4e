#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "bench/tcp_relay.h"
#include "cluster/cluster_spec.h"
#include "cluster/port_reservation.h"
#include "event_loop/loop_thread.h"
#include "scenario/scenario.h"

namespace cutover {

// Whether some fault of the scenario can hit a link from a host to the directory, or one between
// two members.
bool HasHostDirectoryLinkFault(const Scenario& scenario);
bool HasMemberLinkFault(const Scenario& scenario);

// Puts a TcpRelay in each link to an etcd member that a scenario can fault. The relay has its own
// thread, so it also runs while the caller waits for the cluster to start.
class DirectoryRelay {
 public:
  DirectoryRelay();
  ~DirectoryRelay();

  // Changes the addresses in `spec`, whose hosts have the indexes `host_indexes`.
  absl::Status Interpose(const Scenario& scenario, const std::vector<uint32_t>& host_indexes,
                         ClusterSpec& spec);

  // All members dial the same advertised address, so the relay tells them apart by their sockets.
  void SetMemberProcess(uint32_t member_index, int pid);

  // Returns once the rules are in force.
  void SetRules(const std::vector<LinkFaultRule>& rules);

 private:
  absl::Status ChoosePort(std::string& address);
  absl::StatusOr<std::string> AddRoute(uint32_t member_index, const std::string& address,
                                       const TcpRelay::ClientResolver& resolve_client);
  std::optional<Node> FindDialingMember(uint16_t source_port, uint16_t relay_port) const;

  std::vector<PortReservation> reservations_;
  LoopThread thread_{"relay", ThreadPriority::kNormal};
  // These belong to `thread_`.
  std::unique_ptr<TcpRelay> relay_;
  std::map<uint32_t, int> member_pids_;
};

}  // namespace cutover
