#include "simulator/virtual_directory.h"

#include <algorithm>

#include "base/check.h"

namespace cutover::simulator {
namespace {

constexpr Duration kLeaderPollInterval = 20ms;
// Beyond this, etcd refuses proposals.
constexpr int kMaxQueuedWrites = 5000;

absl::Status MakeUnknownResult() {
  return absl::UnavailableError("the request's result is unknown");
}

bool HasPut(const std::vector<StoreOperation>& operations) {
  return std::ranges::count(operations, StoreOperation::Kind::kPut, &StoreOperation::kind) > 0;
}

}  // namespace

VirtualDirectory::VirtualDirectory(Machine& machine, const DirectoryOptions& options)
    : machine_(machine), options_(options), is_member_up_(options.member_count, true) {}

void VirtualDirectory::Execute(Transaction transaction, ReplyCallback reply) {
  Random& random = machine_.random;
  if (!leader_) return;
  if (DrawEvent(random, options_.unknown_result_probability)) {
    reply = [reply = std::move(reply)](const auto&) { reply(MakeUnknownResult()); };
    if (random.DrawBool(0.5)) {
      reply(MakeUnknownResult());
      return;
    }
  }
  if (transaction.IsPlainRead()) {
    const bool is_stale =
        options_.max_lag > 0s && DrawEvent(random, options_.stale_read_probability);
    auto result = (is_stale ? lagging_database_ : database_).Execute(transaction);
    if (options_.read_interval == 0s) return reply(std::move(result));
    next_read_time_ = std::max(next_read_time_, machine_.scheduler.Now()) + options_.read_interval;
    machine_.scheduler.ScheduleAt(
        next_read_time_, [result = std::move(result), reply = std::move(reply)] { reply(result); });
    return;
  }
  if (is_quota_exceeded_ && (HasPut(transaction.on_success) || HasPut(transaction.on_failure))) {
    reply(absl::FailedPreconditionError("database space exceeded"));
    return;
  }
  if (DrawEvent(random, options_.late_write_probability)) {
    reply(MakeUnknownResult());
    ScheduleLateWrite(std::move(transaction));
    return;
  }
  if (next_write_time_ - machine_.scheduler.Now() > kMaxQueuedWrites * options_.write_interval) {
    reply(absl::UnavailableError("too many requests"));
    return;
  }
  next_write_time_ = std::max(next_write_time_ + options_.write_interval, machine_.scheduler.Now());
  machine_.scheduler.ScheduleAt(next_write_time_ + options_.write_latency,
                                [this, term = term_, transaction = std::move(transaction),
                                 reply = std::move(reply)]() mutable {
                                  if (term == term_) {
                                    reply(ApplyWrite(std::move(transaction)));
                                  } else if (machine_.random.DrawBool(0.5)) {
                                    // The next leader holds the entry, and commits it.
                                    ScheduleLateWrite(std::move(transaction));
                                  }
                                });
}

void VirtualDirectory::ScheduleLateWrite(Transaction transaction) {
  const Duration delay =
      leader_ ? DrawDuration(machine_.random, options_.max_lag) : kLeaderPollInterval;
  machine_.scheduler.ScheduleAfter(delay, [this, restore_count = restore_count_,
                                           transaction = std::move(transaction)]() mutable {
    if (restore_count != restore_count_) return;
    if (leader_) {
      ApplyWrite(std::move(transaction)).IgnoreError();
    } else {
      ScheduleLateWrite(std::move(transaction));
    }
  });
}

absl::StatusOr<TransactionResult> VirtualDirectory::ApplyWrite(Transaction transaction) {
  const Revision revision = database_.GetRevision();
  absl::StatusOr<TransactionResult> result = database_.Execute(transaction);
  if (options_.max_lag > 0s && database_.GetRevision() != revision) {
    unreplicated_writes_.push_back(std::move(transaction));
    machine_.scheduler.ScheduleAfter(
        DrawDuration(machine_.random, options_.max_lag), [this, restore_count = restore_count_] {
          if (restore_count != restore_count_) return;
          lagging_database_.Execute(unreplicated_writes_.front()).IgnoreError();
          unreplicated_writes_.pop_front();
        });
  }
  return result;
}

void VirtualDirectory::Watch(const std::string& key, Watcher watcher) {
  if (!leader_) {
    machine_.scheduler.ScheduleAfter(
        kLeaderPollInterval,
        [this, key, watcher = std::move(watcher)]() mutable { Watch(key, std::move(watcher)); });
    return;
  }
  if (!watcher(database_.Get(key))) return;
  const uint64_t id = next_subscription_id_++;
  subscriptions_[id] = database_.Subscribe(
      key, [this, id, watcher = std::move(watcher)](const std::optional<KeyValue>& entry) {
        if (watcher(entry)) return;
        machine_.scheduler.ScheduleAfter({}, [this, id] { subscriptions_.erase(id); });
      });
}

void VirtualDirectory::OpenStream(const Machine& client, const std::function<void()>& on_open,
                                  std::function<void()> on_end) {
  if (!IsAnyMemberUp()) {
    machine_.scheduler.ScheduleAfter(kLeaderPollInterval,
                                     [this, &client, on_open, on_end = std::move(on_end)] {
                                       OpenStream(client, on_open, on_end);
                                     });
    return;
  }
  stream_ends_.emplace_back(&client, std::move(on_end));
  on_open();
}

void VirtualDirectory::EndStreams() {
  ++outage_count_;
  for (const auto& [client, on_end] : std::exchange(stream_ends_, {})) on_end();
}

void VirtualDirectory::EndStreamsOf(const Machine& client) {
  for (auto& stream : std::exchange(stream_ends_, {})) {
    stream.first == &client ? stream.second() : stream_ends_.push_back(std::move(stream));
  }
}

void VirtualDirectory::Restore(const MemoryDatabase::Backup& backup) {
  CUTOVER_CHECK(!IsAnyMemberUp());
  unreplicated_writes_.clear();
  EndStreams();
  ++restore_count_;
  lagging_database_.Restore(backup);
  database_.Restore(backup);
}

bool VirtualDirectory::HasQuorum() const {
  return 2 * static_cast<size_t>(std::ranges::count(is_member_up_, true)) > is_member_up_.size();
}

bool VirtualDirectory::IsAnyMemberUp() const { return std::ranges::count(is_member_up_, true) > 0; }

void VirtualDirectory::SetMemberUp(uint32_t member_index, bool is_up) {
  if (is_member_up_.at(member_index) == is_up) return;
  is_member_up_[member_index] = is_up;
  if (leader_ && is_member_up_[*leader_] && HasQuorum()) return;
  leader_.reset();
  ++term_;
  if (!HasQuorum()) return;
  machine_.scheduler.ScheduleAfter(options_.election_duration, [this, term = term_] {
    if (term != term_) return;
    leader_ = std::find(is_member_up_.begin(), is_member_up_.end(), true) - is_member_up_.begin();
  });
}

void VirtualDirectory::SetAllMembersUp(bool is_up) {
  for (uint32_t index = 0; index < is_member_up_.size(); ++index) SetMemberUp(index, is_up);
}

}  // namespace cutover::simulator
