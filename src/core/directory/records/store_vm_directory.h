#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "base/mutation.h"
#include "directory/records/record_cache.h"
#include "directory/records/vm_directory.h"
#include "directory/store/store_client.h"

namespace cutover {

// The number of attempts in a VM's history.
inline constexpr uint64_t kHistoryLength = 16;

// VmDirectory on a KeyValueStore. It must outlive its handles.
class StoreVmDirectory final : public VmDirectory {
 public:
  struct Options {
    HostRef self;
    Mutation mutation = Mutation::kNone;
    // Takes the entry at the host's key after a write, and returns true if the host stops because
    // of it. It must not destroy this object.
    std::function<bool(const std::optional<KeyValue>&)> check_fence;
    // Runs once for each request that has to wait for an operator. The same rule applies.
    std::function<void(const absl::Status&)> on_error;
    // Optional. The wall clock, for the history.
    std::function<int64_t()> get_unix_ms;
  };

  StoreVmDirectory(StoreClient& client, Options options);

  RequestHandle CreateVm(const v1::VmSpec& spec, std::function<void(absl::Status)> done) override;
  RequestHandle ReadVm(VmId vm, ReadCallback done) override;
  RequestHandle LookUpVm(VmId vm, ReadCallback done) override;
  RequestHandle Apply(const TransitionRequest& request, ViewCallback done) override;
  // Applies whatever `get_request` returns as each round begins and ends. Its VM must not change.
  [[nodiscard]] RequestHandle ApplyLatest(std::function<TransitionRequest()> get_request,
                                          ViewCallback done);
  void RecordAttempt(const v1::AttemptSummary& summary, bool is_followed,
                     std::function<void()> done) override;
  void OfferRecord(VmId vm, const std::string& value) override;
  RequestHandle ReadFence(const HostRef& host, std::function<void(bool)> done) override;
  const std::vector<HostRef>& GetWitnessCandidates() const override { return witness_candidates_; }
  void SetWitnessCandidates(std::vector<HostRef> hosts) { witness_candidates_ = std::move(hosts); }
  GenerationId GetGenerationId() const override { return client_.GetGenerationId(); }
  bool IsAvailable() const override { return client_.IsAvailable(); }

 private:
  class CreationCall;
  class TransitionCall;

  struct HistoryWrite {
    v1::AttemptSummary summary;
    Priority priority = Priority::kNormal;
    RequestHandle request;
  };

  void ExpediteHistoryWrites();
  void WriteHistory(const v1::AttemptSummary& summary, Priority priority,
                    std::function<void()> done);
  RequestHandle ReadAndCacheVm(VmId vm, Duration timeout, ReadCallback done);

  StoreClient& client_;
  Options options_;
  RecordCache cache_;
  std::vector<HostRef> witness_candidates_;
  std::map<uint64_t, HistoryWrite> history_writes_;
  uint64_t history_write_count_ = 0;
};

}  // namespace cutover
