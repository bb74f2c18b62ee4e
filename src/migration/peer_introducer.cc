#include "migration/peer_introducer.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "migration/attempt.h"

namespace cutover {
namespace {

// A VM with more peer hosts than this introduces several at a time.
constexpr size_t kHostsPerSlot = 32;
// Shorter than an unused session lasts.
constexpr Duration kIntroductionLifetime = 30s;
// Leaves time for the later rounds of the last VMs.
constexpr uint64_t kCopyTimePercent = 90;
// No attempt has this epoch.
constexpr Epoch kIntroductionEpoch = 0;

}  // namespace

bool IsIntroduction(const wire::Announcement& prepare) {
  return prepare.route().epoch() == kIntroductionEpoch;
}

bool IsIntroductionReply(const wire::PeerReply& prepare_reply) {
  return prepare_reply.epoch() == kIntroductionEpoch;
}

PeerIntroducer::PeerIntroducer(TimerQueue& timers, LinkTable& links, const PageTransport& pages,
                               const MigrationOptions& options)
    : timers_(timers),
      links_(links),
      pages_(pages),
      spreads_handshakes_(options.spreads_handshakes),
      reply_timeout_(options.prepare_timeout / 6),
      timer_(timers, [this] {
        awaited_hosts_.clear();
        Advance();
      }) {}

void PeerIntroducer::Start(const Endpoint& endpoint, uint64_t memory_bytes,
                           const HostRef& destination, std::function<void()> done) {
  const TimePoint now = timers_.Now();
  std::erase_if(introduction_times_,
                [now](const auto& entry) { return now - entry.second > kIntroductionLifetime; });
  Job& job =
      jobs_.emplace_back(Job{endpoint.GetVmId(), memory_bytes, destination, {}, std::move(done)});
  absl::flat_hash_set<HostId> seen_hosts = {destination.id};
  for (const auto& stream : endpoint.GetStreams()) {
    const Link* link = stream->GetRoute().link;
    if (link == nullptr || link->IsLocal() || link->GetSilence(now) >= reply_timeout_) continue;
    if (seen_hosts.insert(link->GetHost().id).second) job.hosts.push_back(link->GetHost());
  }
  Advance();
}

void PeerIntroducer::Cancel(VmId vm) {
  // Without this job, the interval before the first job's end may be shorter.
  if (!jobs_.empty() && (jobs_.front().vm == vm || awaited_hosts_.empty()))
    timer_.StartAfter(Duration::zero());
  std::erase_if(jobs_, [vm](const Job& job) { return job.vm == vm; });
}

void PeerIntroducer::OnFirstRoundSent(VmId vm) {
  const auto job = std::ranges::find(jobs_, vm, &Job::vm);
  if (job == jobs_.end()) return;
  job->is_first_round_sent = true;
  // The interval before the first job's end has become shorter.
  if (awaited_hosts_.empty()) timer_.StartAfter(Duration::zero());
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
    if (const TimePoint end_time = last_end_time_ + ComputeEndInterval();
        end_time > timers_.Now()) {
      timer_.StartAt(end_time);
      return;
    }
    last_end_time_ = timers_.Now();
    const std::function<void()> done = std::move(jobs_.front().done);
    jobs_.pop_front();
    done();
  }
}

// A VM whose first round is sent cuts as soon as its job ends. The queued jobs end at the least
// rate that finishes them before the link does, so the drain takes no longer.
Duration PeerIntroducer::ComputeEndInterval() const {
  const auto bytes_per_second = static_cast<double>(pages_.GetBandwidthLimit());
  const Job& first_job = jobs_.front();
  if (!spreads_handshakes_ || bytes_per_second == 0 || !first_job.is_first_round_sent)
    return Duration::zero();
  // The oldest unfinished first round may be nearly sent, so it does not count.
  uint64_t queued_bytes = 0;
  bool has_unfinished_round = false;
  for (const Job& job : jobs_) {
    if (job.is_first_round_sent) continue;
    if (std::exchange(has_unfinished_round, true)) queued_bytes += job.memory_bytes;
  }
  const uint64_t bytes_per_job =
      std::min(queued_bytes / jobs_.size() * kCopyTimePercent / 100, first_job.memory_bytes);
  return FromSeconds(static_cast<double>(bytes_per_job) / bytes_per_second);
}

void PeerIntroducer::SendIntroductions(Job& job) {
  wire::Control control;
  *control.mutable_prepare()->mutable_route() =
      MakeRoute(job.vm, kIntroductionEpoch, job.destination);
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
