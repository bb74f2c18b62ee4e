#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "migration/attempt.h"

namespace cutover {

// A VM's latest attempt that has ended with this host as its destination.
struct Tombstone {
  Epoch epoch = 0;
  bool has_run = false;
  std::string reason;
  // The highest epoch at which the VM has run here, or 0. TombstoneTable::Add maintains it.
  Epoch last_run_epoch = 0;
};

// Without a tombstone, a late RELEASE for a guest that has run here would get a REJECT, and late
// copies of its other messages would run it again. So beyond max_tombstones the table forgets only
// attempts that the directory shows as ended, and the directory then answers in their place.
class TombstoneTable {
 public:
  explicit TombstoneTable(MigrationContext& context);

  // Epoch 0 if there is none.
  Tombstone Find(VmId vm) const;
  // Replaces the VM's tombstone only if `tombstone` is later.
  void Add(VmId vm, Tombstone tombstone);

  bool MayHaveForgotten(AttemptId attempt) const;
  // Asks the directory, and runs `on_open` unless the attempt has ended or its VM has no record.
  // While that is in progress, a further call for the attempt replaces `on_open`.
  void CheckAttempt(AttemptId attempt, std::function<void()> on_open);

 private:
  struct Check {
    RequestHandle request;
    std::function<void()> on_open;
  };

  void Prune();
  void ForgetOldest();

  MigrationContext& context_;
  std::map<VmId, Tombstone> tombstones_;
  // The keys of tombstones_, oldest first.
  std::deque<VmId> order_;
  Epoch highest_forgotten_epoch_ = 0;
  std::map<AttemptId, Check> checks_;
  RequestHandle prune_read_;
  Timer prune_timer_;
};

}  // namespace cutover
