#include "etcd/key_watch.h"

#include <algorithm>
#include <random>
#include <utility>

#include "directory/recovery/generation.h"
#include "etcd/etcd_error.h"
#include "etcd/rpc.pb.h"
#include "etcd/transaction_batch.h"

namespace cutover {
namespace {

namespace pb = etcdserverpb;

constexpr Duration kMaxRestartDelay = 1s;
// More than healthy members differ by.
constexpr Duration kMaxLag = 500ms;

}  // namespace

// Completions hold the session, and use the watch only while it is open.
struct KeyWatch::Session {
  size_t member_index = 0;
  bool is_open = true;
  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<pb::WatchRequest, pb::WatchResponse>> stream;
  pb::WatchResponse response;
};

KeyWatch::KeyWatch(CompletionLoop& loop, MemberSet& members, TransactionQueue& reads,
                   StandbyWatches* standby, std::string key, Duration read_timeout,
                   KeyValueStore::WatchCallback on_change)
    : loop_(loop),
      members_(members),
      reads_(reads),
      key_(std::move(key)),
      read_timeout_(read_timeout),
      on_change_(std::move(on_change)),
      random_(std::random_device()()),
      restart_timer_(loop.GetTimers(),
                     [this] { members_.AdmitRetry() ? ReadKey() : RestartLater(); }),
      standby_(standby),
      lag_timeout_(kMaxLag),
      lag_timer_(loop.GetTimers(), [this] { ReadKeyFromAheadMember(); }) {
  if (standby_ != nullptr) {
    standby_id_ = standby_->AddKey(
        key_, [this] { return revision_; }, std::bind_front(&KeyWatch::OnStandbyChange, this));
  }
  ReadKey();
}

KeyWatch::~KeyWatch() {
  if (standby_ != nullptr) standby_->RemoveKey(standby_id_);
  CloseSession();
}

void KeyWatch::OnStandbyChange(size_t member_index, Revision revision) {
  if (revision <= (lag_timer_.IsActive() ? ahead_revision_ : revision_)) return;
  ahead_member_index_ = member_index;
  ahead_revision_ = revision;
  lag_timer_.StartNoLaterThan(loop_.GetTimers().Now() + lag_timeout_);
}

void KeyWatch::Report(Revision revision, const std::optional<KeyValue>& entry) {
  revision_ = revision;
  lag_timeout_ = kMaxLag;
  if (lag_timer_.IsActive())
    revision_ >= ahead_revision_ ? lag_timer_.Stop() : lag_timer_.StartAfter(kMaxLag);
  on_change_(entry);
}

void KeyWatch::LeaveMember(size_t index) {
  if (session_ && session_->member_index == index) RestartLater();
}

void KeyWatch::StartSession(size_t member_index) {
  CloseSession();
  restart_timer_.Stop();
  session_ = std::make_shared<Session>();
  session_->member_index = member_index;
}

void KeyWatch::ReadKey() {
  StartSession(members_.GetCurrentMember());
  const auto on_result = [this, weak_session = std::weak_ptr(session_)](
                             const absl::StatusOr<TransactionResult>& result) {
    if (weak_session.expired()) return;
    if (!result.ok()) return RestartLater();
    session_->member_index = members_.GetCurrentMember();
    Report(result->revision, result->GetEntry(0));
    OpenStream(result->revision + 1);
  };
  reads_.Push({{.on_success = {StoreOperation::Get(key_)}}, session_, on_result});
}

void KeyWatch::ReadKeyFromAheadMember() {
  lag_timeout_ = std::min(2 * lag_timeout_, read_timeout_);
  StartSession(ahead_member_index_);
  pb::RangeRequest request;
  request.set_key(key_);
  members_.Call<pb::RangeResponse>(
      session_->member_index, "/etcdserverpb.KV/Range", request, read_timeout_,
      [this, session = session_](absl::StatusOr<pb::RangeResponse> response) {
        if (!session->is_open) return;
        if (!response.ok()) return RestartLater();
        Report(response->header().revision(),
               response->kvs().empty()
                   ? std::nullopt
                   : std::optional(ConvertKeyValue(std::move(*response->mutable_kvs(0)))));
        OpenStream(response->header().revision() + 1);
      });
}

void KeyWatch::OpenStream(Revision start_revision) {
  // With this, a member that is cut off from its leader ends the stream instead of falling silent.
  // But so does each election, and the standby reveals that member too. The generation's watch must
  // start again after an election, which may have lost writes.
  if (standby_ == nullptr || key_ == kGenerationKey) RequireLeader(session_->context);
  session_->stream =
      grpc::TemplatedGenericStub<pb::WatchRequest, pb::WatchResponse>(
          members_.GetChannel(session_->member_index))
          .PrepareCall(&session_->context, "/etcdserverpb.Watch/Watch", loop_.GetQueue());
  session_->stream->StartCall(CreateTag([this, start_revision] {
    pb::WatchRequest request;
    request.mutable_create_request()->set_key(key_);
    request.mutable_create_request()->set_start_revision(start_revision);
    session_->stream->Write(request, CreateTag([this] { ReadStream(); }));
  }));
}

void KeyWatch::ReadStream() {
  session_->stream->Read(&session_->response, CreateTag([this] {
    pb::WatchResponse& response = session_->response;
    if (response.canceled()) return RestartLater();
    if (!response.events().empty()) {
      pb::WatchResponse::Event& event = *response.mutable_events()->rbegin();
      const Revision revision = event.kv().mod_revision();
      Report(revision, event.type() == pb::WatchResponse::Event::DELETE
                           ? std::nullopt
                           : std::optional(ConvertKeyValue(std::move(*event.mutable_kv()))));
    }
    ReadStream();
  }));
}

void KeyWatch::CloseSession() {
  if (!session_) return;
  session_->is_open = false;
  session_->context.TryCancel();
  session_.reset();
}

// The full jitter spreads out the hosts that lose one member at the same moment.
void KeyWatch::RestartLater() {
  CloseSession();
  restart_timer_.StartAfter(Duration(random_.DrawBelow(kMaxRestartDelay.count())));
}

void* KeyWatch::CreateTag(std::function<void()> next) {
  return loop_.CreateTag({session_, &session_->context},
                         [this, session = session_, next = std::move(next)](bool is_ok) {
                           if (!session->is_open) return;
                           if (is_ok) return next();
                           members_.ReportFailure(session->member_index);
                           RestartLater();
                         });
}

}  // namespace cutover
