#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>

#include "base/random.h"
#include "base/timer.h"
#include "directory/store/key_value_store.h"
#include "etcd/member_set.h"

namespace cutover {

// Reads one key and then follows it from the next revision. After any failure, compaction included,
// it starts again from a new read. It belongs to the loop's thread.
class KeyWatch {
 public:
  KeyWatch(CompletionLoop& loop, MemberSet& members, std::string key, Duration read_timeout,
           KeyValueStore::WatchCallback on_change);
  KeyWatch(const KeyWatch&) = delete;
  KeyWatch& operator=(const KeyWatch&) = delete;
  ~KeyWatch();

  // Starts again if the watch depends on that member.
  void LeaveMember(size_t index);

 private:
  struct Session;

  void ReadKey();
  void OpenStream(Revision start_revision);
  void ReadStream();
  void CloseSession();
  void RestartLater();
  // A tag that runs `next` if the operation succeeds in the current session.
  void* CreateTag(std::function<void()> next);

  CompletionLoop& loop_;
  MemberSet& members_;
  std::string key_;
  Duration read_timeout_;
  KeyValueStore::WatchCallback on_change_;
  // Null between sessions.
  std::shared_ptr<Session> session_;
  Random random_;
  Timer restart_timer_;
};

}  // namespace cutover
