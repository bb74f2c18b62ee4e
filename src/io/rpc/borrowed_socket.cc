#include "rpc/borrowed_socket.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <tuple>
#include <utility>

#include "system/file_descriptor.h"

namespace cutover {
namespace {

struct InputWatch {
  BorrowedSocket socket;
  std::shared_ptr<InputThrottle> throttle;
  std::function<bool(uint64_t)> on_received;
  uint64_t unreported_bytes = 0;
};

// The descriptors that have a watch, so that other reads, such as those of page threads and of the
// host loop, take no mutex. One above Linux's default limit (fs.nr_open) always counts.
class DescriptorSet {
 public:
  bool MayContain(size_t descriptor) const {
    return descriptor >= kDescriptorCount || (words_[descriptor / 64] & GetMask(descriptor)) != 0;
  }
  void Insert(size_t descriptor) {
    if (descriptor < kDescriptorCount) words_[descriptor / 64] |= GetMask(descriptor);
  }
  void Erase(size_t descriptor) {
    if (descriptor < kDescriptorCount) words_[descriptor / 64] &= ~GetMask(descriptor);
  }

 private:
  static constexpr size_t kDescriptorCount = size_t{1} << 20;
  static uint64_t GetMask(size_t descriptor) { return uint64_t{1} << (descriptor % 64); }

  std::array<std::atomic<uint64_t>, kDescriptorCount / 64> words_{};
};

// It changes only under the table's mutex.
constinit DescriptorSet watched_descriptors;

// A socket that reuses the descriptor of a closed API connection takes the mutex once, so no
// callback runs under it.
struct WatchTable {
  std::mutex mutex;
  std::map<int, InputWatch> watches_by_descriptor;
};

// Never destroyed, since gRPC's threads may read until the process has exited.
WatchTable& GetTable() {
  static auto* table = new WatchTable;
  return *table;
}

ino_t GetInode(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) == 0 ? status.st_ino : 0;
}

// A gRPC client stops reading when TCP_INQ reports no more input, which it does after a reset but
// not after a FIN. So a client that read its last data after a plain reset would wait for good.
void ResetConnection(int descriptor) {
  shutdown(descriptor, SHUT_WR);
  const sockaddr no_address = {.sa_family = AF_UNSPEC};
  std::ignore = connect(descriptor, &no_address, sizeof(no_address));
}

// Null unless `descriptor` is an API connection.
std::shared_ptr<InputThrottle> FindThrottle(int descriptor) {
  if (!watched_descriptors.MayContain(descriptor)) return nullptr;
  const std::lock_guard lock(GetTable().mutex);
  auto& watches = GetTable().watches_by_descriptor;
  const auto found = watches.find(descriptor);
  if (found == watches.end()) return nullptr;
  if (found->second.socket.IsOpen()) return found->second.throttle;
  watches.erase(found);
  watched_descriptors.Erase(descriptor);
  return nullptr;
}

void ReportInput(int descriptor, uint64_t size_bytes) {
  std::unique_lock lock(GetTable().mutex);
  auto& watches = GetTable().watches_by_descriptor;
  const auto found = watches.find(descriptor);
  if (found == watches.end()) return;
  InputWatch& watch = found->second;
  watch.unreported_bytes += size_bytes;
  if (watch.unreported_bytes <= kMaxUnreportedBytes) return;
  const uint64_t total_bytes = std::exchange(watch.unreported_bytes, 0);
  const std::function<bool(uint64_t)> on_received = watch.on_received;
  lock.unlock();
  if (!on_received(total_bytes)) ResetConnection(descriptor);
}

}  // namespace

BorrowedSocket::BorrowedSocket(int descriptor)
    : descriptor_(descriptor), inode_(GetInode(descriptor)) {}

bool BorrowedSocket::IsOpen() const { return GetInode(descriptor_) == inode_; }

bool BorrowedSocket::IsSendBufferFull() const {
  pollfd entry = {.fd = descriptor_, .events = POLLOUT};
  return poll(&entry, 1, 0) == 0;
}

// Unlike the original descriptor, the duplicate cannot become another socket's after the check.
void BorrowedSocket::Reset() const {
  const FileDescriptor duplicate(fcntl(descriptor_, F_DUPFD_CLOEXEC, 0));
  if (GetInode(duplicate.Get()) == inode_) ResetConnection(duplicate.Get());
}

void BorrowedSocket::WatchInput(std::shared_ptr<InputThrottle> throttle,
                                std::function<bool(uint64_t)> on_received) const {
  const std::lock_guard lock(GetTable().mutex);
  watched_descriptors.Insert(descriptor_);
  GetTable().watches_by_descriptor.insert_or_assign(
      descriptor_, InputWatch{*this, std::move(throttle), std::move(on_received)});
}

}  // namespace cutover

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t recvmsg(int socket, msghdr* message, int flags) {
  static auto* receive = reinterpret_cast<decltype(&recvmsg)>(dlsym(RTLD_NEXT, "recvmsg"));
  const std::shared_ptr<cutover::InputThrottle> throttle = cutover::FindThrottle(socket);
  if (throttle == nullptr || flags != 0) return receive(socket, message, flags);
  const ssize_t size = throttle->Receive(
      socket, *message, [&](int read_flags) { return receive(socket, message, read_flags); });
  if (size > 0) cutover::ReportInput(socket, size);
  return size;
}
