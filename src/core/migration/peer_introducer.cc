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
constexpr int kCopyTimePercent = 90;
// The pause after an introduction is at most this part of the time that the link still needs.
constexpr int kQueuedTimeDivisor = 100;
// No attempt has this epoch.
constexpr Epoch kIntroductionEpoch = 0;
// No VM has this id, so no job waits for the reply.
constexpr VmId kRelayedVm{0};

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
  ForgetOldIntroductions();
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
  if (std::erase(awaited_hosts_, from) == 0) return;
  next_send_time_ = timers_.Now() + ComputePause();
  Advance();
}

void PeerIntroducer::RelayIntroduction(const wire::Announcement& introduction,
                                       const HostRef& own_destination) {
  const HostRef destination = HostRef::FromProto(introduction.route().host());
  if (VmId{introduction.route().vm()} == kRelayedVm || destination.id == own_destination.id) return;
  ForgetOldIntroductions();
  if (!WasIntroduced(destination, own_destination)) {
    SendIntroduction(kRelayedVm, destination, own_destination);
  }
}

void PeerIntroducer::Advance() {
  while (awaited_hosts_.empty() && !jobs_.empty()) {
    Job& job = jobs_.front();
    std::erase_if(job.hosts,
                  [&](const HostRef& host) { return WasIntroduced(job.destination, host); });
    if (!job.hosts.empty()) {
      if (next_send_time_ > timers_.Now()) {
        timer_.StartAt(next_send_time_);
        return;
      }
      SendIntroductions(job);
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

// The time that the link needs for the first rounds that it has not begun; 0 if that is unknown.
Duration PeerIntroducer::ComputeQueuedTime() const {
  const uint64_t bytes_per_second = pages_.GetBandwidthLimit();
  if (!spreads_handshakes_ || bytes_per_second == 0) return Duration::zero();
  // The oldest unfinished first round may be nearly sent, so it does not count.
  uint64_t queued_bytes = 0;
  bool has_unfinished_round = false;
  for (const Job& job : jobs_) {
    if (job.is_first_round_sent) continue;
    if (std::exchange(has_unfinished_round, true)) queued_bytes += job.memory_bytes;
  }
  return FromSeconds(static_cast<double>(queued_bytes) / static_cast<double>(bytes_per_second));
}

// An introduction takes longer where cores are short, and so does the pause after it.
Duration PeerIntroducer::ComputePause() const {
  return std::min(timers_.Now() - last_send_time_, ComputeQueuedTime() / kQueuedTimeDivisor);
}

// A VM whose first round is sent cuts as soon as its job ends. The queued jobs end at the least
// rate that finishes them before the link does, so the drain takes no longer.
Duration PeerIntroducer::ComputeEndInterval() const {
  const Job& first_job = jobs_.front();
  const Duration queued_time = ComputeQueuedTime();
  if (queued_time == Duration::zero() || !first_job.is_first_round_sent) return Duration::zero();
  return std::min(queued_time / std::ssize(jobs_) * kCopyTimePercent / 100,
                  FromSeconds(static_cast<double>(first_job.memory_bytes) /
                              static_cast<double>(pages_.GetBandwidthLimit())));
}

void PeerIntroducer::SendIntroductions(Job& job) {
  last_send_time_ = timers_.Now();
  const size_t slot_count = 1 + (job.hosts.size() / kHostsPerSlot);
  for (; awaited_hosts_.size() < slot_count && !job.hosts.empty(); job.hosts.pop_back()) {
    awaited_hosts_.push_back(job.hosts.back().id);
    SendIntroduction(job.vm, job.destination, job.hosts.back());
  }
}

void PeerIntroducer::SendIntroduction(VmId vm, const HostRef& destination, const HostRef& host) {
  introduction_times_[{destination.id, host.id}] = timers_.Now();
  wire::Control control;
  *control.mutable_prepare()->mutable_route() = MakeRoute(vm, kIntroductionEpoch, destination);
  links_.GetLink(host).SendControl(control, Urgency::kBatched);
}

bool PeerIntroducer::WasIntroduced(const HostRef& destination, const HostRef& host) const {
  return introduction_times_.contains({destination.id, host.id});
}

void PeerIntroducer::ForgetOldIntroductions() {
  std::erase_if(introduction_times_, [now = timers_.Now()](const auto& entry) {
    return now - entry.second > kIntroductionLifetime;
  });
}

}  // namespace cutover
