#include "tls/algorithm_filter.h"

#include <absl/strings/match.h>
#include <openssl/core_dispatch.h>
#include <openssl/crypto.h>
#include <openssl/provider.h>

#include <array>
#include <vector>

#include "base/check.h"
#include "tls/openssl_support.h"

namespace cutover {
namespace {

bool IsUsed(int operation, const OSSL_ALGORITHM& algorithm) {
  switch (operation) {
    case OSSL_OP_CIPHER:
      return absl::StartsWith(algorithm.algorithm_names, "AES-128-GCM:");
    case OSSL_OP_DECODER:
      return absl::StrContains(algorithm.property_definition, "structure=SubjectPublicKeyInfo");
    default:
      return true;
  }
}

// The default provider, in a library of its own, where its algorithms find those that they depend
// on. Immutable.
struct DefaultProvider {
  DefaultProvider() : provider(OSSL_PROVIDER_load(library, "default")) {
    CUTOVER_CHECK(library != nullptr && provider != nullptr);
    for (int operation = 1; operation <= OSSL_OP__HIGHEST; ++operation) {
      int is_uncacheable = 0;
      const OSSL_ALGORITHM* algorithm =
          OSSL_PROVIDER_query_operation(provider, operation, &is_uncacheable);
      for (; algorithm != nullptr && algorithm->algorithm_names != nullptr; ++algorithm) {
        if (IsUsed(operation, *algorithm)) used_algorithms.at(operation).push_back(*algorithm);
      }
      used_algorithms.at(operation).push_back({});
    }
  }

  OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
  OSSL_PROVIDER* provider;
  // By operation id. Each list ends with an empty entry.
  std::array<std::vector<OSSL_ALGORITHM>, OSSL_OP__HIGHEST + 1> used_algorithms;
};

// Never destroyed, because other threads may run a handshake while the process exits.
const DefaultProvider& GetDefaultProvider() {
  static const DefaultProvider* const kProvider = new DefaultProvider();
  return *kProvider;
}

// The functions of provider-base(7).

const OSSL_ALGORITHM* QueryAlgorithms(void* /*context*/, int operation, int* is_uncacheable) {
  *is_uncacheable = 0;
  return operation <= OSSL_OP__HIGHEST ? GetDefaultProvider().used_algorithms.at(operation).data()
                                       : nullptr;
}

int GetCapabilities(void* /*context*/, const char* name, OSSL_CALLBACK* callback, void* argument) {
  return OSSL_PROVIDER_get_capabilities(GetDefaultProvider().provider, name, callback, argument);
}

int InitializeProvider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                       const OSSL_DISPATCH** functions, void** context) {
  static const std::array kFunctions = {
      MakeDispatch(OSSL_FUNC_PROVIDER_QUERY_OPERATION, QueryAlgorithms),
      MakeDispatch(OSSL_FUNC_PROVIDER_GET_CAPABILITIES, GetCapabilities), OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  // OpenSSL passes this context to the algorithms, which are the default provider's.
  *context = OSSL_PROVIDER_get0_provider_ctx(GetDefaultProvider().provider);
  return 1;
}

}  // namespace

void LoadFilteredDefaultProvider(OSSL_LIB_CTX* library) {
  // Loading one provider from within the initialization of another is not documented to work.
  GetDefaultProvider();
  CUTOVER_CHECK(OSSL_PROVIDER_add_builtin(library, "filtered", InitializeProvider) == 1 &&
                OSSL_PROVIDER_load(library, "filtered") != nullptr);
}

}  // namespace cutover
