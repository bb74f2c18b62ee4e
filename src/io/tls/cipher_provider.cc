#include "tls/cipher_provider.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>

#include "base/check.h"
#include "base/ids.h"
#include "tls/aes_gcm.h"
#include "tls/algorithm_filter.h"
#include "tls/openssl_support.h"

namespace cutover {
namespace {

#ifdef CUTOVER_HAS_IPSEC_MB

// RFC 5288: a (D)TLS 1.2 record carries the last 8 bytes of its nonce. Its associated data is the
// 8-byte sequence number, the type, the version and the 2-byte length.
constexpr size_t kExplicitNonceBytes = 8;
constexpr size_t kFixedNonceBytes = kGcmNonceBytes - kExplicitNonceBytes;
constexpr size_t kTls12AssociatedBytes = 13;

// One direction of a session. Each method returns false for a call that libssl never makes.
class GcmCipher {
 public:
  GcmCipher() = default;
  GcmCipher(const GcmCipher&) = delete;
  GcmCipher& operator=(const GcmCipher&) = delete;
  ~GcmCipher() { OPENSSL_cleanse(key_.data(), key_.size()); }

  // An empty `key` or `nonce` keeps the earlier one.
  bool Initialize(bool is_encrypting, ByteSpan key, ByteSpan nonce) {
    is_encrypting_ = is_encrypting;
    associated_size_ = 0;
    is_authentic_ = has_tag_ = is_tls12_record_ = false;
    if (!key.empty()) {
      has_key_ = CopyExactly(key, key_);
      ciphers_ = {};
    }
    if (!nonce.empty()) has_nonce_ = CopyExactly(nonce, nonce_);
    return (key.empty() || has_key_) && (nonce.empty() || has_nonce_);
  }

  bool SetParameter(const OSSL_PARAM& parameter) {
    const std::string_view name = parameter.key;
    const ByteSpan value(static_cast<const uint8_t*>(parameter.data), parameter.data_size);
    if (name == OSSL_CIPHER_PARAM_AEAD_TLS1_AAD) {
      associated_size_ = kTls12AssociatedBytes;
      return is_tls12_record_ = CopyExactly(value, associated_data_);
    }
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG) return has_tag_ = CopyExactly(value, tag_);
    if (name == OSSL_CIPHER_PARAM_AEAD_TLS1_IV_FIXED) {
      return has_nonce_ = CopyExactly(value, std::span(nonce_).first(kFixedNonceBytes));
    }
    size_t size = 0;
    return name != OSSL_CIPHER_PARAM_AEAD_IVLEN ||
           (OSSL_PARAM_get_size_t(&parameter, &size) == 1 && size == kGcmNonceBytes);
  }

  bool GetTag(OSSL_PARAM& parameter) const {
    return is_encrypting_ && is_authentic_ &&
           OSSL_PARAM_set_octet_string(&parameter, tag_.data(), tag_.size()) == 1;
  }

  // A null `output` means that `input` is associated data. Returns the size of the output.
  std::optional<size_t> Update(ByteSpan input, uint8_t* output) {
    if (!has_key_ || !has_nonce_) return std::nullopt;
    if (std::exchange(is_tls12_record_, false)) {
      if (output != input.data()) return std::nullopt;
      return TransformTls12Record({output, input.size()});
    }
    if (output == nullptr) {
      if (input.size() > associated_data_.size() - associated_size_) return std::nullopt;
      std::copy_n(input.data(), input.size(), associated_data_.data() + associated_size_);
      associated_size_ += input.size();
      return input.size();
    }
    if (!is_encrypting_ && !has_tag_) return std::nullopt;
    // A nonce encrypts one message.
    has_nonce_ = false;
    is_authentic_ = Transform(input, output, tag_);
    return input.size();
  }

  bool IsAuthentic() const { return is_authentic_; }

 private:
  static bool CopyExactly(ByteSpan input, MutableByteSpan output) {
    if (input.data() == nullptr || input.size() != output.size()) return false;
    std::copy_n(input.data(), input.size(), output.data());
    return true;
  }

  // Transforms the explicit nonce, the text and the tag in place.
  std::optional<size_t> TransformTls12Record(MutableByteSpan record) {
    if (record.size() < kExplicitNonceBytes + kGcmTagBytes) return std::nullopt;
    const MutableByteSpan text =
        record.subspan(kExplicitNonceBytes, record.size() - kExplicitNonceBytes - kGcmTagBytes);
    associated_data_[kTls12AssociatedBytes - 2] = text.size() >> 8;
    associated_data_[kTls12AssociatedBytes - 1] = text.size() & 0xff;
    // The sequence number is never repeated under one key, so it serves as the explicit nonce.
    if (is_encrypting_) std::copy_n(associated_data_.data(), kExplicitNonceBytes, record.data());
    std::copy_n(record.data(), kExplicitNonceBytes, nonce_.data() + kFixedNonceBytes);
    if (!Transform(text, text.data(), record.last<kGcmTagBytes>())) return std::nullopt;
    return is_encrypting_ ? record.size() : text.size();
  }

  // Writes `tag` when encrypting, and checks it when decrypting.
  bool Transform(ByteSpan input, uint8_t* output, std::span<uint8_t, kGcmTagBytes> tag) {
    const AesGcm::Library library = AesGcm::SelectLibrary(input.size());
    std::unique_ptr<AesGcm>& cipher = ciphers_.at(static_cast<size_t>(library));
    if (cipher == nullptr) cipher = AesGcm::Create(library, key_);
    if (cipher == nullptr) return false;
    const GcmMessage message{nonce_, std::span(associated_data_).first(associated_size_), input,
                             output, tag};
    if (is_encrypting_) {
      cipher->Encrypt(message);
      return true;
    }
    if (cipher->Decrypt(message)) return true;
    OPENSSL_cleanse(output, input.size());
    return false;
  }

  bool is_encrypting_ = false;
  bool has_key_ = false;
  bool has_nonce_ = false;
  bool has_tag_ = false;
  bool is_tls12_record_ = false;
  bool is_authentic_ = false;
  size_t associated_size_ = 0;
  std::array<uint8_t, kTls12AssociatedBytes> associated_data_{};
  std::array<uint8_t, kGcmNonceBytes> nonce_{};
  std::array<uint8_t, kGcmTagBytes> tag_{};
  std::array<uint8_t, kGcmKeyBytes> key_{};
  // By library. Each is created for its first record.
  std::array<std::unique_ptr<AesGcm>, 2> ciphers_;
};

// The functions of provider-cipher(7).

void* CreateCipher(void* /*provider*/) { return new (std::nothrow) GcmCipher(); }
void DestroyCipher(void* cipher) { delete static_cast<GcmCipher*>(cipher); }

int SetCipherParameters(void* cipher, const OSSL_PARAM* parameter) {
  for (; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    if (!static_cast<GcmCipher*>(cipher)->SetParameter(*parameter)) return 0;
  }
  return 1;
}

template <bool kIsEncrypting>
int InitializeCipher(void* cipher, const uint8_t* key, size_t key_size, const uint8_t* nonce,
                     size_t nonce_size, const OSSL_PARAM* parameters) {
  return static_cast<GcmCipher*>(cipher)->Initialize(kIsEncrypting,
                                                     {key, key != nullptr ? key_size : 0},
                                                     {nonce, nonce != nullptr ? nonce_size : 0}) &&
         SetCipherParameters(cipher, parameters) == 1;
}

int UpdateCipher(void* cipher, uint8_t* output, size_t* output_size, size_t output_capacity,
                 const uint8_t* input, size_t input_size) {
  if (output != nullptr && output_capacity < input_size) return 0;
  const std::optional<size_t> size =
      static_cast<GcmCipher*>(cipher)->Update({input, input_size}, output);
  *output_size = size.value_or(0);
  return size.has_value();
}

int FinishCipher(void* cipher, uint8_t* /*output*/, size_t* output_size, size_t /*capacity*/) {
  *output_size = 0;
  return static_cast<GcmCipher*>(cipher)->IsAuthentic();
}

bool GetConstant(OSSL_PARAM& parameter) {
  static constexpr auto kConstants = std::to_array<std::pair<std::string_view, size_t>>({
      {OSSL_CIPHER_PARAM_AEAD_TLS1_AAD_PAD, kGcmTagBytes},
      {OSSL_CIPHER_PARAM_IVLEN, kGcmNonceBytes},
      {OSSL_CIPHER_PARAM_KEYLEN, kGcmKeyBytes},
      {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kGcmTagBytes},
      {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
      {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
      {OSSL_CIPHER_PARAM_AEAD, 1},
      {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
  });
  const auto* const found = std::ranges::find(kConstants, std::string_view(parameter.key),
                                              &std::pair<std::string_view, size_t>::first);
  return found == kConstants.end() || OSSL_PARAM_set_size_t(&parameter, found->second) == 1;
}

int GetCipherParameters(void* cipher, OSSL_PARAM* parameter) {
  for (; parameter->key != nullptr; ++parameter) {
    const bool is_tag =
        cipher != nullptr && std::string_view(parameter->key) == OSSL_CIPHER_PARAM_AEAD_TAG;
    if (is_tag ? !static_cast<GcmCipher*>(cipher)->GetTag(*parameter) : !GetConstant(*parameter)) {
      return 0;
    }
  }
  return 1;
}

int GetAlgorithmParameters(OSSL_PARAM* parameters) {
  return GetCipherParameters(nullptr, parameters);
}

const OSSL_ALGORITHM* QueryAlgorithms(void* /*provider*/, int operation, int* is_uncacheable) {
  static const std::array kFunctions = {
      MakeDispatch(OSSL_FUNC_CIPHER_NEWCTX, CreateCipher),
      MakeDispatch(OSSL_FUNC_CIPHER_FREECTX, DestroyCipher),
      MakeDispatch(OSSL_FUNC_CIPHER_ENCRYPT_INIT, InitializeCipher<true>),
      MakeDispatch(OSSL_FUNC_CIPHER_DECRYPT_INIT, InitializeCipher<false>),
      MakeDispatch(OSSL_FUNC_CIPHER_UPDATE, UpdateCipher),
      MakeDispatch(OSSL_FUNC_CIPHER_FINAL, FinishCipher),
      MakeDispatch(OSSL_FUNC_CIPHER_GET_PARAMS, GetAlgorithmParameters),
      MakeDispatch(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, GetCipherParameters),
      MakeDispatch(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, SetCipherParameters),
      OSSL_DISPATCH{}};
  static const std::array kAlgorithms = {
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM:2.16.840.1.101.3.4.1.6", "provider=cutover",
                     kFunctions.data(), nullptr},
      OSSL_ALGORITHM{}};
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? kAlgorithms.data() : nullptr;
}

int InitializeProvider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                       const OSSL_DISPATCH** functions, void** provider) {
  static const std::array kFunctions = {
      MakeDispatch(OSSL_FUNC_PROVIDER_QUERY_OPERATION, QueryAlgorithms), OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  *provider = nullptr;
  return 1;
}

void LoadBuiltInProvider(OSSL_LIB_CTX* library) {
  if (!AesGcm::IsSupported()) return;
  CUTOVER_CHECK(OSSL_PROVIDER_add_builtin(library, "cutover", InitializeProvider) == 1 &&
                OSSL_PROVIDER_load(library, "cutover") != nullptr);
}

#else

void LoadBuiltInProvider(OSSL_LIB_CTX* /*library*/) {}

#endif

}  // namespace

OSSL_LIB_CTX* GetCipherLibrary() {
  static OSSL_LIB_CTX* const kLibrary = [] {
    OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
    CUTOVER_CHECK(library != nullptr);
    LoadFilteredDefaultProvider(library);
    LoadBuiltInProvider(library);
    return library;
  }();
  return kLibrary;
}

}  // namespace cutover
