#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cutover/internal/drain_records.pb.h"
#include "drain/agent/local_vms.h"
#include "drain/drain_environment.h"
#include "drain/vm_list.h"

namespace cutover {

// Keeps one host's HostUsage, HostReport and DrainManifests in the directory. It writes only what
// has changed, and one transaction at a time. It belongs to the host's thread.
class UsagePublisher {
 public:
  struct Records {
    records::HostUsage usage;
    records::HostReport report;
    // Those that are to be written.
    std::vector<records::DrainManifest> manifests;
    // Write even unchanged records every few seconds, so that operators can tell a blocked host
    // from a dead one. Only a host that is draining does so.
    bool shows_liveness = false;
    // The host is about to record a transition, so the write may wait to share its request.
    bool expects_transition = false;
  };

  // Unless `is_complete`, the directory has all manifests of the earlier calls.
  using CollectFunction = std::function<Records(bool is_complete)>;

  UsagePublisher(DrainEnvironment environment, HostRef self, CollectFunction collect,
                 std::function<void()> on_written);

  // Collects and writes the records once `min_interval` has passed since the last write began.
  // Unless that is 0, the write has background priority.
  void RequestWrite(Duration min_interval);

  // Reads the usage back after a random delay, and writes it again if it is not this host's last
  // write, as after a restore from a backup.
  void RequestCheck();

 private:
  void Check();
  void Write();
  void ForgetWrittenRecords();
  void WritePadding();
  void FinishWrite(const absl::StatusOr<TransactionResult>& result);

  DrainEnvironment environment_;
  HostRef self_;
  CollectFunction collect_;
  std::function<void()> on_written_;

  Timer timer_;
  RequestHandle request_;
  RequestHandle check_;
  RequestHandle padding_request_;
  size_t pending_padding_count_ = 0;
  // The timer fired during a write.
  bool is_write_due_ = false;
  Priority next_priority_ = Priority::kBackground;
  Priority request_priority_ = Priority::kBackground;
  TimePoint write_time_ = TimePoint::min();
  VmListWriter vm_list_;
  std::string written_usage_;
  // Of the write in progress.
  size_t write_bytes_ = 0;
  bool is_usage_in_write_ = false;
  // The usage and the report, without its time; empty if they must be written again.
  std::string written_content_;
  // Each write is conditional on these, so that a delayed copy of an old write cannot apply.
  Revision usage_revision_ = 0;
  Revision report_revision_ = 0;
  // The last one collected, with has_earlier_generation also if a stored one has shown that.
  records::HostUsage previous_usage_;
};

}  // namespace cutover
