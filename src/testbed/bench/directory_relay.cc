#include "bench/directory_relay.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "base/host_port.h"
#include "bench/process_usage.h"
#include "bench/run_and_wait.h"
#include "runner/fault_kinds.h"

namespace cutover {

bool HasHostDirectoryLinkFault(const Scenario& scenario) {
  return std::ranges::any_of(scenario.faults, [](const ScenarioFault& fault) {
    return IsLinkFault(fault) && (!fault.between.has_value() ||
                                  fault.target.IsDirectory() != fault.between->IsDirectory());
  });
}

bool HasMemberLinkFault(const Scenario& scenario) {
  return std::ranges::any_of(scenario.faults, [](const ScenarioFault& fault) {
    return IsLinkFault(fault) && fault.target.IsDirectory() &&
           fault.between.value_or(fault.target).IsDirectory();
  });
}

DirectoryRelay::DirectoryRelay() : relay_(std::make_unique<TcpRelay>(thread_.GetLoop())) {}

DirectoryRelay::~DirectoryRelay() { thread_.Stop(); }

absl::Status DirectoryRelay::Interpose(const Scenario& scenario,
                                       const std::vector<uint32_t>& host_indexes,
                                       ClusterSpec& spec) {
  for (uint32_t index = 0; index < spec.members.size(); ++index) {
    MemberSpec& member = spec.members[index];
    if (HasMemberLinkFault(scenario) && member.is_local) {
      CUTOVER_RETURN_IF_ERROR(ChoosePort(member.peer_address));
      const absl::StatusOr<std::string> address = AddRoute(
          index, member.peer_address, std::bind_front(&DirectoryRelay::FindDialingMember, this));
      if (!address.ok()) return address.status();
      member.advertised_peer_address = *address;
    }
    if (!HasHostDirectoryLinkFault(scenario)) continue;
    if (member.is_local) CUTOVER_RETURN_IF_ERROR(ChoosePort(member.client_address));
    for (size_t slot = 0; slot < spec.hosts.size(); ++slot) {
      const absl::StatusOr<std::string> address = AddRoute(
          index, member.is_local ? member.client_address : member.advertised_client_address,
          [host = Node::CreateHost(host_indexes[slot])](uint16_t, uint16_t) { return host; });
      if (!address.ok()) return address.status();
      spec.hosts[slot].config.directory.endpoints.push_back(*address);
    }
  }
  return absl::OkStatus();
}

absl::Status DirectoryRelay::ChoosePort(std::string& address) {
  if (!address.ends_with(":0")) return absl::OkStatus();
  const std::string host = ParseHostPort(address).value().host;
  absl::StatusOr<PortReservation> reservation = ReservePort(host);
  if (!reservation.ok()) return reservation.status();
  address = fmt::format("{}:{}", host, reservation->port);
  reservations_.push_back(*std::move(reservation));
  return absl::OkStatus();
}

absl::StatusOr<std::string> DirectoryRelay::AddRoute(
    uint32_t member_index, const std::string& address,
    const TcpRelay::ClientResolver& resolve_client) {
  const HostPort member = ParseHostPort(address).value();
  const absl::StatusOr<SocketAddress> resolved = ResolveTcpAddress(member.host, member.port);
  if (!resolved.ok()) return resolved.status();
  absl::StatusOr<uint16_t> port;
  RunAndWait(thread_, [&] {
    port = relay_->AddRoute(Node::CreateMember(member_index), *resolved, resolve_client);
  });
  if (!port.ok()) return port.status();
  return fmt::format("127.0.0.1:{}", *port);
}

std::optional<Node> DirectoryRelay::FindDialingMember(uint16_t source_port,
                                                      uint16_t relay_port) const {
  if (member_pids_.empty()) return std::nullopt;
  const std::optional<uint64_t> inode = FindSocketInode(source_port, relay_port);
  for (const auto& [index, pid] : member_pids_) {
    if (inode.has_value() && DoesProcessOwnSocket(pid, *inode)) return Node::CreateMember(index);
  }
  return std::nullopt;
}

void DirectoryRelay::SetMemberProcess(uint32_t member_index, int pid) {
  RunAndWait(thread_, [&] {
    member_pids_[member_index] = pid;
    relay_->ResolveClients();
  });
}

void DirectoryRelay::SetRules(const std::vector<LinkFaultRule>& rules) {
  RunAndWait(thread_, [&] { relay_->SetRules(rules); });
}

}  // namespace cutover
