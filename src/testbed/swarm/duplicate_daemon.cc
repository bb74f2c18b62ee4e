#include "swarm/duplicate_daemon.h"

namespace cutover::swarm {
namespace {

constexpr Duration kRetryInterval = 250ms;
// A daemon's incarnation is its start time, so it is above those of the hosts that run.
constexpr uint64_t kIncarnation = 1000;

}  // namespace

DuplicateDaemon::DuplicateDaemon(simulator::Testbed& testbed, const records::HostRecord& live_host,
                                 RegistrationGuard::StartTimeReader read_directory_start_time,
                                 Mutation mutation)
    : process_(testbed.GetWorld().GetOperator()),
      store_(testbed.GetWorld().GetOperatorEnvironment().store),
      options_{.is_proved_dead =
                   [live_host](const records::HostRecord& record) {
                     return record.process().start_ticks() != live_host.process().start_ticks();
                   },
               .mutation = mutation},
      guard_(options_.is_proved_dead, process_.Now(), std::move(read_directory_start_time)),
      retry_timer_(process_.GetTimers(), [this] { Register(); }) {
  *options_.record.mutable_ref() =
      HostRef::Create(live_host.ref().name(), kIncarnation, "").ToProto();
  options_.check_entry = [this](const std::optional<KeyValue>& entry) {
    return guard_.CheckEntry(entry, /*local_incarnation=*/0, process_.Now());
  };
  options_.on_registered = [this, &testbed,
                            name = live_host.ref().name()](const absl::Status& status) {
    if (status.ok()) testbed.GetViolations().Add("a second daemon has fenced live host {}", name);
    retry_timer_.StartAfter(kRetryInterval);
  };
  process_.Post([this] { Register(); });
}

void DuplicateDaemon::Register() { session_ = std::make_unique<HostSession>(store_, options_); }

void DuplicateDaemon::Stop() {
  retry_timer_.Stop();
  session_.reset();
}

}  // namespace cutover::swarm
