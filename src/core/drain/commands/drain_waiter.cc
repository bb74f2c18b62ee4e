#include "drain/commands/drain_waiter.h"

#include <algorithm>
#include <utility>

#include "drain/drain_snapshot.h"

namespace cutover {
namespace {

constexpr Duration kPollInterval = 500ms;

}  // namespace

DrainWaiter::DrainWaiter(StoreClient& store, StatusReader read_status,
                         std::function<void(const v1::DrainStatus&)> on_progress,
                         DrainClient::Callback<v1::DrainStatus> done)
    : store_(store),
      read_status_(std::move(read_status)),
      on_progress_(std::move(on_progress)),
      done_(std::move(done)),
      timer_(store.GetTimers(), [this] { Poll(); }) {
  Poll();
}

void DrainWaiter::Poll() {
  is_poll_due_ = poll_ != nullptr;
  if (!is_poll_due_) poll_ = read_status_([this](const auto& list) { FinishPoll(list); });
}

void DrainWaiter::FinishPoll(const absl::StatusOr<v1::DrainList>& list) {
  const RequestHandle finished_poll = std::exchange(poll_, nullptr);
  timer_.StartAfter(is_poll_due_ ? 0s : kPollInterval);
  if (!list.ok()) {
    if (!absl::IsUnavailable(list.status())) std::exchange(done_, nullptr)(list.status());
    return;
  }
  const v1::DrainStatus& status = list->drains(0);
  if (HasEnded(status)) {
    std::exchange(done_, nullptr)(status);
    return;
  }
  WatchUnfinishedHost(status);
  if (on_progress_) on_progress_(status);
}

void DrainWaiter::WatchUnfinishedHost(const v1::DrainStatus& status) {
  const auto host = std::ranges::find_if(status.hosts(), [](const v1::HostDrainStatus& member) {
    return member.state() == v1::HOST_DRAIN_STATE_PENDING ||
           member.state() == v1::HOST_DRAIN_STATE_DRAINING;
  });
  if (host == status.hosts().end() || host->name() == watched_host_) return;
  watched_host_ = host->name();
  watch_ = store_.GetStore().Watch(GetUsageKey(watched_host_), [this](const auto&) { Poll(); });
}

}  // namespace cutover
