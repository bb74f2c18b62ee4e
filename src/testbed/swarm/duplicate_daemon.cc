#include "swarm/duplicate_daemon.h"

namespace cutover::swarm {
namespace {

constexpr Duration kRetryInterval = 250ms;
// A daemon's incarnation is its start time, so it is above those of the hosts that run.
constexpr uint64_t kIncarnation = 1000;

}  // namespace

DuplicateDaemon::DuplicateDaemon(simulator::Testbed& testbed, const records::HostRecord& live_host,

                                 Mutation mutation)
    : process_(testbed.GetWorld().GetOperator()),
      options_{.is_proved_dead =
                   [live_host](const records::HostRecord& record) {
                     return record.process().start_ticks() != live_host.process().start_ticks();
                   },
               .mutation = mutation},
      guard_(options_.is_proved_dead),
      retry_timer_(process_.GetTimers(), [this] { session_->RetryRegistration(); }) {
  *options_.record.mutable_ref() =
      HostRef::Create(live_host.ref().name(), kIncarnation, "").ToProto();
  options_.check_entry = [this](const std::optional<KeyValue>& entry) {
    return guard_.CheckEntry(entry, /*local_incarnation=*/0, attached_store_->GetAttachment(),
                             process_.Now());
  };
  options_.on_registered = [this, &testbed,
                            name = live_host.ref().name()](const absl::Status& status) {
    if (status.ok()) testbed.GetViolations().Add("a second daemon has fenced live host {}", name);
    retry_timer_.StartAfter(kRetryInterval);
  };
  process_.Post([this, &store = testbed.GetWorld().GetOperatorStore()] {
    Random& random = process_.GetMachine().random;
    attached_store_ = std::make_unique<AttachedStore>(
        store, store.CreateContinuityStream(), process_.GetTimers(), random.DrawBits(),
        AttachmentOptions{.host_name = options_.record.ref().name()});
    client_ =
        std::make_unique<StoreClient>(*attached_store_, process_.GetTimers(), random.DrawBits());
    session_ = std::make_unique<HostSession>(*client_, options_);
  });
}

void DuplicateDaemon::Stop() {
  retry_timer_.Stop();
  session_.reset();
  client_.reset();
  attached_store_.reset();
}

}  // namespace cutover::swarm
