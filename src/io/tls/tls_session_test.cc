#include "tls/tls_session.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/provider.h>
#include <openssl/ssl.h>

#include <array>
#include <numeric>
#include <set>

#include "hypervisor/guest_memory.h"
#include "tls/cipher_provider.h"
#include "transport/test_hosts.h"

namespace cutover {
namespace {

// A client that uses nothing but OpenSSL's defaults and its own ciphers.
class StockClient {
 public:
  // Without `credentials` it presents no certificate.
  StockClient(TlsProtocol protocol, const Credentials* credentials)
      : context_(SSL_CTX_new(protocol == TlsProtocol::kTls ? TLS_method() : DTLS_method())),
        session_(SSL_new(context_.get())) {
    if (credentials != nullptr) {
      SSL_use_certificate(Get(), ParseCertificates(credentials->certificate_pem)->front().get());
      SSL_use_PrivateKey(Get(), ParsePrivateKey(credentials->key_pem)->get());
    }
    SSL_set_options(Get(), SSL_OP_NO_QUERY_MTU);
    SSL_set_mtu(Get(), kMaxRecordBytes);
    SSL_set_bio(Get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(Get());
  }

  SSL* Get() const { return session_.get(); }

  // Moves the contents of `bytes` to the client's input.
  void Feed(ByteQueue& bytes) const {
    BIO_write(SSL_get_rbio(Get()), bytes.GetBytes().data(), static_cast<int>(bytes.GetSize()));
    bytes.Clear();
  }

  std::string TakeOutput() const {
    std::string bytes(BIO_pending(SSL_get_wbio(Get())), '\0');
    BIO_read(SSL_get_wbio(Get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  std::string Encrypt(std::string_view text) const {
    SSL_write(Get(), text.data(), static_cast<int>(text.size()));
    return TakeOutput();
  }

 private:
  OpenSslPtr<SSL_CTX> context_;
  OpenSslPtr<SSL> session_;
};

constexpr uint64_t kRekeyRecordCount = 1200;

class TlsSessionTest : public testing::TestWithParam<TlsProtocol> {
 protected:
  absl::Status RunHandshake(const StockClient& client) {
    absl::StatusOr<bool> is_complete = false;
    for (int flight = 0; flight < 4; ++flight) {
      SSL_do_handshake(client.Get());
      ERR_clear_error();
      const std::string request = client.TakeOutput();
      ByteSpan input = AsBytes(request);
      ByteQueue reply;
      is_complete = server_.ContinueHandshake(input, reply);
      if (!is_complete.ok()) return is_complete.status();
      client.Feed(reply);
    }
    return *is_complete ? absl::OkStatus() : absl::UnknownError("the handshake is incomplete");
  }

  // Nullopt if the session has failed.
  std::optional<std::string> Decrypt(std::string_view record) {
    ByteSpan input = AsBytes(record);
    const std::optional<size_t> size = server_.Decrypt(input, buffer_);
    if (!size.has_value()) return std::nullopt;
    return std::string(AsText(ByteSpan(buffer_).first(*size)));
  }

  KeyPair authority_ = CreateCertificateAuthority("test CA").value();
  Credentials client_credentials_ = IssueCredentials(authority_, {{Role::kHost, "client"}});
  std::shared_ptr<const TlsContext> context_ =
      TlsContext::Create(IssueCredentials(authority_, {{Role::kHost, "server"}})).value();
  TlsSession server_{context_.get(),
                     GetParam(),
                     TlsSession::Side::kServer,
                     {.rekey_record_count = kRekeyRecordCount}};
  std::array<uint8_t, kMaxRecordBytes> buffer_{};
};

TEST_P(TlsSessionTest, ExchangesRecordsOfEveryLengthWithTheStockCipher) {
  const StockClient client(GetParam(), &client_credentials_);
  ASSERT_TRUE(RunHandshake(client).ok());
  EXPECT_EQ(server_.GetPeerCertificate()->identity, client_credentials_.identity);

  std::vector<size_t> sizes(1600);
  std::iota(sizes.begin(), sizes.end(), 1);
  sizes.insert(sizes.end(), {4096, 8191, kMaxPacketBytes, kMaxRecordBytes});
  for (const size_t size : sizes) {
    std::vector<uint8_t> text(size);
    GeneratePattern(size, text);
    if (size % 3 == 0) server_.ReleaseBuffers();
    ASSERT_EQ(Decrypt(client.Encrypt(AsText(text))), AsText(text)) << size;

    if (size % 5 == 0) server_.ReleaseBuffers();
    ByteQueue record;
    ASSERT_TRUE(server_.Encrypt(text, record));
    client.Feed(record);
    ASSERT_EQ(SSL_read(client.Get(), buffer_.data(), buffer_.size()), size);
    ASSERT_EQ(AsText(ByteSpan(buffer_).first(size)), AsText(text));
  }
}

TEST_P(TlsSessionTest, NeverRepeatsACiphertext) {
  ASSERT_TRUE(RunHandshake(StockClient(GetParam(), &client_credentials_)).ok());
  const std::string text(64, 'x');
  std::set<std::string> ciphertexts;
  constexpr size_t kRecordCount = 1000;
  for (size_t index = 0; index < kRecordCount; ++index) {
    ByteQueue record;
    ASSERT_TRUE(server_.Encrypt(AsBytes(text), record));
    // Bytes of the text alone, without the header and the tag.
    ciphertexts.emplace(AsText(record.GetBytes().subspan(32, 16)));
  }
  EXPECT_EQ(ciphertexts.size(), kRecordCount);
}

TEST_P(TlsSessionTest, DeliversNoAlteredOrRepeatedRecord) {
  const StockClient client(GetParam(), &client_credentials_);
  ASSERT_TRUE(RunHandshake(client).ok());
  const std::string record = client.Encrypt("the quick brown fox");
  if (GetParam() == TlsProtocol::kTls) {
    std::string altered = record;
    altered[10] ^= 1;
    EXPECT_EQ(Decrypt(altered), std::nullopt);
    return;
  }
  // DTLS must also survive each of them, or one forged datagram would end a session.
  for (size_t index = 0; index < record.size(); ++index) {
    std::string altered = record;
    altered[index] ^= 0x10;
    EXPECT_EQ(Decrypt(altered), "") << index;
    EXPECT_EQ(Decrypt(record.substr(0, index)), "") << index;
  }
  EXPECT_EQ(Decrypt(record), "the quick brown fox");
  EXPECT_EQ(Decrypt(record), "");
}

TEST_P(TlsSessionTest, RefusesClientWithoutCertificate) {
  EXPECT_THAT(RunHandshake(StockClient(GetParam(), nullptr)).ToString(),
              testing::HasSubstr("did not return a certificate"));
}

INSTANTIATE_TEST_SUITE_P(BothProtocols, TlsSessionTest,
                         testing::Values(TlsProtocol::kTls, TlsProtocol::kDtls),
                         [](const auto& info) {
                           return info.param == TlsProtocol::kTls ? "Tls" : "Dtls";
                         });

// On some CPUs, large records have a cipher library of their own.
class LargeRecordTest : public TlsSessionTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(RunHandshake(client_).ok());
    GeneratePattern(1, text_);
  }

  void ExpectClientReadsText(ByteQueue& records) {
    client_.Feed(records);
    ASSERT_EQ(SSL_read(client_.Get(), buffer_.data(), buffer_.size()), text_.size());
    EXPECT_TRUE(buffer_ == text_);
  }

  const StockClient client_{GetParam(), &client_credentials_};
  std::array<uint8_t, kMaxRecordBytes> text_{};
};

TEST_P(LargeRecordTest, DecryptsARecordThatIsSplitAnywhere) {
  for (const size_t offset : {1, 5, 2000, 16390, 16405}) {
    GeneratePattern(offset, text_);
    const std::string record = client_.Encrypt(AsText(text_));
    ASSERT_EQ(Decrypt(record.substr(0, offset)), "") << offset;
    ASSERT_EQ(Decrypt(record.substr(offset)), AsText(text_)) << offset;
  }
}

TEST_P(LargeRecordTest, RefusesAnAlteredRecord) {
  std::string record = client_.Encrypt(AsText(text_));
  record[9000] ^= 1;
  EXPECT_EQ(Decrypt(record), std::nullopt);
}

TEST_P(LargeRecordTest, FollowsAKeyUpdateInBothDirections) {
  for (int update = 0; update < 2; ++update) {
    ASSERT_EQ(SSL_key_update(client_.Get(), SSL_KEY_UPDATE_REQUESTED), 1);
    ASSERT_EQ(Decrypt(client_.Encrypt(AsText(text_))), AsText(text_));
    ByteQueue records;
    ASSERT_TRUE(server_.Encrypt(text_, records));
    ExpectClientReadsText(records);
  }
}

TEST_P(LargeRecordTest, UpdatesBothKeysAtTheRecordLimitOfEitherDirection) {
  // The client's KeyUpdate messages: received, and sent.
  std::array<int, 2> update_counts{};
  SSL_set_msg_callback_arg(client_.Get(), update_counts.data());
  SSL_set_msg_callback(client_.Get(), [](int is_sent, int, int type, const void* message, size_t,
                                         SSL*, void* counts) {
    if (type == SSL3_RT_HANDSHAKE && *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE) {
      ++static_cast<int*>(counts)[is_sent];
    }
  });
  const auto send = [&] {
    ByteQueue records;
    server_.ReleaseBuffers();
    ASSERT_TRUE(server_.Encrypt(text_, records));
    ExpectClientReadsText(records);
  };
  const auto receive = [&] { ASSERT_EQ(Decrypt(client_.Encrypt(AsText(text_))), AsText(text_)); };

  for (uint64_t count = 0; count <= kRekeyRecordCount; ++count) send();
  receive();
  EXPECT_THAT(update_counts, testing::ElementsAre(1, 1));
  for (uint64_t count = 0; count < kRekeyRecordCount; ++count) receive();
  send();
  receive();
  EXPECT_THAT(update_counts, testing::ElementsAre(2, 2));
}

INSTANTIATE_TEST_SUITE_P(Tls, LargeRecordTest, testing::Values(TlsProtocol::kTls));

#ifdef CUTOVER_HAS_IPSEC_MB
TEST(CipherProviderTest, SuppliesTheCipherThatLibsslFetches) {
  if (!__builtin_cpu_supports("aes")) GTEST_SKIP() << "the CPU lacks AES-NI";
  EVP_CIPHER* cipher = EVP_CIPHER_fetch(GetCipherLibrary(), SN_aes_128_gcm, kCipherProviderQuery);
  EXPECT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher)), "cutover");
  EVP_CIPHER_free(cipher);
}
#endif

}  // namespace
}  // namespace cutover
