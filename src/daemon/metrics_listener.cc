#include "daemon/metrics_listener.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <optional>

#include "base/clock.h"

namespace cutover {
namespace {

// For the whole request, and again for the whole response.
constexpr Duration kTransferTimeout = 2s;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr size_t kMaxRequestBytes = 16 << 10;

bool WaitUntilReady(const FileDescriptor& socket, int16_t events, TimePoint deadline) {
  pollfd entry{.fd = socket.Get(), .events = events};
  const auto timeout_ms = static_cast<int>((deadline - SteadyClock().Now()) / 1ms);
  return timeout_ms > 0 && poll(&entry, 1, timeout_ms) == 1;
}

std::optional<std::string> ReadRequest(const FileDescriptor& socket) {
  const TimePoint deadline = SteadyClock().Now() + kTransferTimeout;
  std::string request;
  std::array<char, 4096> buffer{};
  while (request.size() < kMaxRequestBytes && WaitUntilReady(socket, POLLIN, deadline)) {
    const ssize_t size_bytes = recv(socket.Get(), buffer.data(), buffer.size(), 0);
    if (size_bytes <= 0) break;
    request.append(buffer.data(), size_bytes);
    if (request.find("\r\n\r\n") != std::string::npos) return request;
  }
  return std::nullopt;
}

void WriteResponse(const FileDescriptor& socket, std::string_view response) {
  const TimePoint deadline = SteadyClock().Now() + kTransferTimeout;
  while (!response.empty() && WaitUntilReady(socket, POLLOUT, deadline)) {
    const ssize_t size_bytes = send(socket.Get(), response.data(), response.size(), MSG_NOSIGNAL);
    if (size_bytes < 0) return;
    response.remove_prefix(size_bytes);
  }
}

}  // namespace

MetricsListener::MetricsListener(FileDescriptor listener, std::function<std::string()> render_page)
    : listener_(std::move(listener)),
      render_page_(std::move(render_page)),
      thread_([this] { AcceptConnections(); }) {}

MetricsListener::~MetricsListener() {
  // It wakes the thread, with POLLHUP.
  shutdown(listener_.Get(), SHUT_RDWR);
  thread_.join();
}

void MetricsListener::AcceptConnections() const {
  while (true) {
    pollfd entry{.fd = listener_.Get(), .events = POLLIN};
    poll(&entry, 1, -1);
    if ((entry.revents & POLLHUP) != 0) return;
    const FileDescriptor socket(
        accept4(listener_.Get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.Get() < 0) {
      // The process may be out of descriptors.
      std::this_thread::sleep_for(kAcceptRetryDelay);
    } else if (const std::optional<std::string> request = ReadRequest(socket)) {
      WriteResponse(socket, CreateResponse(*request));
    }
  }
}

std::string MetricsListener::CreateResponse(const std::string& request) const {
  const bool is_scrape =
      request.starts_with("GET /metrics ") || request.starts_with("GET /metrics?");
  const std::string body = is_scrape ? render_page_() : "only GET /metrics is served\n";
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
      is_scrape ? "200 OK" : "404 Not Found", body.size(), body);
}

}  // namespace cutover
