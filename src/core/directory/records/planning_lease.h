#pragma once

#include <functional>
#include <string>

#include "directory/store/store_client.h"

namespace cutover {

// True if a command has only waited for its turn. The same request may then be sent again.
bool IsPlannerBusy(const absl::Status& status);

// Lets one host at a time plan a command such as a drain's start. Any two conflict, and each reads
// the whole fleet, so a client's copies of a slow one would only slow it further. No answer depends
// on the lease: a holder that stalls loses it, and the command's own compares still decide. It has
// StoreClient's rules for threads and callbacks.
class PlanningLease {
 public:
  // For how long a holder may fail to renew it.
  static constexpr Duration kTimeout = 2s;

  explicit PlanningLease(StoreClient& store);

  // `done` gets true if this object holds the lease. It gets false once another holder has released
  // it or has timed out, and the caller may then try again. Unavailable at `deadline`.
  // Each write of the lease has the compares and the generation of `conditions`, so that a copy of
  // a command writes nothing once that has a result.
  void Acquire(Transaction conditions, TimePoint deadline, ResultCallback<bool> done);
  // For the command's last transaction.
  static StoreOperation BuildRelease();
  // Requires IsHeld. If it fails, the lease times out.
  void Release(std::function<void()> done);
  bool IsHeld() const { return is_held_; }

 private:
  Transaction BuildWrite(Compare compare, StoreOperation operation) const;
  void RecordHolder(Revision revision);
  void ScheduleRenewal();
  void WaitForHolder(TimePoint deadline, const ResultCallback<bool>& done);

  StoreClient& store_;
  std::string token_;
  Transaction conditions_;
  bool is_held_ = false;
  // That of the other holder's last renewal, or 0 if there is no holder.
  Revision revision_ = 0;
  TimePoint holder_expiry_time_;
  Duration poll_interval_{};
  RequestHandle step_;
};

}  // namespace cutover
