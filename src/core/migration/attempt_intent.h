#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <utility>

#include "migration/attempt.h"

namespace cutover {

// An attempt's entry in the VM's record, as its source last saw it.
class AttemptIntent {
 public:
  // `on_result` runs after each Record, with an error if the attempt must end.
  AttemptIntent(const Attempt& attempt,
                std::function<void(const absl::StatusOr<VmView>&)> on_result)
      : attempt_(attempt), on_result_(std::move(on_result)) {}

  void Record();
  bool IsRecording() const { return request_ != nullptr; }
  void CancelRecording() { request_ = nullptr; }

  // Returns true if the directory has just shown the intent, and otherwise records it again.
  bool Confirm();
  // The directory's, when it last showed the intent.
  GenerationId GetGenerationId() const { return generation_id_; }

  // Only a request can find an outage, and a pre-copy makes none. This makes one at intervals.
  void ProbeDirectory();

 private:
  void OnView(const VmView& view);

  const Attempt& attempt_;
  std::function<void(const absl::StatusOr<VmView>&)> on_result_;
  bool was_recorded_ = false;
  // Null unless the request is in progress.
  RequestHandle request_;
  TimePoint confirmation_time_;
  GenerationId generation_id_ = 0;
  RequestHandle probe_;
  TimePoint next_probe_time_;
};

}  // namespace cutover
