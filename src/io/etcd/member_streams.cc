#include "etcd/member_streams.h"

#include <algorithm>

#include "directory/records/schema.h"
#include "etcd/rpc.pb.h"

namespace cutover {
namespace {

namespace pb = etcdserverpb;

constexpr Duration kHedgeDelay = 10ms;
constexpr Duration kMaintenanceInterval = 1s;
// After a stream that a member refused.
constexpr Duration kRetryInterval = 250ms;
// While a new stream waits for this long, the trusted ones are silent and are given up.
constexpr Duration kTrustTimeout = 2s;

}  // namespace

// Completions hold the stream, and use their owner only until it is closed.
struct MemberStreams::Stream {
  enum class State : uint8_t { kOpening, kUntrusted, kTrusted, kClosed };

  size_t member_index = 0;
  std::shared_ptr<grpc::Channel> channel;
  State state = State::kOpening;
  TimePoint open_time;
  bool is_writing = false;
  bool is_awaiting_response = false;
  // The last call of Confirm before the stream's last request.
  uint64_t sequence = 0;
  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<pb::WatchRequest, pb::WatchResponse>> call;
  pb::WatchResponse response;
};

MemberStreams::MemberStreams(CompletionLoop& loop, MemberSet& members)
    : loop_(loop),
      members_(members),
      hedge_timer_(loop.GetTimers(),
                   [this] {
                     is_hedging_ = true;
                     SendDueRequests();
                   }),
      maintenance_timer_(loop.GetTimers(), [this] { MaintainStreams(); }) {}

MemberStreams::~MemberStreams() {
  CloseStreams([](const Stream&) { return true; });
}

void MemberStreams::Start(std::function<void(bool)> on_change) {
  on_change_ = std::move(on_change);
  MaintainStreams();
}

void MemberStreams::Confirm(std::function<void()> done) {
  waiters_.emplace_back(++last_sequence_, std::move(done));
  hedge_timer_.StartNoLaterThan(loop_.GetTimers().Now() + kHedgeDelay);
  SendDueRequests();
}

// A member's channel changes with its keys, and its stream must then follow.
void MemberStreams::MaintainStreams() {
  const TimePoint now = loop_.GetTimers().Now();
  if (std::ranges::any_of(streams_, [now](const StreamPointer& stream) {
        return stream->state == Stream::State::kUntrusted &&
               now - stream->open_time >= kTrustTimeout;
      })) {
    EndContinuity();
  }
  maintenance_timer_.StartAfter(kMaintenanceInterval);
  for (size_t index = 0; index < members_.GetCount(); ++index) {
    const std::shared_ptr<grpc::Channel> channel = members_.GetChannel(index);
    if (std::ranges::count(streams_, channel, &Stream::channel) > 0) continue;
    CloseStreams([index](const Stream& stream) {
      return stream.member_index == index && stream.state != Stream::State::kTrusted;
    });
    OpenStream(index, channel);
  }
}

// Unlike a KeyWatch it does not set `hasleader`, since an election loses no write.
void MemberStreams::OpenStream(size_t member_index, const std::shared_ptr<grpc::Channel>& channel) {
  const StreamPointer stream = streams_.emplace_back(std::make_shared<Stream>());
  stream->member_index = member_index;
  stream->channel = channel;
  stream->context.set_wait_for_ready(true);
  stream->call =
      grpc::TemplatedGenericStub<pb::WatchRequest, pb::WatchResponse>(channel).PrepareCall(
          &stream->context, "/etcdserverpb.Watch/Watch", loop_.GetQueue());
  stream->call->StartCall(CreateTag(stream, [this, stream] {
    WriteRequest(stream);
    ReadResponse(stream);
  }));
}

// A member answers each create_request by itself, whereas it may ignore a progress request. Only
// the first creates a watch, since the others repeat its id. Nothing writes the key.
void MemberStreams::WriteRequest(const StreamPointer& stream) {
  pb::WatchRequest request;
  request.mutable_create_request()->set_key(std::string(kKeyPrefix));
  request.mutable_create_request()->set_watch_id(1);
  stream->is_writing = stream->is_awaiting_response = true;
  stream->sequence = last_sequence_;
  members_.CountRecords(stream->member_index, request.ByteSizeLong());
  stream->call->Write(request, CreateTag(stream, [this, stream] {
                        stream->is_writing = false;
                        SendDueRequests();
                      }));
}

void MemberStreams::SendDueRequests() {
  if (waiters_.empty()) return;
  const size_t current_index = members_.GetCurrentMember();
  const bool asks_all =
      is_hedging_ || std::ranges::none_of(streams_, [&](const StreamPointer& stream) {
        return stream->state == Stream::State::kTrusted && stream->member_index == current_index;
      });
  for (const StreamPointer& stream : streams_) {
    if (stream->state == Stream::State::kTrusted &&
        (asks_all || stream->member_index == current_index) && !stream->is_writing &&
        !stream->is_awaiting_response) {
      WriteRequest(stream);
    }
  }
}

void MemberStreams::ReadResponse(const StreamPointer& stream) {
  stream->call->Read(&stream->response, CreateTag(stream, [this, stream] {
    if (stream->response.created()) OnResponse(stream);
    if (stream->state != Stream::State::kClosed) ReadResponse(stream);
  }));
}

void MemberStreams::OnResponse(const StreamPointer& stream) {
  stream->is_awaiting_response = false;
  if (stream->state == Stream::State::kOpening) return OnOpened(stream);
  std::vector<std::function<void()>> callbacks;
  for (; !waiters_.empty() && waiters_.front().first <= stream->sequence; waiters_.pop_front()) {
    callbacks.push_back(std::move(waiters_.front().second));
  }
  if (!callbacks.empty()) {
    is_hedging_ = false;
    waiters_.empty() ? hedge_timer_.Stop() : hedge_timer_.StartAfter(kHedgeDelay);
  }
  SendDueRequests();
  for (const std::function<void()>& callback : callbacks) callback();
}

void MemberStreams::OnOpened(const StreamPointer& stream) {
  const pb::ResponseHeader& header = stream->response.header();
  if (!members_.RecordHeader(stream->member_index, header.cluster_id(), header.raft_term()).ok()) {
    return OnFailure(stream);
  }
  stream->state = Stream::State::kUntrusted;
  stream->open_time = loop_.GetTimers().Now();
  if (HasTrustedStream()) return Confirm([this, stream] { TrustStream(stream); });
  TrustStream(stream);
  on_change_(true);
}

void MemberStreams::TrustStream(const StreamPointer& stream) {
  if (stream->state == Stream::State::kClosed) return;
  stream->state = Stream::State::kTrusted;
  CloseStreams([&stream](const Stream& other) {
    return other.member_index == stream->member_index && &other != stream.get();
  });
  SendDueRequests();
}

void MemberStreams::OnFailure(const StreamPointer& stream) {
  const bool was_trusted = stream->state == Stream::State::kTrusted;
  const TimePoint now = loop_.GetTimers().Now();
  const bool has_lasted = was_trusted && now - stream->open_time >= kRetryInterval;
  maintenance_timer_.StartNoLaterThan(has_lasted ? now : now + kRetryInterval);
  CloseStreams([&stream](const Stream& other) { return &other == stream.get(); });
  members_.ReportFailure(stream->member_index);
  if (was_trusted && !HasTrustedStream()) return EndContinuity();
  SendDueRequests();
}

void MemberStreams::CloseStreams(const std::function<bool(const Stream&)>& should_close) {
  for (const StreamPointer& stream : streams_) {
    if (!should_close(*stream)) continue;
    stream->state = Stream::State::kClosed;
    stream->context.TryCancel();
  }
  std::erase_if(streams_,
                [](const auto& stream) { return stream->state == Stream::State::kClosed; });
}

bool MemberStreams::HasTrustedStream() const {
  return std::ranges::count(streams_, Stream::State::kTrusted, &Stream::state) > 0;
}

void MemberStreams::EndContinuity() {
  CloseStreams([](const Stream& stream) { return stream.state != Stream::State::kOpening; });
  waiters_.clear();
  is_hedging_ = false;
  hedge_timer_.Stop();
  on_change_(false);
}

void* MemberStreams::CreateTag(const StreamPointer& stream, std::function<void()> next) {
  return loop_.CreateTag({stream, &stream->context},
                         [this, stream, next = std::move(next)](bool is_ok) {
                           if (stream->state == Stream::State::kClosed) return;
                           is_ok ? next() : OnFailure(stream);
                         });
}

}  // namespace cutover
