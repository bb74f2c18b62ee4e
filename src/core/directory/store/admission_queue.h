#pragma once

#include <cstddef>
#include <functional>
#include <list>

#include "base/random.h"
#include "base/timer.h"
#include "directory/store/admission_window.h"
#include "directory/store/key_value_store.h"

namespace cutover {

// Decides when the first copy of each of one client's transactions is sent. Urgent ones never wait,
// and normal ones never wait for background ones. It belongs to the thread of `timers`, and must
// outlive its tickets.
class AdmissionQueue {
 public:
  // One transaction's position in the queue, and then its slot in the window.
  class Ticket {
   public:
    // `start` may run within Enqueue, and must not create or destroy a ticket. Its argument says
    // that another transaction starts right after this one.
    Ticket(AdmissionQueue& queue, Priority priority, std::function<void(bool is_followed)> start);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { Release(); }

    // For up to `max_hold`, a background transaction starts only together with another.
    void Enqueue(Duration max_hold);
    // Reports the store's latency, measured from the start.
    void RecordAnswer();
    void Release();

   private:
    friend class AdmissionQueue;

    void MoveTo(std::list<Ticket*>& list);

    AdmissionQueue& queue_;
    Priority priority_;
    std::function<void(bool)> start_;
    Timer hold_timer_;
    TimePoint start_time_;
    std::list<Ticket*>* list_ = nullptr;
    std::list<Ticket*>::iterator position_;
  };

  AdmissionQueue(TimerQueue& timers, Random& random);

 private:
  void Dispatch();
  bool HasBacklog() const { return !waiting_normal_.empty() || !waiting_background_.empty(); }

  TimerQueue& timers_;
  Random& random_;
  AdmissionWindow window_;
  std::list<Ticket*> waiting_normal_;
  std::list<Ticket*> waiting_background_;
  std::list<Ticket*> held_;
  std::list<Ticket*> started_normal_;
  std::list<Ticket*> started_background_;
  Timer dispatch_timer_;
};

}  // namespace cutover
