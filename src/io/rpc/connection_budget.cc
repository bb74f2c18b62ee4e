#include "rpc/connection_budget.h"

#include <dlfcn.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <mutex>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/units.h"

namespace cutover {
namespace {

// Its TLS and HTTP/2 state, its buffers, and the input that it has not yet been charged for.
constexpr uint64_t kConnectionBytes = 256 * kKiB;
constexpr uint64_t kMaxUnchargedInputBytes = 64 * kKiB;
constexpr size_t kGuaranteedConnectionCount = 32;
constexpr size_t kMaxEssentialConnectionCount = 128;
// A stream's unconfirmed calls fit, and the quota keeps up with this rate.
constexpr uint64_t kEssentialInputBytes = 3 * kMiB;
constexpr Duration kEssentialInputInterval = 100ms;

struct Connection {
  ConnectionBudget* budget = nullptr;
  // gRPC does not report that it has closed a socket, but the descriptor then has another inode.
  ino_t inode = 0;
  uint64_t uncharged_bytes = 0;
};

struct ConnectionTable {
  std::mutex mutex;
  std::map<int, Connection> connections_by_socket;
};

// Never destroyed, since gRPC's threads may read until the process has exited.
ConnectionTable& GetTable() {
  static auto* table = new ConnectionTable;
  return *table;
}

ino_t GetInode(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) == 0 ? status.st_ino : 0;
}

bool IsClosed(const std::pair<const int, Connection>& entry) {
  return GetInode(entry.first) != entry.second.inode;
}

}  // namespace

ConnectionBudget::~ConnectionBudget() {
  const std::lock_guard lock(GetTable().mutex);
  std::erase_if(GetTable().connections_by_socket,
                [this](const auto& entry) { return entry.second.budget == this; });
}

absl::Status ConnectionBudget::AdmitConnection(int socket) {
  const std::lock_guard lock(GetTable().mutex);
  if (absl::Status status = account_.Charge(kConnectionBytes, MemoryUse::kState); !status.ok()) {
    const size_t count = CountOpenConnections();
    if (count >= kMaxEssentialConnectionCount) return status;
    if (count >= kGuaranteedConnectionCount) {
      CUTOVER_RETURN_IF_ERROR(account_.Charge(kConnectionBytes, MemoryUse::kEssential));
    }
  }
  GetTable().connections_by_socket[socket] = {this, GetInode(socket)};
  return absl::OkStatus();
}

size_t ConnectionBudget::CountOpenConnections() const {
  auto& connections = GetTable().connections_by_socket;
  std::erase_if(connections, IsClosed);
  return std::ranges::count_if(connections,
                               [this](const auto& entry) { return entry.second.budget == this; });
}

bool ConnectionBudget::ChargeReceivedBytes(int socket, uint64_t size_bytes) {
  const std::lock_guard lock(GetTable().mutex);
  auto& connections = GetTable().connections_by_socket;
  const auto found = connections.find(socket);
  if (found == connections.end()) return true;
  Connection& connection = found->second;
  connection.uncharged_bytes += size_bytes;
  if (connection.uncharged_bytes <= kMaxUnchargedInputBytes) return true;
  if (!IsClosed(*found)) {
    return connection.budget->ChargeInput(std::exchange(connection.uncharged_bytes, 0));
  }
  connections.erase(found);
  return true;
}

bool ConnectionBudget::ChargeInput(uint64_t size_bytes) {
  if (account_.Charge(size_bytes, MemoryUse::kState).ok()) return true;
  if (const TimePoint now = SteadyClock().Now(); now >= interval_end_) {
    interval_end_ = now + kEssentialInputInterval;
    essential_bytes_ = 0;
  }
  essential_bytes_ += size_bytes;
  return essential_bytes_ <= kEssentialInputBytes &&
         account_.Charge(size_bytes, MemoryUse::kEssential).ok();
}

}  // namespace cutover

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t recvmsg(int socket, msghdr* message, int flags) {
  static auto* receive = reinterpret_cast<decltype(&recvmsg)>(dlsym(RTLD_NEXT, "recvmsg"));
  const ssize_t size = receive(socket, message, flags);
  if (size > 0 && !cutover::ConnectionBudget::ChargeReceivedBytes(socket, size)) {
    // This sends a reset, and gRPC then frees the connection's calls. After a shutdown, a client
    // that is blocked in a write would wait for a minute.
    const sockaddr no_address = {.sa_family = AF_UNSPEC};
    std::ignore = connect(socket, &no_address, sizeof(no_address));
  }
  return size;
}
