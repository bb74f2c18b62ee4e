#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>

#include "base/random.h"
#include "base/timer.h"
#include "directory/store/key_value_store.h"
#include "etcd/member_set.h"
#include "etcd/standby_watches.h"
#include "etcd/transaction_queue.h"

namespace cutover {

// Reads one key and then follows it from the next revision. After any failure, compaction included,
// it starts again from a new read. It belongs to the loop's thread.
class KeyWatch {
 public:
  // Unless `standby` is null, it also starts again on a member that is ahead of its own.
  KeyWatch(CompletionLoop& loop, MemberSet& members, TransactionQueue& reads,
           StandbyWatches* standby, std::string key, Duration read_timeout,
           KeyValueStore::WatchCallback on_change);
  KeyWatch(const KeyWatch&) = delete;
  KeyWatch& operator=(const KeyWatch&) = delete;
  ~KeyWatch();

  // Starts again if the watch depends on that member.
  void LeaveMember(size_t index);

 private:
  struct Session;

  // The reads of watches that start together share a request.
  void ReadKey();
  void ReadKeyFromAheadMember();
  void StartSession(size_t member_index);
  void OnStandbyChange(size_t member_index, Revision revision);
  void Report(Revision revision, const std::optional<KeyValue>& entry);
  void OpenStream(Revision start_revision);
  void ReadStream();
  void CloseSession();
  void RestartLater();
  // A tag that runs `next` if the operation succeeds in the current session.
  void* CreateTag(std::function<void()> next);

  CompletionLoop& loop_;
  MemberSet& members_;
  TransactionQueue& reads_;
  std::string key_;
  Duration read_timeout_;
  KeyValueStore::WatchCallback on_change_;
  // Null between sessions.
  std::shared_ptr<Session> session_;
  Random random_;
  Timer restart_timer_;
  StandbyWatches* standby_;
  int64_t standby_id_ = 0;
  // The revision up to which changes have been reported.
  Revision revision_ = 0;
  // While `lag_timer_` is active: a member that has a later change, and its revision.
  size_t ahead_member_index_ = 0;
  Revision ahead_revision_ = 0;
  // It doubles while the watch stays behind, so that a slow read can end.
  Duration lag_timeout_;
  Timer lag_timer_;
};

}  // namespace cutover
