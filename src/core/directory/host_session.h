#pragma once

#include <absl/status/status.h>

#include <functional>
#include <memory>
#include <optional>

#include "base/mutation.h"
#include "directory/records/fleet_directory.h"
#include "directory/records/schema.h"
#include "directory/records/vm_directory.h"
#include "directory/recovery/report_source.h"
#include "directory/store/store_client.h"

namespace cutover {

class DirectoryOpener;
class HostReporter;
class StoreVmDirectory;

struct HostSessionOptions {
  // What to register. ref.incarnation is a lower bound: a daemon passes the Unix time in seconds,
  // so that a directory restored from a backup never hands out a number twice.
  records::HostRecord record;
  // Optional. Replaces that bound until the registration is first sent. Two daemons that started in
  // one second then differ, since a restore lies between their registrations.
  std::function<uint64_t()> get_min_incarnation;
  // Returns true only with proof that the unfenced predecessor no longer runs. Null means no proof.
  std::function<bool(const records::HostRecord& predecessor)> is_proved_dead;
  // Optional. A further condition of the registration, given the host's entry in the directory.
  std::function<absl::Status(const std::optional<KeyValue>& entry)> check_entry;
  Mutation mutation = Mutation::kNone;
  // Optional. The wall clock, which dates each attempt in the history.
  std::function<int64_t()> get_unix_ms;

  // Runs once for each try, which is repeated for as long as the directory is down.
  // FailedPrecondition if the predecessor is neither fenced nor proved dead.
  std::function<void(const absl::Status&)> on_registered;
  // Runs at most once, from a timer. The host must stop; the callback may destroy the session.
  std::function<void()> on_fenced;
  // Optional. Reports, for the log, a record that this build cannot use. The request keeps waiting.
  std::function<void(const absl::Status&)> on_error;
};

// Everything that one incarnation of a host does with the directory, for the daemon and the
// simulator alike: it registers, watches its own record, and provides the VM records. It has
// StoreClient's thread, and must outlive the handles of both directories.
class HostSession {
 public:
  // Starts the registration.
  HostSession(StoreClient& client, HostSessionOptions options);
  HostSession(const HostSession&) = delete;
  HostSession& operator=(const HostSession&) = delete;
  ~HostSession();

  // Tries again after on_registered has reported an error.
  void RetryRegistration();

  // These are valid once on_registered has been called with OK.
  HostRef GetSelf() const { return view_.GetRef(); }
  const HostView& GetView() const { return view_; }
  VmDirectory& GetVmDirectory();
  FleetDirectory& GetFleetDirectory();

  // Once registered. Until the handle is dropped, the session reports `source` in each generation,
  // and checks the records of the VMs that it runs. A store that does not attach has no
  // generations. `find_peer_process` is as in HostReporter::Options.
  [[nodiscard]] RequestHandle EnableReports(
      ReportSource& source, std::function<std::string(const HostRef&)> find_peer_process = nullptr);

  // Returns true, and schedules on_fenced, if the host must stop because of `entry` at its key.
  bool CheckFence(const std::optional<KeyValue>& entry);

  // True while this daemon holds VMs, and another one has its name; see NameConflict.
  bool IsWaitingForName() const;
  // True if on_fenced runs because another daemon has requested the name. The caller must then
  // fence this incarnation, once it has stopped.
  bool HasReleasedName() const { return has_released_name_; }

 private:
  absl::StatusOr<StoreClient::KeyUpdate> PlanRegistration(const std::optional<KeyValue>& entry);
  void FinishRegistration(const absl::Status& status);
  void OnOwnEntry(const std::optional<KeyValue>& entry);
  void ReportFence();
  void OnDuplicateDaemon(bool must_stop);
  void ReportNameConflict(bool is_owner) const;

  StoreClient& client_;
  HostSessionOptions options_;
  HostView view_;
  bool has_sent_registration_ = false;
  bool has_released_name_ = false;
  // What the watch last showed at the host's key, for a reporter that starts later.
  std::optional<KeyValue> own_entry_;
  std::weak_ptr<HostReporter> report_;
  std::unique_ptr<StoreVmDirectory> vm_directory_;
  std::unique_ptr<FleetDirectory> fleet_directory_;
  std::unique_ptr<DirectoryOpener> opener_;
  RequestHandle registration_;
  RequestHandle watch_;
  RequestHandle fence_report_;
};

}  // namespace cutover
