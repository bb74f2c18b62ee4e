#include "migration/peer_introducer.h"

#include <absl/container/flat_hash_set.h>

#include "migration/attempt.h"

namespace cutover {
namespace {

// A VM with more peer hosts than this introduces several at a time.
constexpr size_t kHostsPerSlot = 32;
// Shorter than an unused session lasts.
constexpr Duration kIntroductionLifetime = 30s;

}  // namespace

PeerIntroducer::PeerIntroducer(TimerQueue& timers, LinkTable& links,
                               const MigrationOptions& options)
    : timers_(timers),
      links_(links),
      reply_timeout_(options.prepare_timeout / 6),
      timer_(timers, [this] {
        awaited_hosts_.clear();
        Advance();
      }) {}

void PeerIntroducer::Start(const Endpoint& endpoint, const HostRef& destination,
                           std::function<void()> done) {
  const TimePoint now = timers_.Now();
  std::erase_if(introduction_times_,
                [now](const auto& entry) { return now - entry.second > kIntroductionLifetime; });
  Job& job = jobs_.emplace_back(Job{endpoint.GetVmId(), destination, {}, std::move(done)});
  absl::flat_hash_set<HostId> seen_hosts = {destination.id};
  for (const auto& stream : endpoint.GetStreams()) {
    const Link* link = stream->GetRoute().link;
    if (link == nullptr || link->IsLocal() || link->GetSilence(now) >= reply_timeout_) continue;
    if (seen_hosts.insert(link->GetHost().id).second) job.hosts.push_back(link->GetHost());
  }
  Advance();
}

void PeerIntroducer::Cancel(VmId vm) {
  if (!jobs_.empty() && jobs_.front().vm == vm) timer_.StartAfter(Duration::zero());
  std::erase_if(jobs_, [vm](const Job& job) { return job.vm == vm; });
}

void PeerIntroducer::OnReply(HostId from, const wire::PeerReply& reply) {
  if (jobs_.empty() || jobs_.front().vm != VmId{reply.vm()}) return;
  std::erase(awaited_hosts_, from);
  Advance();
}

void PeerIntroducer::Advance() {
  while (awaited_hosts_.empty() && !jobs_.empty()) {
    SendIntroductions(jobs_.front());
    if (!awaited_hosts_.empty()) {
      timer_.StartAfter(reply_timeout_);
      return;
    }
    const std::function<void()> done = std::move(jobs_.front().done);
    jobs_.pop_front();
    done();
  }
}

void PeerIntroducer::SendIntroductions(Job& job) {
  wire::Control control;
  *control.mutable_prepare()->mutable_route() = MakeRoute(job.vm, kEpoch, job.destination);
  const size_t slot_count = 1 + (job.hosts.size() / kHostsPerSlot);
  for (; awaited_hosts_.size() < slot_count && !job.hosts.empty(); job.hosts.pop_back()) {
    const HostRef& host = job.hosts.back();
    if (!introduction_times_.try_emplace({job.destination.id, host.id}, timers_.Now()).second)
      continue;
    awaited_hosts_.push_back(host.id);
    links_.GetLink(host).SendControl(control, Urgency::kBatched);
  }
}

}  // namespace cutover
