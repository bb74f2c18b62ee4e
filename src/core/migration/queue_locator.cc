#include "migration/queue_locator.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace cutover {
namespace {

// A measurement covers a few of the rate controller's cycles, and adds a quarter to the probes.
constexpr Duration kMeasurementTime = 250ms;
constexpr Duration kMeasurementInterval = 1s;
// Hosts that start together end their slow starts at once, with separate queues of up to this.
constexpr Duration kOvershootTime = 100ms;
constexpr Duration kMaxOvershootDelay = 2ms;

Duration GetStandingDelay(const QueueSignal& signal) {
  return std::max(signal.queue_delay - signal.noise, Duration::zero());
}

}  // namespace

void QueueLocator::OnProbeSent(const HostRef& destination, TimePoint now) {
  // Another path may have its queue elsewhere.
  const bool is_new_path = std::exchange(destination_, destination.id) != destination.id;
  if (is_new_path) queue_count_ = shared_count_ = 0;
  if (is_new_path || now >= start_time_ + kMeasurementInterval) {
    reference_ = SelectReference(destination);
    start_time_ = now;
    queue_count_ /= 2;
    shared_count_ /= 2;
  }
  Link* const reference = reference_ ? links_.FindLink(*reference_) : nullptr;
  if (reference == nullptr || now - start_time_ >= kMeasurementTime) return;
  reference->ProbeQueue();
  const QueueSignal signal = reference->GetQueueEstimator().GetSignal();
  if (signal.start_time < start_time_) return;
  const QueueSignal path_signal = links_.GetLink(destination).GetQueueEstimator().GetSignal();
  const Duration delay = GetStandingDelay(path_signal);
  const bool may_be_overshoot = queue_count_ == 0 && now - start_time_ < kOvershootTime;
  if (delay <= (may_be_overshoot ? kMaxOvershootDelay : Duration::zero())) return;
  ++queue_count_;
  if (2 * signal.queue_delay > delay) ++shared_count_;
}

// The host that was heard last is the likeliest to answer.
std::optional<HostId> QueueLocator::SelectReference(const HostRef& destination) const {
  std::vector<HostRef> hosts = links_.ListRemoteHosts();
  std::erase_if(hosts, [&](const HostRef& host) { return host.id == destination.id; });
  if (hosts.empty()) return std::nullopt;
  return std::ranges::max(
             hosts, {},
             [&](const HostRef& host) { return links_.FindLink(host.id)->GetLastHeard(); })
      .id;
}

}  // namespace cutover
