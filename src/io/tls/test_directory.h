#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <string>

#include "base/check.h"
#include "tls/credentials.h"

namespace cutover {

// A temporary directory for one process's credential files.
class CredentialDirectory {
 public:
  CredentialDirectory() { CUTOVER_CHECK(mkdtemp(path_.data()) != nullptr); }
  CredentialDirectory(const CredentialDirectory&) = delete;
  CredentialDirectory& operator=(const CredentialDirectory&) = delete;
  ~CredentialDirectory() { std::filesystem::remove_all(path_); }

  CredentialFiles GetFiles() const {
    return {path_ + "/ca.pem", path_ + "/certificate.pem", path_ + "/key.pem"};
  }

  void Write(const Credentials& credentials) const {
    CUTOVER_CHECK(WriteCredentials(credentials, GetFiles()).ok());
  }

 private:
  std::string path_ = testing::TempDir() + "cutover-credentials-XXXXXX";
};

}  // namespace cutover
