#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <thread>
#include <utility>
#include <vector>

#include "bare_copy.h"
#include "base/check.h"
#include "base/clock.h"
#include "memory/mapped_memory.h"
#include "socket/endpoint.h"
#include "socket/socket_address.h"
#include "socket/splice_pipe.h"
#include "tls/cipher_provider.h"
#include "tls/tls_session.h"

namespace cutover {
namespace {

constexpr size_t kChunkBytes = BareCopy::kChunkBytes;

// The transport's AES-128-GCM. Both ends encrypt, which costs what decrypting does.
class RecordCipher {
 public:
  RecordCipher() {
    EVP_CIPHER* const cipher =
        EVP_CIPHER_fetch(GetCipherLibrary(), "AES-128-GCM", kCipherProviderQuery);
    CUTOVER_CHECK(EVP_EncryptInit_ex2(context_.get(), cipher, kZeroes.data(), nullptr, nullptr) ==
                  1);
    EVP_CIPHER_free(cipher);
  }

  void EncryptChunk(const uint8_t* input, uint8_t* output) {
    for (size_t offset = 0; offset < kChunkBytes; offset += kMaxRecordBytes) {
      int size = 0;
      CUTOVER_CHECK(
          EVP_EncryptInit_ex2(context_.get(), nullptr, nullptr, kZeroes.data(), nullptr) == 1 &&
          EVP_EncryptUpdate(context_.get(), output + offset, &size, input + offset,
                            kMaxRecordBytes) == 1);
    }
  }

 private:
  static constexpr std::array<uint8_t, 16> kZeroes{};

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

std::pair<FileDescriptor, FileDescriptor> ConnectSockets() {
  const BoundEndpoint endpoint = BindEndpoint("127.0.0.1:0").value();
  const SocketAddress address = SocketAddress::GetLocalAddress(endpoint.listener.Get());
  FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
  constexpr std::string_view kAlgorithm = "reno";
  CUTOVER_CHECK(setsockopt(client.Get(), IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(),
                           kAlgorithm.size()) == 0 &&
                connect(client.Get(), address.Get(), address.GetSize()) == 0 &&
                fcntl(endpoint.listener.Get(), F_SETFL, 0) == 0);
  return {std::move(client), FileDescriptor(accept(endpoint.listener.Get(), nullptr, nullptr))};
}

void SendMemory(const FileDescriptor& socket, const uint8_t* memory,
                const BareCopy::Options& options) {
  SplicePipe pipe;
  RecordCipher cipher;
  std::vector<uint8_t> buffer(kChunkBytes);
  const TimePoint start = SteadyClock().Now();
  for (size_t offset = 0; offset < options.GetBytesPerConnection(); offset += kChunkBytes) {
    if (options.bytes_per_second > 0) {
      std::this_thread::sleep_until(
          start + FromSeconds(static_cast<double>(offset * options.connection_count) /
                              options.bytes_per_second));
    }
    if (options.encrypts) {
      cipher.EncryptChunk(memory + offset, buffer.data());
      CUTOVER_CHECK(send(socket.Get(), buffer.data(), kChunkBytes, 0) == kChunkBytes);
      continue;
    }
    SegmentList unsent;
    for (unsent.Append({memory + offset, kChunkBytes}); !unsent.IsEmpty();) {
      const ssize_t size = pipe.Send(socket.Get(), unsent);
      CUTOVER_CHECK(size > 0);
      unsent.Consume(size);
    }
  }
}

void ReceiveMemory(const FileDescriptor& socket, uint8_t* memory,
                   const BareCopy::Options& options) {
  RecordCipher cipher;
  std::vector<uint8_t> buffer(kChunkBytes);
  for (size_t offset = 0; offset < options.GetBytesPerConnection(); offset += kChunkBytes) {
    uint8_t* const output = options.encrypts ? buffer.data() : memory + offset;
    CUTOVER_CHECK(recv(socket.Get(), output, kChunkBytes, MSG_WAITALL) == kChunkBytes);
    if (options.encrypts) cipher.EncryptChunk(buffer.data(), memory + offset);
  }
}

}  // namespace

BareCopy::BareCopy()
    : allocator_(CreateMappedMemoryAllocator()),
      original_(allocator_->Allocate(kMemoryBytes).value()),
      copy_(allocator_->Allocate(kMemoryBytes).value()) {
  std::fill_n(original_->GetData(), kMemoryBytes, 1);
  std::fill_n(copy_->GetData(), kMemoryBytes, 2);
}

void BareCopy::CopyMemory(const Options& options) const {
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < options.connection_count; ++index) {
    const size_t offset = index * options.GetBytesPerConnection();
    auto [client, server] = ConnectSockets();
    threads.emplace_back(SendMemory, std::move(client), original_->GetData() + offset, options);
    threads.emplace_back(ReceiveMemory, std::move(server), copy_->GetData() + offset, options);
  }
}

}  // namespace cutover
