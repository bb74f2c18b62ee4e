#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/random.h"
#include "directory/store/key_value_store.h"
#include "etcd/completion_loop.h"
#include "etcd/member_set.h"

namespace cutover {

// Watches keys on every member, with one stream for each. A member that is paused or whose disk
// hangs leaves its watches silent, and this shows that without a poll (journal/idle-hosts.md). It
// belongs to the loop's thread.
class StandbyWatches {
 public:
  // Takes a member's index, and the revision of a change that it has applied.
  using Callback = std::function<void(size_t, Revision)>;

  StandbyWatches(CompletionLoop& loop, MemberSet& members);
  StandbyWatches(const StandbyWatches&) = delete;
  StandbyWatches& operator=(const StandbyWatches&) = delete;
  ~StandbyWatches();

  // Returns the id for RemoveKey. The watches start about a second later, and then also report the
  // changes after `get_known_revision()`, unless that is 0.
  int64_t AddKey(std::string key, std::function<Revision()> get_known_revision, Callback on_change);
  void RemoveKey(int64_t id);

 private:
  struct Key {
    std::string name;
    TimePoint add_time;
    std::function<Revision()> get_known_revision;
    Callback on_change;
  };
  struct Stream;
  using StreamPointer = std::shared_ptr<Stream>;

  void ScheduleUpdate();
  void UpdateStreams();
  void OpenStream(size_t member_index);
  void CloseStream(size_t member_index);
  void WriteNextRequest(const StreamPointer& stream);
  void ReadResponse(const StreamPointer& stream);
  // A tag that runs `next` if the operation succeeds and the stream is still open.
  void* CreateTag(const StreamPointer& stream, std::function<void()> next);

  CompletionLoop& loop_;
  MemberSet& members_;
  std::map<int64_t, Key> keys_;
  int64_t next_id_ = 1;
  // By member; null if it has none.
  std::vector<StreamPointer> streams_;
  Random random_;
  Timer update_timer_;
};

}  // namespace cutover
