#include "daemon/health.h"

#include <fmt/format.h>

#include <set>

#include "grpc/health/v1/health.pb.h"

namespace cutover {

using grpc::health::v1::HealthCheckRequest;
using grpc::health::v1::HealthCheckResponse;

std::string GetHealthServiceName(const HostRef& host) {
  return fmt::format("host/{}/{}", host.name, host.incarnation);
}

void AddHealthMethod(RpcServer& server, const HostRef& self) {
  const std::set<std::string> services = {"", "cutover.v1.Cutover", "cutover.v1.DrainService",
                                          GetHealthServiceName(self)};
  server.AddMethod<HealthCheckRequest, HealthCheckResponse>(
      [services](const HealthCheckRequest& request, const auto& responder) {
        if (!services.contains(request.service())) {
          return responder.Send(absl::NotFoundError("unknown service"));
        }
        HealthCheckResponse reply;
        reply.set_status(HealthCheckResponse::SERVING);
        responder.Send(reply);
      });
}

}  // namespace cutover
