#include "etcd/etcd_error.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

TEST(EtcdErrorTest, OnlyARequestThatCanNeverApplyIsInvalid) {
  const auto convert = [](grpc::StatusCode code, const std::string& text) {
    return ConvertEtcdError("etcd0", {code, "etcdserver: " + text}).code();
  };
  EXPECT_EQ(convert(grpc::INVALID_ARGUMENT, "request is too large"),
            absl::StatusCode::kInvalidArgument);
  EXPECT_EQ(convert(grpc::INVALID_ARGUMENT, "revision of auth store is old"),
            absl::StatusCode::kUnavailable);
  EXPECT_EQ(convert(grpc::RESOURCE_EXHAUSTED, "too many requests"), absl::StatusCode::kUnavailable);
  EXPECT_EQ(convert(grpc::RESOURCE_EXHAUSTED, "mvcc: database space exceeded"),
            absl::StatusCode::kFailedPrecondition);
}

}  // namespace
}  // namespace cutover
