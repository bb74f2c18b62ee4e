#pragma once

#include <functional>
#include <string>
#include <thread>

#include "system/file_descriptor.h"

namespace cutover {

// Answers GET /metrics over HTTP, one connection at a time, from a thread of its own. It replaces
// the server of prometheus-cpp, which Debian builds without IPv6.
class MetricsListener {
 public:
  // `listener` is a non-blocking socket. `render_page` runs on that thread.
  MetricsListener(FileDescriptor listener, std::function<std::string()> render_page);
  MetricsListener(const MetricsListener&) = delete;
  MetricsListener& operator=(const MetricsListener&) = delete;
  ~MetricsListener();

 private:
  void AcceptConnections() const;
  std::string CreateResponse(const std::string& request) const;

  FileDescriptor listener_;
  std::function<std::string()> render_page_;
  std::thread thread_;
};

}  // namespace cutover
