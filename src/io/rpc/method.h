#pragma once

#include <google/protobuf/descriptor.h>

#include <string>

#include "base/clock.h"

namespace cutover {

inline constexpr int kMaxRequestBytes = 4 << 20;
inline constexpr int kMaxReplyBytes = 256 << 20;

// gRPC neither counts records nor updates keys, so a connection is replaced before the server's one
// thread can reach AES-GCM's record limit (journal/key-and-certificate-lifetimes.md). Calls in
// progress continue.
inline constexpr Duration kMaxConnectionAge = 100s;

// Trailing metadata of each error that a host answers with, which gRPC's own errors lack.
inline constexpr const char* kAnswerMetadataKey = "cutover-answer";
// Initial metadata of a call that its host is working on; see ServerCall::Acknowledge.
inline constexpr const char* kProgressMetadataKey = "cutover-progress";

// The gRPC path, such as "/cutover.v1.Cutover/GetVm", of the method with these types. Exactly one
// method in the request's .proto file must have them.
std::string GetMethodPath(const google::protobuf::Descriptor& request,
                          const google::protobuf::Descriptor& reply);

}  // namespace cutover
