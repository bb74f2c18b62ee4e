#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "directory/records/schema.h"
#include "directory/recovery/report_source.h"
#include "directory/store/store_client.h"

namespace cutover {

inline constexpr int kMaxDeadIncarnations = 16;

// Adds `predecessor`, and the dead incarnations that it lists, to those of `record`. An empty
// `predecessor` stands for a missing record.
void AddDeadPredecessor(const records::HostRecord& predecessor, records::HostRecord& record);

// After a restore, a daemon can register over a live incarnation of its name of which it finds no
// record. Neither is then stopped while it holds a VM. The higher one keeps the name until it is
// empty or dead, and the lower one runs its guests meanwhile without writing any VM's record.
// journal/bugs/bug-second-daemon-fences-unnamed-host.md has the argument. It has StoreClient's
// thread.
class NameConflict {
 public:
  // No callback may destroy this object.
  struct Options {
    // As in HostSessionOptions.
    std::function<bool(const records::HostRecord&)> is_proved_dead;
    // Runs once for each other daemon. `is_owner` tells whether this one has the name.
    std::function<void(bool is_owner)> on_detected;
    // This daemon holds no VM and must stop.
    std::function<void(bool is_owner)> on_empty;
    // The other daemon is dead, and `self` now lists it, so its record may be replaced.
    std::function<void()> on_name_released;
  };

  // `self` must outlive this object.
  NameConflict(StoreClient& client, const ReportSource& source, HostView& self, Options options);

  // Takes each record that a watch shows at the host's key.
  void OnOwnRecord(const std::optional<HostView>& stored);

  // True if this daemon may continue although `stored`, of a higher incarnation, fences it.
  bool CanOutlive(const HostView& stored) const;

  bool IsWaitingForName() const { return stored_ && CanOutlive(*stored_); }

 private:
  bool IsUnknownTo(const HostView& stored) const;
  bool IsNameRequested() const;
  void Poll();
  void PollForName();
  void ReportDetection(bool is_owner);
  void WriteRequest(bool is_name_requested);

  StoreClient& client_;
  const ReportSource& source_;
  HostView& self_;
  Options options_;
  std::optional<HostView> stored_;
  // The registration_id of the stored record when on_detected last ran.
  uint64_t reported_registration_id_ = 0;
  bool has_withdrawn_request_ = false;
  RequestHandle write_;
  Timer poll_timer_;
};

}  // namespace cutover
