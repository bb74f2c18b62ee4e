#include "datagram/io_thread_pool.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// The threads are in use only while the work takes this much CPU time, in cores. Elapsed time would
// count waits for a core, which threads only add to (journal/io-threads.md).
constexpr double kMinLoad = 0.6;
// They start once the loop also has little idle time left.
constexpr double kMinUtilization = 0.85;
// A burst must not start the threads, and a lull must not end them.
constexpr Duration kActivationWindow = 30ms;
constexpr Duration kDeactivationWindow = 200ms;
// This much is no burst. A backend that arrives at line rate would fall 15 ms behind in a window.
constexpr size_t kBulkWindowBytes = 4 << 20;
constexpr Duration kBulkActivationWindow = 3ms;
constexpr Duration kDeactivationRetryDelay = 1ms;

}  // namespace

IoThreadPool::IoThreadPool(EventLoop& loop, const BoundEndpoint& endpoint,
                           DatagramSocket& loop_socket, const LocalHost& local, Callbacks callbacks)
    : loop_(loop),
      endpoint_(endpoint),
      loop_socket_(loop_socket),
      memory_(*local.GetOptions().memory),
      callbacks_(std::move(callbacks)),
      window_start_{loop.GetUsage().time},
      candidate_start_(window_start_.time),
      move_timer_(loop.GetTimers(), [this] { IsActive() ? Deactivate() : Activate(); }),
      mailbox_(loop) {
  // One of the cores is left to the host loop, or to the process's other threads.
  const size_t spare_core_count = std::max<size_t>(CoreSet::GetCurrent().ListCores().size(), 2) - 1;
  for (const FileDescriptor& socket : endpoint.io_sockets) {
    if (threads_.size() == spare_core_count) break;
    threads_.push_back(
        std::make_unique<IoThread>(socket.Get(), local, mailbox_, callbacks_.receive));
  }
}

void IoThreadPool::CountPacket(size_t size_bytes) {
  window_bytes_ += size_bytes;
  const Duration activation_window =
      window_bytes_ < kBulkWindowBytes ? kActivationWindow : kBulkActivationWindow;
  if (loop_.GetUsage().time - window_start_.time <
      (state_ == State::kInactive ? activation_window : kDeactivationWindow)) {
    return;
  }
  window_bytes_ = 0;
  const Sample start = std::exchange(window_start_, TakeSample());
  const Sample& end = window_start_;
  const Duration elapsed = end.time - start.time;
  const bool has_load =
      end.loop.GetWorkSince(start.loop) + end.threads.GetWorkSince(start.threads) >=
      kMinLoad * elapsed;
  const bool is_loop_busy = end.loop.busy_time - start.loop.busy_time >= kMinUtilization * elapsed;
  const bool is_candidate = state_ == State::kInactive && has_load && is_loop_busy;
  if (!is_candidate) candidate_start_ = end.time;
  // A loop without a backlog may serve requests in lockstep, whose rate the threads' latency
  // lowers.
  const bool has_backlog = loop_.IsSaturated() || loop_.GetBacklogTime() >= activation_window;
  const bool is_due = has_backlog || end.time - candidate_start_ >= kDeactivationWindow;
  const bool should_move = IsActive() ? !has_load : is_candidate && is_due;
  // The caller may be delivering packets, which a move does too.
  if (should_move) {
    move_timer_.StartAfter(Duration::zero());
  } else {
    move_timer_.Stop();
  }
}

void IoThreadPool::AddSession(const std::shared_ptr<SessionCodec>& session) {
  if (!IsActive()) return;
  // A drain's destinations are new peers. Their sessions are right under either program.
  if (steering_.AddPeer(session->GetPeerId())) {
    AttachSteeringProgram(endpoint_, steering_.CreateProgram()).IgnoreError();
  }
  GetThread(*session).AddSession(session);
}

void IoThreadPool::RemoveSession(const SessionCodec& session) {
  if (IsActive()) GetThread(session).RemoveSession(session);
}

void IoThreadPool::Flush() {
  if (!IsActive()) return;
  for (const auto& thread : threads_) thread->Flush();
}

IoThread& IoThreadPool::GetThread(const SessionCodec& session) const {
  return *threads_[steering_.GetThreadIndex(session.GetPeerId())];
}

IoThreadPool::Sample IoThreadPool::TakeSample() const {
  const EventLoop::Usage usage = loop_.GetUsage();
  Sample sample{usage.time,
                {usage.busy_time,
                 get_cpu_time_ ? get_cpu_time_() : ThreadCpuClock().Now().time_since_epoch()}};
  for (const auto& thread : threads_) {
    sample.threads.busy_time += thread->GetBusyTime();
    sample.threads.cpu_time += get_cpu_time_ ? get_cpu_time_() : thread->GetCpuTime();
  }
  return sample;
}

// After any failure the host loop keeps the sessions, and the next window may try again.
void IoThreadPool::Activate() {
  is_memory_charged_ =
      is_memory_charged_ ||
      memory_.Charge(threads_.size() * IoThread::kMemoryBytes, MemoryUse::kBuffer).ok();
  if (!is_memory_charged_ || !std::ranges::all_of(threads_, &IoThread::TryStart)) return;
  std::vector<HostId> peers;
  for (const auto& session : callbacks_.list_sessions()) peers.push_back(session->GetPeerId());
  steering_ = SenderSteering(threads_.size(), peers);
  if (!AttachSteeringProgram(endpoint_, steering_.CreateProgram()).ok()) return;
  loop_socket_.GetWriter().Flush();
  state_ = State::kActive;
  for (const auto& session : callbacks_.list_sessions()) AddSession(session);
  // No more datagrams reach this socket, and those that it holds go first.
  while (loop_socket_.ReceiveBatch()) {
  }
  for (const auto& thread : threads_) thread->StartReceiving();
}

void IoThreadPool::Deactivate() {
  if (!std::ranges::all_of(threads_, &IoThread::HasSentAll)) {
    return move_timer_.StartAfter(kDeactivationRetryDelay);
  }
  if (!SteerByFirstByte(endpoint_).ok()) return;
  state_ = State::kStopping;
  loop_socket_.SetPaused(true);
  stopping_thread_count_ = threads_.size();
  for (const auto& thread : threads_) {
    thread->StopReceiving([this] {
      if (--stopping_thread_count_ > 0) return;
      state_ = State::kInactive;
      loop_socket_.SetPaused(false);
      loop_.SkipNextSleep();
    });
  }
}

}  // namespace cutover
