#include "channel/endpoint.h"

#include <algorithm>
#include <array>

#include "channel/router.h"
#include "cutover/internal/wire.pb.h"

namespace cutover {
namespace {

constexpr uint64_t kMaxUnchargedExportBytes = 128 << 10;
// The message's string, which grows by doubling, and its encoding.
constexpr uint64_t kBytesPerExportedByte = 4;
// Both hosts' loops handle an export in one step. Its last stream may exceed this by one send log.
constexpr uint64_t kMaxExportBytes = 1 << 20;

}  // namespace

Endpoint::Endpoint(Router& router, VmId vm, StreamHandler& handler)
    : router_(router), context_(router.GetContext()), handler_(handler), vm_(vm) {}

Endpoint::~Endpoint() {
  if (!IsClosed()) router_.Detach(*this);
}

void Endpoint::Open(Epoch epoch) {
  const bool was_open = IsOpen();
  OpenGated(epoch);
  mode_ = Mode::kOpen;
  RouteTable& routes = router_.GetRoutes();
  routes.Update(routes.GetRoute(vm_), epoch, router_.GetLinks().GetLocalLink());
  if (!was_open && IsMutated(context_.mutation, Mutation::kNoResendOnResume)) return;
  for (const auto& stream : streams_) stream->OnRouteChanged();
}

void Endpoint::OpenGated(Epoch epoch) {
  if (IsClosed()) router_.Attach(*this);
  epoch_ = epoch;
  mode_ = Mode::kGated;
  tap_ = nullptr;
}

void Endpoint::Close() {
  if (IsClosed()) return;
  WriteDueFrames();
  router_.Detach(*this);
  mode_ = Mode::kClosed;
  tap_ = nullptr;
}

void Endpoint::StartTap(FrameTap tap) {
  WriteDueFrames();
  mode_ = Mode::kGated;
  tap_ = std::move(tap);
}

// An acknowledgment that leaves now spares its operation the handoff.
void Endpoint::WriteDueFrames() {
  const TimePoint now = context_.timers.Now();
  for (const auto& stream : streams_) stream->WriteFrames(UINT32_MAX, now);
}

bool Endpoint::AdmitPeer(VmId remote, MemoryUse use) const {
  // Its stream, its route and a look-up.
  constexpr uint64_t kPeerBytes = 2 << 10;
  return FindStream(remote) != nullptr || context_.memory.Charge(kPeerBytes, use).ok();
}

const Stream* Endpoint::FindStream(VmId remote) const {
  const auto found = streams_by_remote_.find(remote);
  return found == streams_by_remote_.end() ? nullptr : found->second;
}

void Endpoint::PrefetchStream(VmId remote) const {
  if (const Stream* stream = FindStream(remote)) stream->PrefetchForSend();
}

Stream& Endpoint::CreateStream(VmId remote) {
  if (gone_peers_.Contains(remote) &&
      !IsMutated(context_.mutation, Mutation::kTrustForgottenPeers)) {
    router_.GetRoutes().MarkGone(remote);
  }
  Route& route = router_.ResolveRoute(remote, /*may_look_up=*/!IsClosed());
  Stream& stream = *streams_.emplace_back(std::make_unique<Stream>(*this, route));
  streams_by_remote_.emplace(remote, &stream);
  if (route.is_gone) stream.OnRouteChanged();
  return stream;
}

uint64_t Endpoint::GetMemoryBytes() const {
  uint64_t size_bytes = 0;
  for (const auto& stream : streams_) size_bytes += stream->GetMemoryBytes();
  return size_bytes;
}

bool Endpoint::HasExcessGoneStreams() const {
  const auto is_gone = [](const auto& stream) { return stream->GetRoute().is_gone; };
  const uint32_t limit = context_.options.max_gone_streams;
  return streams_.size() > limit && std::ranges::count_if(streams_, is_gone) > limit;
}

std::vector<VmId> Endpoint::ForgetGoneStreams(const absl::flat_hash_set<VmId>& pinned) {
  const uint64_t growth_bytes = gone_peers_.GetGrowthBytes(streams_.size());
  if (growth_bytes > 0 && !context_.memory.Charge(growth_bytes, MemoryUse::kEssential).ok()) {
    return {};
  }
  std::vector<VmId> remotes;
  std::erase_if(streams_, [&](const auto& stream) {
    const VmId remote = stream->GetRemote();
    if (!stream->GetRoute().is_gone || pinned.contains(remote)) return false;
    streams_by_remote_.erase(remote);
    remotes.push_back(remote);
    return true;
  });
  gone_peers_.Add(remotes);
  context_.counters.Add(Counter::kStreamsForgotten, remotes.size());
  return remotes;
}

void Endpoint::ForgetExports() {
  exported_hosts_.clear();
  export_position_ = 0;
  export_status_ = absl::OkStatus();
  refusal_monitor_ = {};
  has_stalled_backlog_ = false;
  gone_peers_.StartExport();
  for (const auto& stream : streams_) stream->ForgetExports();
}

uint64_t Endpoint::GetUnexportedLogBytes() const {
  uint64_t size_bytes = gone_peers_.GetUnexportedBytes();
  for (const auto& stream : streams_) size_bytes += stream->GetUnexportedBytes();
  return size_bytes;
}

bool Endpoint::HasUnexportedHost(const Route& route) const {
  return std::ranges::any_of(std::array{route.link, route.alternate}, [&](const Link* link) {
    return link != nullptr && !exported_hosts_.contains(link->GetHost().id);
  });
}

bool Endpoint::HasUnexportedHosts() const {
  return std::ranges::any_of(
      streams_, [&](const auto& stream) { return HasUnexportedHost(stream->GetRoute()); });
}

// A VM must be able to leave a full host, so each export's first large stream is essential.
absl::Status Endpoint::ChargeExport(const Stream& stream, const wire::VmState& state) const {
  const uint64_t size_bytes = stream.GetUnexportedBytes();
  const uint64_t exported_bytes = state.streams().size();
  if (state.is_final() || size_bytes == 0 ||
      exported_bytes + size_bytes <= kMaxUnchargedExportBytes) {
    return absl::OkStatus();
  }
  if (exported_bytes >= kMaxExportBytes) return absl::ResourceExhaustedError("the export is full");
  const MemoryUse use =
      exported_bytes <= kMaxUnchargedExportBytes ? MemoryUse::kEssential : MemoryUse::kBuffer;
  return context_.memory.Charge(kBytesPerExportedByte * size_bytes, use);
}

bool Endpoint::ExportStream(Stream& stream, bool is_first,
                            absl::FunctionRef<StreamRecord()> create_record, wire::VmState& state) {
  const absl::Status status = ChargeExport(stream, state);
  std::string& output = *state.mutable_streams();
  if (status.ok()) {
    stream.Export(create_record(), output);
    return true;
  }
  has_stalled_backlog_ |= stream.HasTimedOut() || stream.IsSuspended();
  if (output.size() >= kMaxUnchargedExportBytes) return false;
  stream.ExportPrefix(create_record(), kMaxUnchargedExportBytes - output.size(), output);
  const uint64_t remaining_result_bytes =
      stream.GetUnexportedBytes() - stream.GetUnexportedOperationBytes();
  if (is_first && remaining_result_bytes > kMaxUnchargedExportBytes) {
    export_status_ = status;
    has_deferred_results_ = true;
  }
  // A busy log may never end, so it gives way after one part of the full size.
  return is_first && export_status_.ok();
}

void Endpoint::ExportChanges(wire::VmState& state) {
  gone_peers_.Export(*state.mutable_streams());
  absl::flat_hash_map<const Link*, uint32_t> host_indexes;
  const auto get_host_index = [&](const Link* link) {
    if (link == nullptr) return StreamRecord::kNoHost;
    const auto [entry, is_new] = host_indexes.emplace(link, state.hosts_size());
    if (is_new) {
      *state.add_hosts() = link->GetHost().ToProto();
      exported_hosts_.insert(link->GetHost().id);
    }
    return entry->second;
  };
  const uint64_t start = export_position_;
  has_stalled_backlog_ = false;
  export_status_ = absl::OkStatus();
  for (uint64_t position = start; position < start + streams_.size(); ++position) {
    Stream& stream = *streams_[position % streams_.size()];
    const Route& route = stream.GetRoute();
    const auto create_record = [&] {
      return StreamRecord{.host_index = get_host_index(route.link),
                          .alternate_index = get_host_index(route.alternate)};
    };
    const bool is_due =
        stream.HasUnexportedChanges() || (!state.is_final() && HasUnexportedHost(route));
    if (is_due && !ExportStream(stream, position == start, create_record, state)) continue;
    if (position == export_position_) ++export_position_;
  }
  if (!state.is_final() && (is_log_limit_by_pacing_ || unexported_log_limit_ != UINT64_MAX))
    ResumeLimitedStreams();
}

void Endpoint::ResumeLimitedStreams() {
  handler_.OnWritable();
  if (!is_log_limit_by_pacing_) return;
  for (const auto& stream : streams_) stream->ResumeTransmission();
}

bool Endpoint::LimitUnexportedLogs(uint64_t max_bytes) {
  uint64_t total_bytes = 0;
  uint64_t largest_bytes = 0;
  uint64_t stream_count = 0;
  for (const auto& stream : streams_) {
    const uint64_t size_bytes = stream->GetUnexportedOperationBytes();
    total_bytes += size_bytes;
    largest_bytes = std::max(largest_bytes, size_bytes);
    stream_count += size_bytes > 0 ? 1 : 0;
  }
  if (total_bytes <= max_bytes) return true;
  LowerLogLimit(max_bytes, stream_count);
  // A stream below its limit accepts a call of any size.
  return largest_bytes <=
         GetOvershootFactor() * (unexported_log_limit_ + sizeof(LoggedOperation) + kPageSize);
}

void Endpoint::LimitResults(uint64_t max_bytes) {
  const auto stream_count = std::ranges::count_if(
      streams_, [](const auto& stream) { return stream->GetRecentResultBytes() > 0; });
  if (is_log_limit_by_pacing_ && stream_count > 0) LowerLogLimit(max_bytes, stream_count);
}

void Endpoint::LowerLogLimit(uint64_t max_bytes, uint64_t stream_count) {
  unexported_log_limit_ =
      std::min(unexported_log_limit_, (max_bytes / stream_count / GetOvershootFactor()) + 1);
}

bool Endpoint::HasStreamAtLogLimit() const {
  return unexported_log_limit_ != UINT64_MAX &&
         std::ranges::any_of(streams_, [this](const auto& stream) {
           return stream->GetPacedBytes() >= unexported_log_limit_;
         });
}

void Endpoint::LiftLogLimit() {
  has_deferred_results_ = false;
  if (std::exchange(unexported_log_limit_, UINT64_MAX) != UINT64_MAX) ResumeLimitedStreams();
}

bool Endpoint::ImportChanges(const wire::VmState& state) {
  std::vector<Link*> links;
  for (const v1::HostRef& host : state.hosts()) {
    links.push_back(&router_.GetLinks().GetLink(HostRef::FromProto(host)));
  }
  for (ByteReader reader(AsBytes(state.streams())); !reader.IsEmpty();) {
    StreamRecord record;
    ByteSpan log_records;
    ByteSpan results;
    if (!reader.Read(record) || !reader.ReadBytes(record.log_bytes, log_records) ||
        !reader.ReadBytes(record.GetResultBytes(), results)) {
      return false;
    }
    if (GonePeers::IsOwnRecord(record)) {
      if (!gone_peers_.Import(record)) return false;
      continue;
    }
    Stream& stream = GetStream(record.remote);
    if (!stream.Import(record, log_records, results)) return false;
    Route& route = stream.GetRoute();
    if (record.is_remote_gone != 0) router_.GetRoutes().MarkGone(record.remote);
    if (record.host_index < links.size() && record.route_epoch > route.epoch && !route.is_gone) {
      router_.GetRoutes().Update(route, record.route_epoch, *links[record.host_index]);
      if (record.alternate_index < links.size()) route.alternate = links[record.alternate_index];
    }
  }
  return true;
}

}  // namespace cutover
