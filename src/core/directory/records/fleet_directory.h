#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "directory/records/command.h"
#include "directory/records/liveness_challenge.h"
#include "directory/records/schema.h"
#include "directory/records/vm_directory.h"
#include "directory/records/vm_record_writer.h"
#include "directory/records/vm_snapshot.h"
#include "directory/store/store_client.h"

namespace cutover {

struct FenceCommand {
  CommandId id;
  // The command records this, unless the host answers first.
  CommandResult result;
  // Without it, the command fences nothing. With it, the fence's write fails if the host has
  // answered, and the command then records that refusal.
  std::optional<Challenge> challenge;
  // Runs between the last read and a write that depends on `challenge`. Its error is not recorded.
  std::function<absl::Status()> check_write;
};

// The result of a fence of an incarnation that `latest` shows as fenced already. A recovery may
// only have restored a later one, which is the one that the operator meant.
absl::Status CheckRedundantFence(const HostView& latest, const Generation& generation);

// The directory as operators and placement use it: hosts, and VMs by name. It keeps no state, and
// has StoreClient's rules for threads, handles and callbacks. A bad name gives InvalidArgument, an
// unknown one NotFound, and a store that does not answer within `timeout` Unavailable. While
// the directory recovers, an unknown name gives IsRecoveryError.
class FleetDirectory {
 public:
  // With a `requester`, each write is conditional on that incarnation not being fenced.
  explicit FleetDirectory(StoreClient& client, std::optional<HostRef> requester = std::nullopt,
                          Duration timeout = 10s);

  // IsRecoveryError if the host HasUnconfirmedFence.
  [[nodiscard]] RequestHandle GetHost(const std::string& name, ResultCallback<HostView> done);
  // In ascending order of name.
  [[nodiscard]] RequestHandle ListHosts(ResultCallback<std::vector<HostView>> done);

  // Declares one incarnation dead, for good. The caller must know that it is. It succeeds with no
  // change if a successor has registered.
  [[nodiscard]] RequestHandle FenceHost(const std::string& name, uint64_t incarnation,
                                        ResultCallback<HostView> done);
  // FenceHost as an operator's command. `done` receives the result of whichever copy finished
  // first.
  [[nodiscard]] RequestHandle RunFenceCommand(const FenceCommand& command,
                                              ResultCallback<std::string> done);

  // IsRecoveryError also if that VM is unknown, since the name may be a backup's.
  [[nodiscard]] RequestHandle ResolveVmName(const std::string& name, ResultCallback<VmId> done);
  // Every VM that has a record with `name` and is not destroyed. Only a restore leaves several.
  [[nodiscard]] RequestHandle ListVmIdsByName(const std::string& name,
                                              ResultCallback<std::set<VmId>> done);
  [[nodiscard]] RequestHandle FindVm(const std::string& name, ResultCallback<VmView> done);
  // Every VM that is not destroyed, in ascending order of id. Fences are read before the records,
  // so a VM that is reported lost is lost. It parses the whole fleet: keep it off the host loop.
  [[nodiscard]] RequestHandle ListVms(ResultCallback<std::vector<VmView>> done);
  // The VM's latest attempts, oldest first.
  [[nodiscard]] RequestHandle GetHistory(VmId vm,
                                         ResultCallback<std::vector<v1::AttemptSummary>> done);
  // Frees the name of a lost VM. FailedPrecondition if it is neither lost nor destroyed.
  [[nodiscard]] RequestHandle DestroyLostVm(VmId vm, DirectoryStatusCallback done);

 private:
  struct NamedVm {
    VmId id{};
    bool is_directory_open = true;
  };

  // With `may_repair`, a name that is free although it has a namesake is repaired and read again.
  RequestHandle ReadName(const std::string& name, ResultCallback<NamedVm> done,
                         bool may_repair = true);
  void WriteDestruction(const StoredVm& lost, VmRecordWriter writer, RequestHandle& step,
                        const DirectoryStatusCallback& done);
  std::vector<Compare> GetGuards() const;

  StoreClient& client_;
  std::optional<HostRef> requester_;
  Duration timeout_;
};

}  // namespace cutover
