#include "drain/scheduler/placement_creation.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <string>
#include <tuple>
#include <vector>

#include "base/guest_abi_feature.h"
#include "directory/records/vm_attributes.h"
#include "drain/scheduler/candidate_fleet.h"
#include "drain/scheduler/candidate_racks.h"

namespace cutover {
namespace {

// Version 0.6.0 refuses to create a VM with such a field.
bool HasRecentAttribute(const v1::VmSpec& spec) {
  return spec.priority() != 0 || !spec.affinity_group().empty() || !spec.labels().empty() ||
         spec.anti_affinity_scope() != v1::ANTI_AFFINITY_SCOPE_HOST;
}

// How far above the emptiest host the chosen one may be. The first conflict may only mean that a
// host had yet to publish its last VM, and every second one after it doubles the slack.
double GetSlackBytes(const v1::PlaceVmRequest& request) {
  const int exponent = static_cast<int>(std::min(request.conflict_count() / 2, 64U));
  return (std::ldexp(1, exponent) - 1) * static_cast<double>(request.spec().memory_bytes());
}

// Those that the VM's groups and pool prefer.
std::vector<const Candidate*> ListPreferredHosts(const std::vector<Candidate>& candidates,
                                                 const v1::VmSpec& spec) {
  const auto get_rank = [&](const Candidate* candidate) {
    return std::tuple(!candidate->HasAffinityWith(spec), candidate->capacity.pool != spec.pool());
  };
  std::vector<const Candidate*> hosts;
  for (const Candidate& candidate : candidates) {
    if (!candidate.capacity.CanHold(spec)) continue;
    if (!hosts.empty() && get_rank(&candidate) < get_rank(hosts.front())) hosts.clear();
    if (hosts.empty() || get_rank(&candidate) == get_rank(hosts.front()))
      hosts.push_back(&candidate);
  }
  return hosts;
}

}  // namespace

absl::StatusOr<v1::PlaceVmReply> PlaceNewVm(const DrainSnapshot& snapshot,
                                            const v1::PlaceVmRequest& request, Random& random) {
  v1::VmSpec spec = request.spec();
  // No VM has this id, so every member of its group is another one.
  spec.set_id(UINT64_MAX);
  if (request.has_image()) {
    spec.mutable_native()->set_processor_features(request.has_recent_image() ? kGuestAbi2Feature
                                                                             : 0);
  }
  std::vector<Candidate> candidates = ListCandidates(
      snapshot, {}, {request.excluded_hosts().begin(), request.excluded_hosts().end()});
  const size_t candidate_count = candidates.size();
  if (HasRecentAttribute(spec))
    std::erase_if(candidates, [](const Candidate& host) { return !host.runs_scheduler; });
  if (HasRackScope(spec)) SetRackGroups(snapshot, candidates);
  std::vector<const Candidate*> hosts = ListPreferredHosts(candidates, spec);
  if (hosts.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("VM {} cannot be placed: {}", spec.name(),
                    candidates.empty() && candidate_count > 0
                        ? "its attributes need a host of version 0.7.0 or later"
                    : candidates.empty() ? "no host is uncordoned and unfenced"
                                         : DescribeWhyNoneFits(candidates, spec)));
  }

  const auto get_capacity = [](const Candidate* host) {
    return static_cast<double>(host->capacity.capacity_bytes);
  };
  const auto get_fill = [&](const Candidate* host) {
    return static_cast<double>(host->capacity.used_bytes + spec.memory_bytes()) /
           get_capacity(host);
  };
  const double min_fill = get_fill(std::ranges::min(hosts, {}, get_fill));
  const auto get_headroom_bytes = [&](const Candidate* host) {
    return GetSlackBytes(request) - ((get_fill(host) - min_fill) * get_capacity(host));
  };
  std::erase_if(hosts, [&](const Candidate* host) { return get_headroom_bytes(host) < 0; });
  // The first members of an affinity group must choose alike, even if they do so at the same time.
  const std::string& group = spec.affinity_group();
  const auto hash_with_group = [&](const Candidate* host) {
    return std::hash<std::string>()(group + "/" + host->host.name);
  };
  const Candidate* host = group.empty() ? hosts[random.DrawBelow(hosts.size())]
                                        : std::ranges::min(hosts, {}, hash_with_group);
  v1::PlaceVmReply reply;
  reply.set_host(host->host.name);
  reply.set_api_address(snapshot.hosts.at(host->host.name).view.record.api_address());
  if (group.empty()) {
    reply.set_max_reserved_bytes(
        host->capacity.used_bytes +
        static_cast<uint64_t>(std::min(get_headroom_bytes(host), get_capacity(host))));
  }
  return reply;
}

}  // namespace cutover
