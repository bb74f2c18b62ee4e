// The least that copying guest memory over loopback TCP costs: blocking threads with no framing, no
// replies and no TLS library. It prints the roofline of `transport_benchmark pages --prefault`.

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <string_view>
#include <thread>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/clock.h"
#include "transport/cipher_provider.h"
#include "transport/endpoint.h"
#include "transport/mapped_memory.h"
#include "transport/socket_address.h"
#include "transport/splice_pipe.h"
#include "transport/tls_session.h"

namespace cutover {
namespace {

constexpr size_t kMemoryBytes = size_t{1} << 30;
constexpr size_t kChunkBytes = size_t{256} << 10;
constexpr size_t kConnectionCount = 8;
constexpr size_t kBytesPerConnection = kMemoryBytes / kConnectionCount;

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

void SendMemory(const FileDescriptor& socket, const uint8_t* memory, bool encrypts) {
  SplicePipe pipe;
  SegmentList unsent;
  RecordCipher cipher;
  std::vector<uint8_t> buffer(kChunkBytes);
  for (unsent.Append({memory, kBytesPerConnection}); !unsent.IsEmpty();) {
    if (encrypts) cipher.EncryptChunk(unsent.GetFront().data(), buffer.data());
    const ssize_t size = encrypts ? send(socket.Get(), buffer.data(), kChunkBytes, 0)
                                  : pipe.Send(socket.Get(), unsent);
    CUTOVER_CHECK(size > 0);
    unsent.Consume(size);
  }
}

void ReceiveMemory(const FileDescriptor& socket, uint8_t* memory, bool encrypts) {
  RecordCipher cipher;
  std::vector<uint8_t> buffer(kChunkBytes);
  for (size_t offset = 0; offset < kBytesPerConnection; offset += kChunkBytes) {
    uint8_t* const output = encrypts ? buffer.data() : memory + offset;
    CUTOVER_CHECK(recv(socket.Get(), output, kChunkBytes, MSG_WAITALL) == kChunkBytes);
    if (encrypts) cipher.EncryptChunk(buffer.data(), memory + offset);
  }
}

void MeasureCopy(const GuestMemory& original, const GuestMemory& copy, bool encrypts) {
  const TimePoint start = SteadyClock().Now();
  const std::clock_t start_cpu = std::clock();
  std::vector<std::jthread> threads;
  for (size_t offset = 0; offset < kMemoryBytes; offset += kBytesPerConnection) {
    auto [client, server] = ConnectSockets();
    threads.emplace_back(SendMemory, std::move(client), original.GetData() + offset, encrypts);
    threads.emplace_back(ReceiveMemory, std::move(server), copy.GetData() + offset, encrypts);
  }
  threads.clear();
  fmt::print("{}: {:.1f} GiB/s, {:.3f} CPU s/GiB\n", encrypts ? "AES-GCM" : "plaintext",
             1 / ToSeconds(SteadyClock().Now() - start),
             static_cast<double>(std::clock() - start_cpu) / CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace cutover

int main() {
  const auto allocator = cutover::CreateMappedMemoryAllocator();
  const auto original = allocator->Allocate(cutover::kMemoryBytes).value();
  const auto copy = allocator->Allocate(cutover::kMemoryBytes).value();
  std::fill_n(original->GetData(), cutover::kMemoryBytes, 1);
  std::fill_n(copy->GetData(), cutover::kMemoryBytes, 2);
  for (int run = 0; run < 5; ++run) {
    cutover::MeasureCopy(*original, *copy, /*encrypts=*/false);
    cutover::MeasureCopy(*original, *copy, /*encrypts=*/true);
  }
  return 0;
}
