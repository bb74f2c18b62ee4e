#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/timer.h"
#include "directory/store/continuity_stream.h"
#include "etcd/member_set.h"

namespace cutover {

// A ContinuityStream made of one watch stream to each member, so that it outlasts the loss of any
// but the last. A new stream is trusted once a trusted one has answered a later request, since both
// member processes then ran at one moment. It belongs to the loop's thread.
class MemberStreams final : public ContinuityStream {
 public:
  MemberStreams(CompletionLoop& loop, MemberSet& members);
  MemberStreams(const MemberStreams&) = delete;
  MemberStreams& operator=(const MemberStreams&) = delete;
  ~MemberStreams() override;

  void Start(std::function<void(bool is_open)> on_change) override;
  void Confirm(std::function<void()> done) override;

 private:
  struct Stream;
  using StreamPointer = std::shared_ptr<Stream>;

  void MaintainStreams();
  void OpenStream(size_t member_index, const std::shared_ptr<grpc::Channel>& channel);
  void WriteRequest(const StreamPointer& stream);
  void SendDueRequests();
  void ReadResponse(const StreamPointer& stream);
  void OnResponse(const StreamPointer& stream);
  void OnOpened(const StreamPointer& stream);
  void TrustStream(const StreamPointer& stream);
  void OnFailure(const StreamPointer& stream);
  void CloseStreams(const std::function<bool(const Stream&)>& should_close);
  bool HasTrustedStream() const;
  void EndContinuity();
  // A tag that runs `next` if the operation succeeds while `stream` is in use.
  void* CreateTag(const StreamPointer& stream, std::function<void()> next);

  CompletionLoop& loop_;
  MemberSet& members_;
  std::function<void(bool)> on_change_;
  std::vector<StreamPointer> streams_;
  // The calls of Confirm that are unanswered, with their sequence numbers.
  std::deque<std::pair<uint64_t, std::function<void()>>> waiters_;
  uint64_t last_sequence_ = 0;
  // Every trusted stream is asked, since that of the current member is late.
  bool is_hedging_ = false;
  Timer hedge_timer_;
  Timer maintenance_timer_;
};

}  // namespace cutover
