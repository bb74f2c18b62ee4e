#include "session/local_host.h"

#include <gtest/gtest.h>

#include "memory/heap_usage.h"
#include "tls/test_directory.h"
#include "transport/test_hosts.h"

namespace cutover {
namespace {

TEST(LocalHostTest, ReloadFreesTheReplacedAuthorityList) {
  constexpr int kReloadCount = 40;
  constexpr int kOtherAuthorityCount = 31;
  const KeyPair authority = CreateCertificateAuthority("test CA").value();
  Credentials credentials = IssueCredentials(authority, {.identity = {Role::kHost, "r0h0"}});
  std::string common_pem = credentials.ca_pem;
  for (int count = 0; count < kOtherAuthorityCount; ++count) {
    common_pem += CreateCertificateAuthority(std::to_string(count))->certificate_pem;
  }
  const CredentialDirectory directory;
  CredentialStore store(directory.GetFiles(), credentials);
  LocalHost host({.name = "r0h0"}, {.credentials = &store});
  const auto measure_after_reloads = [&] {
    for (int count = 0; count < kReloadCount; ++count) {
      credentials.ca_pem = common_pem + CreateCertificateAuthority("new CA")->certificate_pem;
      directory.Write(credentials);
      EXPECT_TRUE(store.Reload().value_or(false));
      EXPECT_EQ(host.RefreshCredentials(), absl::OkStatus());
    }
    return MeasureAllocatedHeapBytes();
  };
  const uint64_t start_bytes = measure_after_reloads();
  const uint64_t all_list_bytes = sizeof(AuthorityId) * kReloadCount * kOtherAuthorityCount;
  EXPECT_LT(measure_after_reloads(), start_bytes + (all_list_bytes / 2));
}

}  // namespace
}  // namespace cutover
