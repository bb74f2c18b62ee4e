#include "daemon/refusal_reporter.h"

#include <spdlog/spdlog.h>

namespace cutover {
namespace {

constexpr Duration kCheckInterval = 250ms;

}  // namespace

RefusalReporter::RefusalReporter(StoreClient& client)
    : client_(client), timer_(client.GetTimers(), [this] { CheckDirectory(); }) {}

void RefusalReporter::ScheduleCheck() {
  if (!calls_.empty() && !timer_.IsActive()) timer_.StartAfter(kCheckInterval);
}

void RefusalReporter::CheckDirectory() {
  absl::Status error;
  if (!client_.GetRefusal().ok()) {
    const std::string cause(client_.GetRefusal().message());
    spdlog::error("{}", cause);
    error = absl::UnknownError("the result is not yet known, since " + cause);
  }
  std::erase_if(calls_, [&error](const auto& end_call) { return end_call(error); });
  ScheduleCheck();
}

}  // namespace cutover
