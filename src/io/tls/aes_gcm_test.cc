#include "tls/aes_gcm.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <array>
#include <vector>

#include "hypervisor/guest_memory.h"

#ifdef CUTOVER_HAS_IPSEC_MB

namespace cutover {
namespace {

class AesGcmTest : public testing::TestWithParam<AesGcm::Library> {
 protected:
  void SetUp() override {
    if (!AesGcm::IsSupported()) GTEST_SKIP() << "the CPU lacks AES-NI";
    GeneratePattern(1, key_);
    GeneratePattern(2, associated_data_);
    cipher_ = AesGcm::Create(GetParam(), key_);
  }

  GcmMessage CreateMessage(ByteSpan input, std::vector<uint8_t>& output) {
    output.resize(input.size());
    return {nonce_, associated_data_, input, output.data(), tag_};
  }

  // Returns the ciphertext and then the tag.
  std::vector<uint8_t> EncryptWithOpenSsl(ByteSpan text) const {
    std::vector<uint8_t> output(text.size() + kGcmTagBytes);
    EVP_CIPHER_CTX* const context = EVP_CIPHER_CTX_new();
    int size = 0;
    EVP_EncryptInit_ex2(context, EVP_aes_128_gcm(), key_.data(), nonce_.data(), nullptr);
    EVP_EncryptUpdate(context, nullptr, &size, associated_data_.data(), associated_data_.size());
    EVP_EncryptUpdate(context, output.data(), &size, text.data(), text.size());
    EVP_EncryptFinal_ex(context, output.data() + size, &size);
    EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kGcmTagBytes, &output[text.size()]);
    EVP_CIPHER_CTX_free(context);
    return output;
  }

  std::array<uint8_t, kGcmKeyBytes> key_{};
  std::array<uint8_t, kGcmNonceBytes> nonce_{};
  std::array<uint8_t, 5> associated_data_{};
  std::array<uint8_t, kGcmTagBytes> tag_{};
  std::unique_ptr<AesGcm> cipher_;
};

TEST_P(AesGcmTest, MatchesOpenSslForConsecutiveMessages) {
  for (const size_t size : {1, 15, 16, 17, 511, 8192, 8193, 16384, 16385}) {
    std::vector<uint8_t> text(size);
    GeneratePattern(size, text);
    GeneratePattern(size + 1, nonce_);
    std::vector<uint8_t> ciphertext;
    cipher_->Encrypt(CreateMessage(text, ciphertext));
    std::vector<uint8_t> sealed = ciphertext;
    sealed.insert(sealed.end(), tag_.begin(), tag_.end());
    EXPECT_EQ(sealed, EncryptWithOpenSsl(text)) << size;

    EXPECT_TRUE(cipher_->Decrypt(CreateMessage(ciphertext, ciphertext))) << size;
    EXPECT_EQ(ciphertext, text) << size;
  }
}

TEST_P(AesGcmTest, RefusesEachAlteredPartAndThenAcceptsTheOriginal) {
  const std::vector<uint8_t> text(10000, 7);
  std::vector<uint8_t> ciphertext;
  std::vector<uint8_t> output;
  cipher_->Encrypt(CreateMessage(text, ciphertext));
  for (uint8_t* byte : {&ciphertext.front(), &ciphertext.back(), &tag_.back(), &nonce_.front(),
                        &associated_data_.back()}) {
    *byte ^= 1;
    EXPECT_FALSE(cipher_->Decrypt(CreateMessage(ciphertext, output)));
    *byte ^= 1;
  }
  EXPECT_TRUE(cipher_->Decrypt(CreateMessage(ciphertext, output)));
  EXPECT_EQ(output, text);
}

INSTANTIATE_TEST_SUITE_P(BothLibraries, AesGcmTest,
                         testing::Values(AesGcm::Library::kIpsecMb, AesGcm::Library::kGcrypt),
                         [](const auto& info) {
                           return info.param == AesGcm::Library::kGcrypt ? "Gcrypt" : "IpsecMb";
                         });

}  // namespace
}  // namespace cutover

#endif
