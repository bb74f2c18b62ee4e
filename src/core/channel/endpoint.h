#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "channel/gone_peers.h"
#include "channel/refusal_monitor.h"
#include "channel/stream.h"

namespace cutover {

namespace wire {
class VmState;
}

class Router;

struct OperationResult {
  ResultCode code = ResultCode::kOk;
  // Valid until the next call of the handler.
  ByteSpan data;
};

// Gives the operations of a VM's streams their meaning. It must not send from within a call.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  // A hint that ApplyOperation is about to be called with `operation`.
  virtual void PrefetchTarget(const Operation& operation) const = 0;
  // kWouldBlock postpones the operation until Stream::ResumeOperations. Only an open endpoint may.
  virtual OperationResult ApplyOperation(VmId sender, const OperationView& view) = 0;
  // Each of `operations` has ended with `code` and `data`.
  virtual void OnOperationsEnded(const Route& receiver, std::span<const LoggedOperation> operations,
                                 ResultCode code, ByteSpan data) = 0;
  // The memory that further results of `size_bytes` would take, if the guest leaves many unread.
  virtual uint64_t GetResultGrowthBytes(uint64_t /*size_bytes*/) const { return 0; }
  // A stream that returned kWouldBlock has room again.
  virtual void OnWritable() = 0;
  // Follows the failure of every unacknowledged operation toward `remote`.
  virtual void OnRemoteGone(VmId remote) = 0;
};

// All streams of one copy of a VM. It starts closed.
class Endpoint {
 public:
  Endpoint(Router& router, VmId vm, StreamHandler& handler);
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;
  ~Endpoint();

  VmId GetVmId() const { return vm_; }
  Epoch GetEpoch() const { return epoch_; }
  Router& GetRouter() const { return router_; }
  const ChannelContext& GetContext() const { return context_; }
  StreamHandler& GetHandler() const { return handler_; }

  // The time at which the VM's operations count as issued. It saves a clock read for each.
  TimePoint GetSliceTime() const { return slice_time_; }
  void SetSliceTime(TimePoint now) { slice_time_ = now; }

  bool IsOpen() const { return mode_ == Mode::kOpen; }
  bool IsClosed() const { return mode_ == Mode::kClosed; }

  // Receives and sends as the VM's owner at `epoch`, starting with every send log in full.
  void Open(Epoch epoch);
  // Receives, and holds back everything that it would send.
  void OpenGated(Epoch epoch);
  // Writes the frames that are due, and from then on neither changes nor sends anything.
  void Close();

  // Writes the frames that are due. From then on it holds back all that it would send, and passes
  // each frame that it receives to `tap`, until it is opened or closed.
  using FrameTap = std::function<void(const Link& from, ByteSpan body)>;
  void StartTap(FrameTap tap);
  const FrameTap& GetTap() const { return tap_; }

  // Creates the stream on first use.
  Stream& GetStream(VmId remote) {
    const auto found = streams_by_remote_.find(remote);
    return found != streams_by_remote_.end() ? *found->second : CreateStream(remote);
  }

  // False if the stream toward `remote` does not exist, and the host has no memory for it.
  bool AdmitPeer(VmId remote, MemoryUse use) const;

  const Stream* FindStream(VmId remote) const;
  void PrefetchStreamSlot(VmId remote) const { streams_by_remote_.prefetch(remote); }
  // A hint that the VM is about to call `remote`. Only the streams of a VM with many miss the
  // cache.
  bool HasColdStreams() const { return streams_.size() > kMaxCachedStreamCount; }
  void PrefetchStream(VmId remote) const;
  const std::vector<std::unique_ptr<Stream>>& GetStreams() const { return streams_; }

  uint64_t GetMemoryBytes() const;

  bool HasExcessGoneStreams() const;
  // Replaces each stream toward a VM that is gone, and not `pinned`, with that VM's id, and returns
  // the ids. Only while the endpoint is open and not being exported.
  std::vector<VmId> ForgetGoneStreams(const absl::flat_hash_set<VmId>& pinned);

  // An export holds the streams that changed since the last, or since ForgetExports.
  void ForgetExports();
  uint64_t GetUnexportedLogBytes() const;
  // True if a peer is on, or is moving to, a host that no export has named.
  bool HasUnexportedHosts() const;
  // Unless this is FINAL, it leaves the streams beyond a bounded size, or beyond the host's free
  // memory, to the next export, which starts with them. A full host exports a stream in parts.
  void ExportChanges(wire::VmState& state);
  // The host's refusal, if the last export left some of a stream's results for lack of memory.
  const absl::Status& GetExportStatus() const { return export_status_; }
  // True from such an export until LiftLogLimit. Peers' reads then wait for confirmations.
  bool HasDeferredResults() const { return has_deferred_results_; }
  // True until each stream has been exported once, and while the last export has left a stream
  // whose receiver does not answer. Such a log only fills, so further exports complete it.
  bool HasExportBacklog() const {
    return export_position_ < streams_.size() || has_stalled_backlog_;
  }

  // Returns true if the unexported operations are at most `max_bytes`, or each stream's are within
  // its share of that. Until LiftLogLimit, a stream is then slowed while it is at its share.
  bool LimitUnexportedLogs(uint64_t max_bytes);
  // With pacing, it likewise gives each stream that reads a share of `max_bytes` for the results
  // that it receives between two exports.
  void LimitResults(uint64_t max_bytes);
  // True if a stream may be waiting for the next export.
  bool HasStreamAtLogLimit() const;
  void LiftLogLimit();
  uint64_t GetUnexportedLogLimit() const { return unexported_log_limit_; }
  // A stream at its share refuses calls, until an acknowledgment or export. This call is for a
  // guest whose calls to all VMs share one queue. A stream whose refusals would hold that queue for
  // long is then paced: it accepts calls and transmits none until its next export, so its guest
  // stops for lack of completions.
  void EnableLogLimitByPacing() { is_log_limit_by_pacing_ = true; }
  bool IsLogLimitByPacing() const { return is_log_limit_by_pacing_; }
  RefusalMonitor& GetRefusalMonitor() { return refusal_monitor_; }

  // Returns false if the input is malformed.
  bool ImportChanges(const wire::VmState& state);

 private:
  enum class Mode : uint8_t { kClosed, kGated, kOpen };

  static constexpr size_t kMaxCachedStreamCount = 256;

  [[gnu::noinline]] Stream& CreateStream(VmId remote);
  void WriteDueFrames();
  void ResumeLimitedStreams();
  // A guest replaces the calls that are in flight when pacing stops its stream.
  uint64_t GetOvershootFactor() const { return is_log_limit_by_pacing_ ? 2 : 1; }
  void LowerLogLimit(uint64_t max_bytes, uint64_t stream_count);
  bool HasUnexportedHost(const Route& route) const;
  absl::Status ChargeExport(const Stream& stream, const wire::VmState& state) const;
  // Returns false if the next export should start with `stream`. `is_first` says that this one
  // did.
  bool ExportStream(Stream& stream, bool is_first, absl::FunctionRef<StreamRecord()> create_record,
                    wire::VmState& state);

  Router& router_;
  const ChannelContext& context_;
  StreamHandler& handler_;
  VmId vm_;
  Epoch epoch_ = 0;
  TimePoint slice_time_{};
  Mode mode_ = Mode::kClosed;
  FrameTap tap_;
  absl::flat_hash_set<HostId> exported_hosts_;
  // Modulo the number of streams, the index at which the next export starts.
  uint64_t export_position_ = 0;
  bool has_stalled_backlog_ = false;
  bool has_deferred_results_ = false;
  bool is_log_limit_by_pacing_ = false;
  uint64_t unexported_log_limit_ = UINT64_MAX;
  RefusalMonitor refusal_monitor_;
  absl::flat_hash_map<VmId, Stream*> streams_by_remote_;
  std::vector<std::unique_ptr<Stream>> streams_;
  GonePeers gone_peers_;
  absl::Status export_status_;
};

}  // namespace cutover
