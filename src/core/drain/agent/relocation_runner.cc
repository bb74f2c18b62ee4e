#include "drain/agent/relocation_runner.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string_view>
#include <utility>

namespace cutover {
namespace {

constexpr Duration kRepeatInterval = 250ms;
// Bounds the passes over a long list.
constexpr Duration kMinAdvanceInterval = 10ms;
constexpr Duration kReplyTimeout = 10s;
// The second attempt fills the link while the first one cuts.
constexpr int kMaxRunningPerHost = 2;
// Bounds the burst of replies, and one pass's share of the loop. Repeats go first, so a relocation
// starts only while the runner can follow all that are running.
constexpr int kMaxRequestsPerPass = 64;

}  // namespace

RelocationRunner::RelocationRunner(TimerQueue& timers, Random& random, LocalVms& vms,
                                   const std::vector<Relocation>& relocations,
                                   std::function<bool()> may_start, std::function<void()> on_end)
    : timers_(timers),
      vms_(vms),
      may_start_(std::move(may_start)),
      on_end_(std::move(on_end)),
      has_new_end_(relocations.empty()) {
  for (const Relocation& relocation : relocations) {
    tasks_.push_back({relocation, relocation.id != 0 ? relocation.id : random.DrawBits()});
    indexes_by_id_.emplace(tasks_.back().id, tasks_.size() - 1);
  }
  timer_.StartAfter(0s);
}

void RelocationRunner::OnReply(const records::RelocationReply& reply) {
  const auto index = indexes_by_id_.find(reply.id());
  if (index == indexes_by_id_.end()) return;
  Task& task = tasks_[index->second];
  if (task.state != State::kRunning) return;
  task.reply_time = timers_.Now();
  if (!reply.has_ended()) return;
  task.state = State::kEnded;
  task.failure_reason = reply.failure_reason();
  has_new_end_ = true;
  timer_.StartNoLaterThan(timers_.Now() + kMinAdvanceInterval);
}

bool RelocationRunner::HaveAllEnded() const {
  return std::ranges::all_of(tasks_, [](const Task& task) { return task.state == State::kEnded; });
}

std::vector<std::string> RelocationRunner::ListFailureReasons() const {
  std::vector<std::string> reasons;
  reasons.reserve(tasks_.size());
  for (const Task& task : tasks_)
    reasons.push_back(task.state == State::kEnded ? task.failure_reason : "it has not ended");
  return reasons;
}

void RelocationRunner::Advance() {
  const TimePoint now = timers_.Now();
  request_budget_ = kMaxRequestsPerPass;
  FailSilentSources(now);
  RepeatRequests(now);
  if (may_start_()) StartTasks(now);
  if (!HaveAllEnded()) {
    const TimePoint repeat_time =
        (request_queue_.empty() ? now : tasks_[request_queue_.front()].request_time) +
        kRepeatInterval;
    timer_.StartNoLaterThan(
        std::max(now + kMinAdvanceInterval, request_budget_ == 0 ? now : repeat_time));
  }
  if (!std::exchange(has_new_end_, false)) return;
  const std::function<void()> on_end = on_end_;
  on_end();
}

void RelocationRunner::FailSilentSources(TimePoint now) {
  std::set<HostId> silent_hosts;
  for (const Task& task : tasks_) {
    if (task.state == State::kRunning && now - task.reply_time >= kReplyTimeout)
      silent_hosts.insert(task.relocation.source.id);
  }
  for (Task& task : tasks_) {
    if (task.state == State::kEnded || !silent_hosts.contains(task.relocation.source.id)) continue;
    task.failure_reason =
        fmt::format("host {} does not answer{}", task.relocation.source.name,
                    task.state == State::kRunning ? ", so the result is unknown" : "");
    task.state = State::kEnded;
    has_new_end_ = true;
  }
}

void RelocationRunner::RepeatRequests(TimePoint now) {
  while (!request_queue_.empty() && request_budget_ > 0) {
    Task& task = tasks_[request_queue_.front()];
    if (task.state == State::kRunning && now < task.request_time + kRepeatInterval) return;
    request_queue_.pop_front();
    if (task.state == State::kRunning) SendRequest(task, now);
  }
}

void RelocationRunner::StartTasks(TimePoint now) {
  absl::flat_hash_map<std::string_view, int> counts_by_host;
  const auto count_task = [&](const Task& task) {
    ++counts_by_host[task.relocation.source.name];
    ++counts_by_host[task.relocation.destination];
  };
  for (const Task& task : tasks_) {
    if (task.state == State::kRunning) count_task(task);
  }
  for (Task& task : tasks_) {
    if (request_budget_ == 0) return;
    if (task.state != State::kWaiting ||
        counts_by_host[task.relocation.source.name] >= kMaxRunningPerHost ||
        counts_by_host[task.relocation.destination] >= kMaxRunningPerHost) {
      continue;
    }
    task.state = State::kRunning;
    task.reply_time = now;
    count_task(task);
    SendRequest(task, now);
  }
}

void RelocationRunner::SendRequest(Task& task, TimePoint now) {
  --request_budget_;
  task.request_time = now;
  request_queue_.push_back(&task - tasks_.data());
  records::SchedulerMessage message;
  records::RelocationRequest& request = *message.mutable_relocation_request();
  request.set_id(task.id);
  request.set_vm_id(static_cast<uint64_t>(task.relocation.vm));
  request.set_destination(task.relocation.destination);
  vms_.SendSchedulerMessage(task.relocation.source, message.SerializeAsString());
}

}  // namespace cutover
