#pragma once

#include <google/protobuf/descriptor.h>
#include <grpcpp/support/byte_buffer.h>

#include <cstdint>

namespace cutover {

// About the most memory that `bytes` take once they are parsed as a `type`, unknown fields
// included. Many short fields take dozens of times their encoded size.
uint64_t EstimateParsedBytes(const google::protobuf::Descriptor& type, grpc::ByteBuffer& bytes);

}  // namespace cutover
