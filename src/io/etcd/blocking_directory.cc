#include "etcd/blocking_directory.h"

#include <random>

#include "etcd/store_loop.h"

namespace cutover {
namespace {

thread_local std::function<void()> on_progress;

}  // namespace

BlockingDirectory::ProgressObserver::ProgressObserver(std::function<void()> on_answer) {
  on_progress = std::move(on_answer);
}

BlockingDirectory::ProgressObserver::~ProgressObserver() { on_progress = nullptr; }

absl::StatusOr<HostView> BlockingDirectory::GetHost(const std::string& name) const {
  return CallFleet<absl::StatusOr<HostView>>(&FleetDirectory::GetHost, name);
}

absl::StatusOr<std::vector<HostView>> BlockingDirectory::ListHosts() const {
  return CallFleet<absl::StatusOr<std::vector<HostView>>>(&FleetDirectory::ListHosts);
}

absl::StatusOr<VmId> BlockingDirectory::ResolveVmName(const std::string& name) const {
  return CallFleet<absl::StatusOr<VmId>>(&FleetDirectory::ResolveVmName, name);
}

absl::StatusOr<VmView> BlockingDirectory::FindVm(const std::string& name) const {
  return CallFleet<absl::StatusOr<VmView>>(&FleetDirectory::FindVm, name);
}

absl::StatusOr<std::vector<VmView>> BlockingDirectory::ListVms() const {
  return CallFleet<absl::StatusOr<std::vector<VmView>>>(&FleetDirectory::ListVms);
}

absl::StatusOr<std::vector<v1::AttemptSummary>> BlockingDirectory::GetHistory(VmId vm) const {
  return CallFleet<absl::StatusOr<std::vector<v1::AttemptSummary>>>(&FleetDirectory::GetHistory,
                                                                    vm);
}

absl::Status BlockingDirectory::DestroyLostVm(VmId vm) const {
  return CallFleet<absl::Status>(&FleetDirectory::DestroyLostVm, vm);
}

void BlockingDirectory::RunLoop(
    const std::function<RequestHandle(StoreClient&, FleetDirectory&)>& start,
    const std::function<bool()>& is_done) const {
  StoreLoop loop(etcd_);
  StoreClient client(loop.GetStore(), loop.GetTimers(), std::random_device()());
  client.SetListingBudget(etcd_.GetListingBudget());
  const RequestHandle watch = client.WatchAnswers([](const Transaction&, Duration) {
    if (on_progress) on_progress();
  });
  FleetDirectory fleet(client, requester_, timeout_);
  const RequestHandle request = start(client, fleet);
  loop.RunUntil(is_done);
}

}  // namespace cutover
