#include "host/vm_prober.h"

#include <utility>
#include <vector>

#include "cutover/internal/wire.pb.h"

namespace cutover {
namespace {

constexpr Duration kRepeatInterval = 20ms;
constexpr Duration kVmProbeTimeout = 1s;

}  // namespace

VmProber::VmProber(Router& router, std::function<bool(VmId)> is_running_here)
    : router_(router),
      is_running_here_(std::move(is_running_here)),
      poll_timer_(router.GetContext().timers, [this] { PollProbes(); }) {}

void VmProber::StartProbe(VmId vm, Callback done) {
  const TimePoint now = router_.GetContext().timers.Now();
  probes_[next_id_++] = {vm, std::move(done), now + kVmProbeTimeout, now};
  poll_timer_.StartNoLaterThan(now);
}

bool VmProber::OnControl(Link& from, const wire::Control& control) {
  if (control.has_vm_probe() && is_running_here_(VmId{control.vm_probe().vm()})) {
    wire::Control answer;
    *answer.mutable_vm_probe_answer() = control.vm_probe();
    from.SendControl(answer, Urgency::kUrgent);
  } else if (control.has_vm_probe_answer()) {
    const auto found = probes_.find(control.vm_probe_answer().id());
    if (found != probes_.end() && found->second.vm == VmId{control.vm_probe_answer().vm()})
      FinishProbe(found->first, true);
  }
  return control.has_vm_probe() || control.has_vm_probe_answer();
}

void VmProber::FinishProbe(uint64_t id, bool is_running) {
  probes_.extract(id).mapped().done(is_running);
}

void VmProber::PollProbes() {
  const TimePoint now = router_.GetContext().timers.Now();
  std::vector<std::pair<uint64_t, bool>> results;
  for (auto& [id, probe] : probes_) {
    if (now >= probe.next_send_time) {
      const bool is_local = is_running_here_(probe.vm);
      if (is_local || now >= probe.deadline) {
        results.emplace_back(id, is_local);
        continue;
      }
      probe.next_send_time = now + kRepeatInterval;
      if (const Route* route = router_.GetRoutes().Find(probe.vm); route && route->link) {
        wire::Control control;
        control.mutable_vm_probe()->set_id(id);
        control.mutable_vm_probe()->set_vm(static_cast<uint64_t>(probe.vm));
        route->link->SendControl(control, Urgency::kUrgent);
        // A VM that has moved tells only the peers that it knows of.
        control.set_route_query(static_cast<uint64_t>(probe.vm));
        route->link->SendControl(control, Urgency::kUrgent);
      }
    }
    poll_timer_.StartNoLaterThan(probe.next_send_time);
  }
  for (const auto& [id, is_running] : results) FinishProbe(id, is_running);
}

}  // namespace cutover
