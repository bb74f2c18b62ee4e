#pragma once

#include <absl/status/status.h>

#include <functional>
#include <optional>

#include "base/ids.h"
#include "cutover/internal/drain_records.pb.h"
#include "drain/agent/directive_order.h"
#include "drain/drain_environment.h"

namespace cutover {

// Follows one host's directive, and never returns to an older one. If the directory holds an older
// one, as after a restore, it writes the host's back. It belongs to the host's thread.
class DirectiveTracker {
 public:
  // `on_change` runs whenever a getter's result may have changed, first when the directive is
  // known.
  DirectiveTracker(DrainEnvironment environment, HostRef self, std::function<void()> on_change);

  // The last one that could be read.
  const records::HostDirective& GetDirective() const { return directive_; }
  // An error while this build cannot read the stored directive.
  const absl::Status& GetStatus() const { return status_; }
  // The latest generation in which the directory was found to hold no older directive.
  GenerationId GetCheckedGeneration() const { return checked_generation_; }

 private:
  void OnWatchedEntry(const std::optional<KeyValue>& entry);
  // Returns false, and changes nothing, if `entry` is older than the directive.
  bool AcceptEntry(const std::optional<KeyValue>& entry);
  void CheckStoredDirective();
  void FinishCheck(const absl::StatusOr<TransactionResult>& result);
  void RestoreStoredDirective();
  void ScheduleCheck(Duration delay);

  DrainEnvironment environment_;
  HostRef self_;
  std::function<void()> on_change_;
  records::HostDirective directive_;
  DirectiveOrder order_;
  absl::Status status_;
  GenerationId checked_generation_ = 0;
  bool has_started_ = false;
  // The step of the check or restoration in progress.
  RequestHandle step_;
  RequestHandle directive_watch_;
  RequestHandle attachment_watch_;
};

}  // namespace cutover
