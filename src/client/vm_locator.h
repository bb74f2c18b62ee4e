#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "client/cluster_client.h"
#include "cutover/v1/api.pb.h"

namespace cutover {

// Follows one VM from host to host. It asks the last owner, then the directory, and if that does
// not answer, every endpoint. Once it has found the VM it keeps to its id, even if the name passes
// to another VM.
//
// NotFound means that the VM does not exist or was destroyed, and DataLoss that it is lost.
class VmLocator {
 public:
  // `client` must outlive the locator. `id` selects the VM unless it is 0.
  VmLocator(ClusterClient& client, std::string name, uint64_t id = 0);

  // Searches once for a host that says that it owns the VM, and waits about `timeout` for each
  // answer. Unavailable if none does.
  absl::Status Search(Duration timeout);

  // As Search, without asking the last owner first.
  absl::Status SearchFleet(Duration timeout);

  // Repeats Search until its result is not retryable or `timeout` has passed.
  absl::Status WaitForOwner(Duration timeout);

  // Sets `request.id`, and repeats the call, which must change nothing, on each owner in turn until
  // its result is not retryable or kDefaultCallTimeout has passed.
  template <typename Reply, typename Request>
  absl::StatusOr<Reply> CallOwner(Request request) {
    absl::StatusOr<Reply> reply;
    CUTOVER_RETURN_IF_ERROR(RepeatOnOwner([&](Duration timeout) {
      request.set_id(id_);
      reply = client_.GetRpc().Call<Reply>(address_, request, timeout);
      return reply.status();
    }));
    return reply;
  }

  // Asks one host what it holds of the VM.
  absl::StatusOr<v1::FindLocalVmReply> AskHost(const std::string& address, Duration timeout);
  // Returns the record of a lost VM too.
  absl::StatusOr<v1::GetVmReply> ReadRecord(Duration timeout);
  absl::StatusOr<v1::GetVmReply> ReadDirectory(Duration timeout);

  // 0 until a host or the directory has named the VM.
  uint64_t GetId() const { return id_; }
  const std::string& GetName() const { return name_; }
  // The API address of the last owner that was found.
  const std::string& GetAddress() const { return address_; }
  // True if a host has answered, so that the cluster is known to be up.
  bool HasReachedHost() const { return has_reached_host_; }

 private:
  v1::FindLocalVmRequest CreateRequest() const;
  absl::Status RepeatOnOwner(const std::function<absl::Status(Duration)>& call);
  bool FollowHints(Duration timeout);
  bool AskHosts(const std::vector<std::string>& addresses, Duration timeout);

  ClusterClient& client_;
  std::string name_;
  uint64_t id_ = 0;
  std::string address_;
  // The hosts of the last record whose state was UNKNOWN.
  std::vector<std::string> unconfirmed_addresses_;
  bool has_reached_host_ = false;
};

bool IsOwned(v1::VmPresence presence);

// For an error of VmLocator.
inline bool IsVmGone(const absl::Status& status) {
  return absl::IsDataLoss(status) || absl::IsNotFound(status);
}

std::string DescribeLoss(const v1::VmInfo& vm);

// For a request about `vm_name` that may have taken effect, or may yet do so.
absl::Status CreateUnknownResultError(const std::string& vm_name, const std::string& cause);

}  // namespace cutover
