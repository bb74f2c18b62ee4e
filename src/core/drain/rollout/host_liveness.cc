#include "drain/rollout/host_liveness.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// Each first probe of a host costs the prober's loop a handshake.
constexpr size_t kMaxProbesPerRound = 256;

}  // namespace

HostLiveness::HostLiveness(TimerQueue& timers, ProbeFunction probe_host, std::string self_name)
    : timers_(timers),
      probe_host_(std::move(probe_host)),
      self_name_(std::move(self_name)),
      timer_(timers, [this] {
        awaited_names_.clear();
        std::exchange(done_, nullptr)();
      }) {}

void HostLiveness::ProbeFleet(const DrainSnapshot& fleet, const std::set<std::string>& urgent_names,
                              std::function<void()> done) {
  done_ = std::move(done);
  std::map<std::string, std::shared_ptr<Target>> targets;
  for (const auto& [name, host] : fleet.hosts) {
    if (host.view.is_fenced || name == self_name_) continue;
    std::shared_ptr<Target>& target = targets[name] = targets_[name];
    if (target == nullptr || !target->host.IsSameIncarnation(host.view.GetRef()))
      target = std::make_shared<Target>(Target{host.view.GetRef()});
  }
  targets_ = std::move(targets);
  const auto probe = [this](const std::shared_ptr<Target>& target) {
    if (target->is_pending) return;
    awaited_names_.insert(target->host.name);
    SendProbe(target);
  };
  for (const auto& [name, target] : targets_) {
    if (urgent_names.contains(name) ||
        (!target->has_answered && awaited_names_.size() < kMaxProbesPerRound)) {
      probe(target);
    }
  }
  for (size_t count = 0; count < targets_.size() && awaited_names_.size() < kMaxProbesPerRound;
       ++count) {
    auto next = targets_.upper_bound(last_probed_name_);
    if (next == targets_.end()) next = targets_.begin();
    last_probed_name_ = next->first;
    probe(next->second);
  }
  timer_.StartAfter(awaited_names_.empty() ? 0s : kProbeHedgeDelay);
}

void HostLiveness::SendProbe(const std::shared_ptr<Target>& target) {
  target->is_pending = true;
  probe_host_({target->host}, [this, weak_target = std::weak_ptr(target),
                               start_time = timers_.Now()](bool is_reachable) {
    const std::shared_ptr<Target> probed = weak_target.lock();
    if (probed == nullptr) return;
    probed->is_pending = false;
    probed->has_answered = is_reachable;
    const Duration duration = std::min(timers_.Now() - start_time, kProbeTimeout);
    probed->silence = is_reachable ? 0s : probed->silence + duration;
    // A probe fails sooner if another incarnation answers at the address.
    if (!is_reachable && duration == kProbeTimeout) SendProbe(probed);
    if (awaited_names_.erase(probed->host.name) > 0 && awaited_names_.empty())
      timer_.StartAfter(0s);
  });
}

SilentHosts HostLiveness::ListSilentHosts() const {
  SilentHosts hosts;
  for (const auto& [name, target] : targets_) {
    if (target->is_pending || !target->has_answered) hosts[name] = target->silence;
  }
  return hosts;
}

}  // namespace cutover
