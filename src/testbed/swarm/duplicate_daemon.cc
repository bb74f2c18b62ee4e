#include "swarm/duplicate_daemon.h"

namespace cutover::swarm {
namespace {

constexpr Duration kRetryInterval = 250ms;
// A daemon's incarnation is its start time, so it is above those of the hosts that run.
constexpr uint64_t kIncarnation = 1000;

}  // namespace

DuplicateDaemon::DuplicateDaemon(simulator::Testbed& testbed,
                                 const simulator::VirtualHost& live_host,
                                 const std::function<bool()>& must_wait, Mutation mutation)
    : process_(testbed.GetWorld().GetOperator()),
      options_{.is_proved_dead =
                   [&live_host](const records::HostRecord& record) {
                     return record.ref().incarnation() < live_host.GetRef().incarnation;
                   },
               .mutation = mutation},
      guard_(options_.is_proved_dead),
      retry_timer_(process_.GetTimers(), [this] {
        if (session_) return session_->RetryRegistration();
        session_ = std::make_unique<HostSession>(*client_, options_);
      }) {
  const std::string& name = live_host.GetName();
  *options_.record.mutable_ref() = HostRef::Create(name, kIncarnation, "").ToProto();
  options_.check_entry = [this, must_wait](const std::optional<KeyValue>& entry) {
    const absl::Status status = guard_.CheckEntry(entry, /*local_incarnation=*/0,
                                                  attached_store_->GetAttachment(), process_.Now());
    return must_wait() ? absl::FailedPreconditionError("the test holds it back") : status;
  };
  options_.on_registered = [this, &testbed, &live_host](const absl::Status& status) {
    if (!status.ok()) return retry_timer_.StartAfter(kRetryInterval);
    testbed.GetViolations().Add("a second daemon has fenced live host {}", live_host.GetName());
  };
  simulator::VirtualStore& store = testbed.GetWorld().GetOperatorStore();
  Random& random = process_.GetMachine().random;
  attached_store_ =
      std::make_unique<AttachedStore>(store, store.CreateContinuityStream(), process_.GetTimers(),
                                      random.DrawBits(), AttachmentOptions{.host_name = name});
  client_ =
      std::make_unique<StoreClient>(*attached_store_, process_.GetTimers(), random.DrawBits());
  retry_timer_.StartAfter(0s);
  process_.Wake();
}

}  // namespace cutover::swarm
