#pragma once

#include <array>
#include <map>
#include <string>

#include "migration/attempt.h"

namespace cutover {

// The undecided handoffs of other hosts that may need this host's vote. Silence never ends a hold:
// this host queries both sides and the directory until one of them shows that no vote is needed.
class WitnessHolds {
 public:
  explicit WitnessHolds(MigrationContext& context);

  void OnHold(const HostRef& from, const wire::WitnessHold& message);
  void OnRelease(const HostRef& from, const wire::WitnessRelease& message);

  // Names the held VMs and their hosts. Empty if there is no hold.
  std::string GetWaitReason() const;

 private:
  struct Side {
    HostRef host;
    // It is fenced, or has answered that it needs no vote.
    bool is_released = false;
    RequestHandle fence_read;
  };

  struct Hold {
    std::string vm_name;
    // The source, then the destination.
    std::array<Side, 2> sides;
    TimePoint last_message_time;
    // By the last view, which a restore may undo.
    bool has_ended_in_directory = false;
    RequestHandle vm_read;

    Side* FindSide(const HostRef& host);
    bool IsActive() const;
  };

  void Poll();
  void QuerySide(AttemptId id, Side& side);
  void ReadRecord(AttemptId id, Hold& hold);

  MigrationContext& context_;
  std::map<AttemptId, Hold> holds_;
  Timer poll_timer_;
};

}  // namespace cutover
