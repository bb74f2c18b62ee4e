#include "drain/scheduler/migration_order.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace cutover {
namespace {

// One host's part of a VM's traffic. Each VM counts the same, so that a busy one hides no other.
struct Share {
  size_t host_index = 0;
  double fraction = 0;
};

// Sums of the shares of one host.
struct HostShares {
  double total = 0;
  double moved = 0;
};

std::vector<std::vector<Share>> ComputeShares(std::span<const PeerTraffic> vms,
                                              std::vector<HostShares>& hosts) {
  std::vector<std::vector<Share>> shares;
  std::map<HostId, size_t> host_indexes;
  for (const PeerTraffic& traffic : vms) {
    double total_count = 0;
    for (const auto& [host, count] : traffic) total_count += static_cast<double>(count);
    std::vector<Share>& vm_shares = shares.emplace_back();
    for (const auto& [host, count] : traffic) {
      if (count == 0) continue;
      const size_t index = host_indexes.try_emplace(host, host_indexes.size()).first->second;
      vm_shares.push_back({index, static_cast<double>(count) / total_count});
      hosts.resize(host_indexes.size());
      hosts[index].total += vm_shares.back().fraction;
    }
  }
  return shares;
}

}  // namespace

// Greedy: next is the VM whose hosts' traffic has moved furthest.
std::vector<size_t> OrderByCommonPeers(std::span<const PeerTraffic> vms) {
  std::vector<HostShares> hosts;
  const std::vector<std::vector<Share>> shares = ComputeShares(vms, hosts);
  std::vector<size_t> order(vms.size());
  std::iota(order.begin(), order.end(), 0);
  std::vector<double> scores(vms.size());
  for (auto next = order.begin(); next != order.end(); ++next) {
    std::for_each(next, order.end(), [&](size_t index) {
      scores[index] = 0;
      for (const auto& [host_index, fraction] : shares[index]) {
        scores[index] += fraction * hosts[host_index].moved / hosts[host_index].total;
      }
    });
    const auto best = std::ranges::max_element(next, order.end(), {},
                                               [&](size_t index) { return scores[index]; });
    std::rotate(next, best, best + 1);
    for (const auto& [host_index, fraction] : shares[*next]) hosts[host_index].moved += fraction;
  }
  return order;
}

}  // namespace cutover
