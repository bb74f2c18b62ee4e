#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "directory/records/fleet_directory.h"
#include "directory/store/store_client.h"
#include "etcd/etcd_client.h"

namespace cutover {

// FleetDirectory as blocking calls, for tools and API threads. Each call runs an event loop of its
// own on the calling thread, so parsing never delays the host loop. Thread-safe.
class BlockingDirectory {
 public:
  // While it exists, `on_answer` runs whenever etcd answers a call of its thread.
  class ProgressObserver {
   public:
    explicit ProgressObserver(std::function<void()> on_answer);
    ProgressObserver(const ProgressObserver&) = delete;
    ProgressObserver& operator=(const ProgressObserver&) = delete;
    ~ProgressObserver();
  };

  // `etcd` must outlive this object. `requester` and `timeout` are as in FleetDirectory.
  explicit BlockingDirectory(EtcdClient& etcd, std::optional<HostRef> requester = std::nullopt,
                             Duration timeout = 10s)
      : etcd_(etcd), requester_(std::move(requester)), timeout_(timeout) {}

  const std::optional<HostRef>& GetRequester() const { return requester_; }

  absl::StatusOr<HostView> GetHost(const std::string& name) const;
  absl::StatusOr<std::vector<HostView>> ListHosts() const;

  absl::StatusOr<VmId> ResolveVmName(const std::string& name) const;
  absl::StatusOr<VmView> FindVm(const std::string& name) const;
  absl::StatusOr<std::vector<VmView>> ListVms() const;
  absl::StatusOr<std::vector<v1::AttemptSummary>> GetHistory(VmId vm) const;
  absl::Status DestroyLostVm(VmId vm) const;

  // Runs any other asynchronous request to its end. `start(client, fleet, done)` returns a
  // RequestHandle, and must lead to one call of `done(Result)`.
  template <typename Result, typename Start>
  Result Await(const Start& start) const {
    std::optional<Result> result;
    RunLoop(
        [&](StoreClient& client, FleetDirectory& fleet) -> RequestHandle {
          return start(client, fleet, [&](Result value) { result.emplace(std::move(value)); });
        },
        [&] { return result.has_value(); });
    return std::move(result).value();  // NOLINT(bugprone-unchecked-optional-access)
  }

 private:
  template <typename Result, typename Method, typename... Arguments>
  Result CallFleet(Method method, const Arguments&... arguments) const {
    return Await<Result>([&](StoreClient& /*client*/, FleetDirectory& fleet, auto done) {
      return (fleet.*method)(arguments..., std::move(done));
    });
  }

  void RunLoop(const std::function<RequestHandle(StoreClient&, FleetDirectory&)>& start,
               const std::function<bool()>& is_done) const;

  EtcdClient& etcd_;
  std::optional<HostRef> requester_;
  Duration timeout_;
};

}  // namespace cutover
