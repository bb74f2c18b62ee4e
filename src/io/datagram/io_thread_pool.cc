#include "datagram/io_thread_pool.h"

#include <algorithm>
#include <ctime>
#include <utility>

#include "channel/network.h"

namespace cutover {
namespace {

// The loads are in cores. A burst, or one stall of the loop's core, must not start the threads, and
// a lull must not end them.
constexpr double kActivationLoad = 0.85;
constexpr Duration kActivationWindow = 10ms;
constexpr uint32_t kMinLoadedWindowCount = 25;
constexpr uint32_t kMinBacklogWindowCount = 3;
constexpr double kDeactivationLoad = 0.65;
constexpr Duration kDeactivationWindow = 100ms;
constexpr Duration kDeactivationRetryDelay = 1ms;

}  // namespace

IoThreadPool::IoThreadPool(EventLoop& loop, const BoundEndpoint& endpoint,
                           DatagramSocket& loop_socket, const LocalHost& local, Callbacks callbacks)
    : loop_(loop),
      endpoint_(endpoint),
      loop_socket_(loop_socket),
      memory_(*local.GetOptions().memory),
      callbacks_(std::move(callbacks)),
      window_start_{loop.GetUsage()},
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
  has_bulk_packet_ |= size_bytes >= kMaxPacketBytes / 2;
  if (loop_.GetUsage().time - window_start_.loop.time <
      (state_ == State::kInactive ? kActivationWindow : kDeactivationWindow)) {
    return;
  }
  const double load = EndWindow();
  const bool is_loaded = load >= kActivationLoad;
  const bool has_bulk_packet = std::exchange(has_bulk_packet_, false);
  const bool has_backlog = loop_.IsSaturated() && (is_loaded || has_bulk_packet);
  // A loop that waits for a core is saturated too. No core is then idle, and threads would add two
  // such waits to each packet (journal/io-threads.md).
  const bool may_start = state_ == State::kInactive && !loop_.IsContended();
  loaded_window_count_ = may_start && is_loaded ? loaded_window_count_ + 1 : 0;
  backlog_window_count_ = may_start && has_backlog ? backlog_window_count_ + 1 : 0;
  const bool should_stop = loop_.IsContended() || (load < kDeactivationLoad && !has_backlog);
  const bool should_move = IsActive() ? should_stop
                                      : loaded_window_count_ >= kMinLoadedWindowCount ||
                                            backlog_window_count_ >= kMinBacklogWindowCount;
  // The caller may be delivering packets, which a move does too.
  if (should_move) {
    move_timer_.StartAfter(Duration::zero());
  } else {
    move_timer_.Stop();
  }
}

void IoThreadPool::AddSession(const std::shared_ptr<SessionCodec>& session) {
  if (IsActive()) GetThread(*session).AddSession(session);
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
  timespec cpu_time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  Sample sample{loop_.GetUsage(), (cpu_time.tv_sec * 1s) + Duration(cpu_time.tv_nsec)};
  for (const auto& thread : threads_) sample.thread_busy_time += thread->GetBusyTime();
  return sample;
}

// The loop's busy time includes its waits for a core, and its CPU time includes its polling.
double IoThreadPool::EndWindow() {
  const Sample start = std::exchange(window_start_, TakeSample());
  const Sample& end = window_start_;
  const Duration loop_time =
      std::min(end.loop.busy_time - start.loop.busy_time, end.loop_cpu_time - start.loop_cpu_time);
  return ToSeconds(loop_time + end.thread_busy_time - start.thread_busy_time) /
         ToSeconds(end.loop.time - start.loop.time);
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
