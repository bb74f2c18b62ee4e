#include "rpc/method.h"

#include <fmt/format.h>

#include "base/check.h"

namespace cutover {

std::string GetMethodPath(const google::protobuf::Descriptor& request,
                          const google::protobuf::Descriptor& reply) {
  std::string path;
  const google::protobuf::FileDescriptor& file = *request.file();
  for (int service_index = 0; service_index < file.service_count(); ++service_index) {
    const google::protobuf::ServiceDescriptor& service = *file.service(service_index);
    for (int method_index = 0; method_index < service.method_count(); ++method_index) {
      const google::protobuf::MethodDescriptor& method = *service.method(method_index);
      if (method.input_type() != &request || method.output_type() != &reply) continue;
      CUTOVER_CHECK(path.empty());
      path = fmt::format("/{}/{}", service.full_name(), method.name());
    }
  }
  CUTOVER_CHECK(!path.empty());
  return path;
}

}  // namespace cutover
