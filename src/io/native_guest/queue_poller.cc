#include "native_guest/queue_poller.h"

#include <sys/eventfd.h>

namespace cutover {

QueuePoller::QueuePoller(EventLoop& loop)
    : loop_(loop),
      event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      watch_(loop, event_.Get(), [this] { OnDispatch(); }, FdWatch::Priority::kDeferrable) {}

void QueuePoller::OnDispatch() {
  const bool should_poll = loop_.GetWakeMode() == WakeMode::kBatched && !callbacks_.empty();
  if (should_poll != is_polling_) {
    is_polling_ = should_poll;
    eventfd_t count = 0;
    should_poll ? eventfd_write(event_.Get(), 1) : eventfd_read(event_.Get(), &count);
  }
  for (const auto& [key, poll] : callbacks_) poll();
}

}  // namespace cutover
