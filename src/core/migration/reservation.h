#pragma once

#include <absl/status/status.h>

#include <string>

#include "migration/attempt.h"

namespace cutover {

// The source's side of an attempt's reservation. RESERVE is repeated until the destination accepts,
// and then serves as a keepalive until the seal. `attempt` must outlive it.
class Reservation {
 public:
  explicit Reservation(const Attempt& attempt) : attempt_(attempt) {}

  // `intent` is the VM's record, once that shows the attempt.
  void Start(const records::VmRecord& intent);
  void OnAccepted() { intent_record_.clear(); }
  void OnDestinationHeard() { last_heard_ = attempt_.GetContext().timers.Now(); }

  // An error says that the destination has restarted, or has been silent for silence_timeout.
  absl::Status CheckDestination() const;

  Duration GetKeepaliveInterval() const;
  bool IsReserveDue() const { return attempt_.GetContext().timers.Now() >= next_reserve_; }
  void SendReserve();

 private:
  const Attempt& attempt_;
  // Empty once the destination has accepted.
  std::string intent_record_;
  TimePoint last_heard_;
  TimePoint next_reserve_;
};

}  // namespace cutover
