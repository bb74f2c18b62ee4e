#include "tls/aes_gcm.h"

#ifdef CUTOVER_HAS_IPSEC_MB

#include <gcrypt.h>
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <array>
#include <new>

#include "base/check.h"

namespace cutover {
namespace {

// libgcrypt takes four calls for a message, and a second key schedule for the session.
constexpr size_t kMinGcryptBytes = 8192;

// Selects the code for this CPU. Null if the CPU lacks AES-NI.
const IMB_MGR* GetManager() {
  static const IMB_MGR* const kManager = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    IMB_ARCH architecture = IMB_ARCH_NONE;
    if (manager != nullptr) init_mb_mgr_auto(manager, &architecture);
    return architecture >= IMB_ARCH_SSE ? manager : nullptr;
  }();
  return kManager;
}

// Also initializes libgcrypt. In FIPS mode it refuses to encrypt with the caller's nonce.
bool IsGcryptUsable() {
  static const bool kIsUsable =
      gcry_check_version(GCRYPT_VERSION) != nullptr && !gcry_fips_mode_active();
  return kIsUsable;
}

// A message takes one call, because each stores to an error variable that all threads share.
class IpsecMbGcm final : public AesGcm {
 public:
  explicit IpsecMbGcm(Key key) { IMB_AES128_GCM_PRE(GetManager(), key.data(), &key_); }
  IpsecMbGcm(const IpsecMbGcm&) = delete;
  IpsecMbGcm& operator=(const IpsecMbGcm&) = delete;
  ~IpsecMbGcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void Encrypt(const GcmMessage& message) override {
    Transform(GetManager()->gcm128_enc, message, message.tag.data());
  }

  bool Decrypt(const GcmMessage& message) override {
    std::array<uint8_t, kGcmTagBytes> expected_tag{};
    Transform(GetManager()->gcm128_dec, message, expected_tag.data());
    return CRYPTO_memcmp(expected_tag.data(), message.tag.data(), kGcmTagBytes) == 0;
  }

 private:
  void Transform(aes_gcm_enc_dec_t function, const GcmMessage& message, uint8_t* tag) const {
    gcm_context_data context;
    function(&key_, &context, message.output, message.input.data(), message.input.size(),
             message.nonce.data(), message.associated_data.data(), message.associated_data.size(),
             tag, kGcmTagBytes);
  }

  alignas(64) gcm_key_data key_{};
};

class GcryptGcm final : public AesGcm {
 public:
  GcryptGcm() = default;
  GcryptGcm(const GcryptGcm&) = delete;
  GcryptGcm& operator=(const GcryptGcm&) = delete;
  ~GcryptGcm() override { gcry_cipher_close(handle_); }

  bool Open(Key key) {
    return IsGcryptUsable() &&
           gcry_cipher_open(&handle_, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_GCM, 0) == 0 &&
           gcry_cipher_setkey(handle_, key.data(), key.size()) == 0;
  }

  void Encrypt(const GcmMessage& message) override {
    Transform(gcry_cipher_encrypt, message);
    CUTOVER_CHECK(gcry_cipher_gettag(handle_, message.tag.data(), kGcmTagBytes) == 0);
  }

  bool Decrypt(const GcmMessage& message) override {
    Transform(gcry_cipher_decrypt, message);
    return gcry_cipher_checktag(handle_, message.tag.data(), kGcmTagBytes) == 0;
  }

 private:
  void Transform(decltype(&gcry_cipher_encrypt) function, const GcmMessage& message) {
    const size_t size = message.input.size();
    CUTOVER_CHECK(gcry_cipher_setiv(handle_, message.nonce.data(), kGcmNonceBytes) == 0 &&
                  gcry_cipher_authenticate(handle_, message.associated_data.data(),
                                           message.associated_data.size()) == 0 &&
                  function(handle_, message.output, size, message.input.data(), size) == 0);
  }

  gcry_cipher_hd_t handle_ = nullptr;
};

}  // namespace

bool AesGcm::IsSupported() { return GetManager() != nullptr; }

// The IPsec library uses VAES only with AVX-512. libgcrypt uses it with AVX2, but hashes slower.
AesGcm::Library AesGcm::SelectLibrary(size_t size_bytes) {
  const bool prefers_gcrypt = size_bytes >= kMinGcryptBytes &&
                              (GetManager()->features & IMB_FEATURE_VAES) != 0 &&
                              GetManager()->used_arch < IMB_ARCH_AVX512 && IsGcryptUsable();
  return prefers_gcrypt ? Library::kGcrypt : Library::kIpsecMb;
}

std::unique_ptr<AesGcm> AesGcm::Create(Library library, Key key) {
  if (library == Library::kIpsecMb)
    return std::unique_ptr<AesGcm>(new (std::nothrow) IpsecMbGcm(key));
  std::unique_ptr<GcryptGcm> cipher(new (std::nothrow) GcryptGcm);
  return cipher != nullptr && cipher->Open(key) ? std::move(cipher) : nullptr;
}

}  // namespace cutover

#else

bool cutover::AesGcm::IsSupported() { return false; }

#endif
