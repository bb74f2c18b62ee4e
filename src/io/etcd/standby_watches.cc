#include "etcd/standby_watches.h"

#include <algorithm>
#include <random>
#include <set>
#include <utility>

#include "etcd/rpc.pb.h"

namespace cutover {
namespace {

namespace pb = etcdserverpb;

// Brief watches end before it, and a fleet's streams reopen at different times.
constexpr Duration kMeanUpdateDelay = 1s;
// An older key's revision may be compacted or precede a restore, and etcd would scan much history.
constexpr Duration kMaxReplayAge = 5 * kMeanUpdateDelay;

}  // namespace

// Completions hold the stream, and use their owner only while it is open.
struct StandbyWatches::Stream {
  size_t member_index = 0;
  std::shared_ptr<grpc::Channel> channel;
  bool is_open = true;
  // Also until the call has started.
  bool is_writing = true;
  std::set<int64_t> watch_ids;
  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<pb::WatchRequest, pb::WatchResponse>> call;
  pb::WatchResponse response;
};

StandbyWatches::StandbyWatches(CompletionLoop& loop, MemberSet& members)
    : loop_(loop),
      members_(members),
      streams_(members.GetCount()),
      random_(std::random_device()()),
      update_timer_(loop.GetTimers(), [this] { UpdateStreams(); }) {}

StandbyWatches::~StandbyWatches() {
  for (size_t index = 0; index < streams_.size(); ++index) CloseStream(index);
}

int64_t StandbyWatches::AddKey(std::string key, std::function<Revision()> get_known_revision,
                               Callback on_change) {
  keys_[next_id_] = {std::move(key), loop_.GetTimers().Now(), std::move(get_known_revision),
                     std::move(on_change)};
  ScheduleUpdate();
  return next_id_++;
}

void StandbyWatches::RemoveKey(int64_t id) {
  keys_.erase(id);
  ScheduleUpdate();
}

void StandbyWatches::ScheduleUpdate() {
  if (update_timer_.IsActive()) return;
  update_timer_.StartAfter((kMeanUpdateDelay / 2) +
                           Duration(random_.DrawBelow(kMeanUpdateDelay.count())));
}

// A member's channel changes with its keys, and its stream must then follow.
void StandbyWatches::UpdateStreams() {
  for (size_t index = 0; index < streams_.size(); ++index) {
    if (streams_[index] && streams_[index]->channel != members_.GetChannel(index))
      CloseStream(index);
    streams_[index] ? WriteNextRequest(streams_[index]) : OpenStream(index);
  }
}

void StandbyWatches::OpenStream(size_t member_index) {
  const StreamPointer stream = streams_[member_index] = std::make_shared<Stream>();
  stream->member_index = member_index;
  stream->channel = members_.GetChannel(member_index);
  stream->context.set_wait_for_ready(true);
  stream->call = grpc::TemplatedGenericStub<pb::WatchRequest, pb::WatchResponse>(stream->channel)
                     .PrepareCall(&stream->context, "/etcdserverpb.Watch/Watch", loop_.GetQueue());
  stream->call->StartCall(CreateTag(stream, [this, stream] {
    stream->is_writing = false;
    WriteNextRequest(stream);
    ReadResponse(stream);
  }));
}

void StandbyWatches::CloseStream(size_t member_index) {
  const StreamPointer stream = std::exchange(streams_[member_index], nullptr);
  if (stream == nullptr) return;
  stream->is_open = false;
  stream->context.TryCancel();
}

void StandbyWatches::WriteNextRequest(const StreamPointer& stream) {
  if (stream->is_writing) return;
  std::set<int64_t>& ids = stream->watch_ids;
  const auto added =
      std::ranges::find_if(keys_, [&](const auto& key) { return !ids.contains(key.first); });
  const auto removed = std::ranges::find_if(ids, [&](int64_t id) { return !keys_.contains(id); });
  pb::WatchRequest request;
  if (added != keys_.end()) {
    const Key& key = added->second;
    request.mutable_create_request()->set_key(key.name);
    if (const Revision revision = key.get_known_revision();
        revision > 0 && loop_.GetTimers().Now() - key.add_time < kMaxReplayAge) {
      request.mutable_create_request()->set_start_revision(revision + 1);
    }
    request.mutable_create_request()->set_watch_id(*ids.insert(added->first).first);
  } else if (removed != ids.end()) {
    request.mutable_cancel_request()->set_watch_id(ids.extract(removed).value());
  } else {
    return;
  }
  stream->is_writing = true;
  members_.CountRecords(stream->member_index, request.ByteSizeLong());
  stream->call->Write(request, CreateTag(stream, [this, stream] {
                        stream->is_writing = false;
                        WriteNextRequest(stream);
                      }));
}

void StandbyWatches::ReadResponse(const StreamPointer& stream) {
  stream->call->Read(&stream->response, CreateTag(stream, [this, stream] {
    const pb::WatchResponse& response = stream->response;
    members_.CountRecords(stream->member_index, response.ByteSizeLong());
    if (response.canceled()) stream->watch_ids.erase(response.watch_id());
    if (response.canceled() || stream->channel != members_.GetChannel(stream->member_index))
      ScheduleUpdate();
    if (const auto key = keys_.find(response.watch_id());
        key != keys_.end() && !response.events().empty())
      key->second.on_change(stream->member_index, response.events().rbegin()->kv().mod_revision());
    ReadResponse(stream);
  }));
}

void* StandbyWatches::CreateTag(const StreamPointer& stream, std::function<void()> next) {
  return loop_.CreateTag({stream, &stream->context},
                         [this, stream, next = std::move(next)](bool is_ok) {
                           if (!stream->is_open) return;
                           if (is_ok) return next();
                           CloseStream(stream->member_index);
                           ScheduleUpdate();
                         });
}

}  // namespace cutover
