#include "channel/endpoint.h"

#include <algorithm>
#include <array>

#include "channel/router.h"
#include "cutover/internal/wire.pb.h"

namespace cutover {

Endpoint::Endpoint(Router& router, VmId vm, StreamHandler& handler)
    : router_(router),
      context_(router.GetContext()),
      handler_(handler),
      vm_(vm),
      has_forgotten_streams_(context_.options.assumes_forgotten_streams) {}

Endpoint::~Endpoint() {
  if (!IsClosed()) router_.Detach(*this);
}

void Endpoint::Open(Epoch epoch) {
  const bool was_open = IsOpen();
  OpenGated(epoch);
  mode_ = Mode::kOpen;
  RouteTable& routes = router_.GetRoutes();
  routes.Update(routes.GetRoute(vm_), epoch, router_.GetLinks().GetLocalLink());
  if (!was_open && context_.mutation == Mutation::kNoResendOnResume) return;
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
  for (const auto& stream : streams_) stream->WriteFrames(now);
}

const Stream* Endpoint::FindStream(VmId remote) const {
  const auto found = streams_by_remote_.find(remote);
  return found == streams_by_remote_.end() ? nullptr : found->second;
}

Stream& Endpoint::CreateStream(VmId remote) {
  Route& route = router_.ResolveRoute(remote, /*may_look_up=*/!IsClosed());
  Stream& stream = *streams_.emplace_back(std::make_unique<Stream>(*this, route));
  streams_by_remote_.emplace(remote, &stream);
  if (route.is_gone) stream.OnRouteChanged();
  if (has_forgotten_streams_ && IsOpen() && !route.is_gone) StartConfirmation(remote);
  return stream;
}

bool Endpoint::HasExcessGoneStreams() const {
  const auto is_gone = [](const auto& stream) { return stream->GetRoute().is_gone; };
  const uint32_t limit = context_.options.max_gone_streams;
  return streams_.size() > limit && std::ranges::count_if(streams_, is_gone) > limit;
}

std::vector<VmId> Endpoint::ForgetGoneStreams(const absl::flat_hash_set<VmId>& pinned) {
  std::vector<VmId> remotes;
  for (const auto& stream : streams_) {
    const VmId remote = stream->GetRemote();
    if (stream->GetRoute().is_gone && !pinned.contains(remote)) remotes.push_back(remote);
  }
  remotes.resize(remotes.size() -
                 std::min<size_t>(remotes.size(), context_.options.max_gone_streams));
  for (const VmId remote : remotes) {
    streams_by_remote_.erase(remote);
    confirmations_.erase(remote);
    has_forgotten_streams_ = true;
    context_.counters.Add(Counter::kStreamsForgotten);
  }
  std::erase_if(streams_,
                [&](const auto& stream) { return FindStream(stream->GetRemote()) == nullptr; });
  return remotes;
}

// A VM never returns from being gone. So if it exists after its stream was created, here or on an
// earlier host, no stream toward it has been forgotten.
bool Endpoint::ConfirmStream(const Stream& stream) {
  const bool has_admitted_frame = stream.GetApplied() > 0 || stream.GetLog().GetAcknowledged() > 0;
  if (has_admitted_frame || context_.mutation == Mutation::kTrustForgottenPeers) return true;
  StartConfirmation(stream.GetRemote());
  if (confirmations_.at(stream.GetRemote()) == nullptr) return true;
  context_.counters.Add(Counter::kUnconfirmedFrames);
  return false;
}

void Endpoint::StartConfirmation(VmId remote) {
  const auto [entry, is_new] = confirmations_.try_emplace(remote);
  if (!is_new) return;
  entry->second = router_.GetRoutes().ConfirmVm(remote, [this, remote](bool exists) {
    const RequestHandle finished = std::exchange(confirmations_.at(remote), nullptr);
    if (!exists) confirmations_.erase(remote);
  });
}

void Endpoint::ForgetExports() {
  exported_hosts_.clear();
  for (const auto& stream : streams_) stream->ForgetExports();
}

uint64_t Endpoint::GetUnexportedLogBytes() const {
  uint64_t size_bytes = 0;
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

void Endpoint::ExportChanges(wire::VmState& state) {
  state.set_has_forgotten_streams(has_forgotten_streams_);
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
  for (const auto& stream : streams_) {
    const Route& route = stream->GetRoute();
    if (!stream->HasUnexportedChanges() && (state.is_final() || !HasUnexportedHost(route)))
      continue;
    stream->Export({.host_index = get_host_index(route.link),
                    .alternate_index = get_host_index(route.alternate)},
                   *state.mutable_streams());
  }
}

bool Endpoint::ImportChanges(const wire::VmState& state) {
  has_forgotten_streams_ |= state.has_forgotten_streams();
  std::vector<Link*> links;
  for (const v1::HostRef& host : state.hosts()) {
    links.push_back(&router_.GetLinks().GetLink(HostRef::FromProto(host)));
  }
  for (ByteReader reader(AsBytes(state.streams())); !reader.IsEmpty();) {
    StreamRecord record;
    ByteSpan log_records;
    ByteSpan results;
    if (!reader.Read(record) || !reader.ReadBytes(record.log_bytes, log_records) ||
        !reader.ReadBytes(record.result_bytes, results)) {
      return false;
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
