#pragma once

#include "directory/host_session.h"
#include "drain/agent/drain_agent.h"
#include "event_loop/event_loop.h"
#include "host/host.h"

namespace cutover {

class LinuxPlatform;

// The parts of a running host that its API and metrics use. They belong to the thread of `loop`.
struct DaemonContext {
  EventLoop& loop;
  Host& host;
  DrainAgent& drain_agent;
  HostSession& session;
  StoreClient& store_client;
  LinuxPlatform& native_platform;
  MemoryAccount& memory;
};

}  // namespace cutover
