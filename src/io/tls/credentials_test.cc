#include "tls/credentials.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tls/test_directory.h"
#include "transport/test_hosts.h"

namespace cutover {
namespace {

using testing::AllOf;
using testing::HasSubstr;

TEST(IdentityTest, RoundTripsEachRole) {
  for (const Role role : {Role::kHost, Role::kOperator, Role::kEtcd}) {
    const Identity identity{role, "a-1.b_c@d"};
    EXPECT_EQ(ParseIdentityUri(FormatIdentityUri(identity)).value(), identity);
  }
}

TEST(IdentityTest, RefusesMalformedUris) {
  for (const std::string& uri : std::vector<std::string>{
           "", "cutover://host/", "cutover://root/a", "https://host/a", "cutover://host/a/b",
           "cutover://host/a,DNS:b", std::string("cutover://host/a\0b", 18),
           "cutover://host/" + std::string(65, 'a')}) {
    EXPECT_FALSE(ParseIdentityUri(uri).ok()) << uri;
  }
}

class CredentialsTest : public testing::Test {
 protected:
  Credentials Issue(const std::string& name = "r0h0") const {
    return IssueCredentials(authority_, {.identity = {Role::kHost, name}});
  }

  std::string GetLoadError(const Credentials& credentials) const {
    directory_.Write(credentials);
    return LoadCredentials(directory_.GetFiles(), ValidateCredentials, 0s).status().ToString();
  }

  KeyPair authority_ = CreateCertificateAuthority("test CA").value();
  CredentialDirectory directory_;
};

TEST_F(CredentialsTest, IssuedCertificateHoldsItsIdentity) {
  const Identity identity{Role::kOperator, "on-call"};
  const KeyPair pair =
      IssueCertificate(authority_, {identity, {"localhost", "127.0.0.1", "::1"}}).value();
  EXPECT_EQ(ParseCertificateIdentity(pair.certificate_pem).value(), identity);
  EXPECT_FALSE(ParseCertificateIdentity(authority_.certificate_pem).ok());
  EXPECT_FALSE(ParseCertificateIdentity("not a certificate").ok());
}

TEST_F(CredentialsTest, RequestCannotSmuggleASecondIdentity) {
  EXPECT_FALSE(IssueCertificate(authority_, {{Role::kHost, "a,URI:cutover://host/b"}}).ok());
  EXPECT_FALSE(IssueCertificate(authority_, {{Role::kHost, "a"}, {"a,URI:cutover://host/b"}}).ok());
}

TEST_F(CredentialsTest, LoadsWhatWasWrittenAndKeepsTheKeyPrivate) {
  const Credentials credentials = Issue();
  directory_.Write(credentials);
  EXPECT_EQ(LoadCredentials(directory_.GetFiles()).value(), credentials);
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(directory_.GetFiles().key_file).permissions(),
            perms::owner_read | perms::owner_write);
}

TEST_F(CredentialsTest, ErrorsNameTheFileAndTheCause) {
  EXPECT_THAT(LoadCredentials(directory_.GetFiles(), ValidateCredentials, 0s).status().ToString(),
              AllOf(HasSubstr("ca.pem"), HasSubstr("No such file")));

  Credentials credentials = Issue();
  credentials.key_pem = Issue().key_pem;
  EXPECT_THAT(GetLoadError(credentials), AllOf(HasSubstr("key.pem"), HasSubstr("mismatch")));

  credentials = Issue();
  credentials.ca_pem = CreateCertificateAuthority("other CA")->certificate_pem;
  EXPECT_THAT(GetLoadError(credentials), HasSubstr("not valid under"));

  credentials = Issue();
  credentials.certificate_pem.erase(100, 64);
  EXPECT_THAT(GetLoadError(credentials), HasSubstr("certificate.pem: cannot parse"));

  credentials.ca_pem.assign(1 << 20, 'x');
  EXPECT_THAT(GetLoadError(credentials), HasSubstr("larger than"));

  EXPECT_THAT(GetLoadError(IssueCredentials(authority_, {{Role::kHost, "r0h0"}, {}, -60s})),
              HasSubstr("expired"));
}

TEST_F(CredentialsTest, ReloadTakesOnlyValidFilesWithTheSameIdentity) {
  directory_.Write(Issue());
  const std::unique_ptr<CredentialStore> store = *CredentialStore::Open(directory_.GetFiles());
  const std::shared_ptr<const Credentials> original = store->Get();
  EXPECT_FALSE(store->Reload().value());

  directory_.Write(Issue("r0h1"));
  EXPECT_THAT(store->Reload().status().ToString(), HasSubstr("cutover://host/r0h1"));
  directory_.Write({});
  EXPECT_FALSE(store->Reload().ok());
  EXPECT_EQ(store->Get(), original);

  const Credentials renewed = Issue();
  directory_.Write(renewed);
  EXPECT_TRUE(store->Reload().value());
  EXPECT_EQ(*store->Get(), renewed);
}

}  // namespace
}  // namespace cutover
