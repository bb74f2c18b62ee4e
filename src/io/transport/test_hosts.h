#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "tls/certificates.h"
#include "transport/transport.h"

namespace cutover {

inline Credentials IssueCredentials(const KeyPair& authority, const CertificateRequest& request) {
  const KeyPair pair = IssueCertificate(authority, request).value();
  return {authority.certificate_pem, pair.certificate_pem, pair.key_pem, request.identity};
}

struct TestHostOptions {
  std::string name;
  uint64_t incarnation = 1;
  std::string address = "127.0.0.1:0";
  // Null means plaintext.
  std::shared_ptr<CredentialStore> credentials;
  // Its `credentials` and `faults` are ignored.
  TransportOptions transport;
};

// A transport on loopback that records what it receives, for tests and benchmarks.
class TestHost final : public PacketReceiver {
 public:
  struct Packet {
    HostRef from;
    std::string bytes;
  };

  TestHost(EventLoop& loop, TestHostOptions options) : credentials(options.credentials) {
    BoundEndpoint endpoint = BindEndpoint(options.address).value();
    self = HostRef::Create(options.name, options.incarnation, endpoint.address);
    options.transport.credentials = credentials.get();
    options.transport.faults = &faults;
    transport = Transport::Create(loop, std::move(endpoint), self, options.transport).value();
    transport->SetReceiver(this);
  }

  void OnPacket(const HostRef& from, ByteSpan packet) override {
    packets.push_back({from, std::string(AsText(packet))});
    if (on_packet != nullptr) on_packet(from);
  }

  void Queue(const HostRef& to, std::string_view packet, bool is_urgent = false) const {
    GetNetwork().Send(to, AsBytes(packet), is_urgent);
  }

  void Send(const HostRef& to, std::string_view packet, bool is_urgent = false) const {
    Queue(to, packet, is_urgent);
    GetNetwork().Flush();
  }

  Network& GetNetwork() const { return transport->GetNetwork(); }
  PageTransport& GetPages() const { return transport->GetPageTransport(); }

  HostRef self;
  std::shared_ptr<CredentialStore> credentials;
  LinkFaults faults;
  std::vector<Packet> packets;
  std::function<void(const HostRef&)> on_packet;
  std::unique_ptr<Transport> transport;
};

// One loop, and one CA for the hosts on it. The hosts must be destroyed first.
class TestCluster {
 public:
  explicit TestCluster(bool uses_tls = true, const TransportOptions& transport = {})
      : uses_tls_(uses_tls), transport_(transport) {}

  EventLoop& GetLoop() { return loop_; }
  const KeyPair& GetAuthority() const { return authority_; }

  TestHostOptions CreateOptions(const std::string& name) const {
    TestHostOptions options{.name = name, .transport = transport_};
    if (uses_tls_) {
      options.credentials = std::make_shared<CredentialStore>(
          CredentialFiles{}, IssueCredentials(authority_, {.identity = {Role::kHost, name}}));
    }
    return options;
  }

  std::unique_ptr<TestHost> StartHost(const TestHostOptions& options) {
    return std::make_unique<TestHost>(loop_, options);
  }
  std::unique_ptr<TestHost> StartHost(const std::string& name) {
    return StartHost(CreateOptions(name));
  }

  // Returns false after the timeout, whose default only bounds a failing test.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout = 10s) {
    const TimePoint deadline = loop_.Now() + timeout;
    while (!condition()) {
      if (loop_.Now() >= deadline) return false;
      loop_.WaitAndDispatch(loop_.Now() + 2ms);
    }
    return true;
  }

  void RunFor(Duration duration) {
    RunUntil([] { return false; }, duration);
  }

  // Repeats `packet`, as a stream would, until `receiver` has it.
  bool SendUntilReceived(const TestHost& sender, const TestHost& receiver, std::string_view packet,
                         Duration timeout = 10s) {
    return RunUntil(
        [&] {
          if (!receiver.packets.empty() && receiver.packets.back().bytes == packet) return true;
          sender.Send(receiver.self, packet);
          return false;
        },
        timeout);
  }

 private:
  bool uses_tls_;
  TransportOptions transport_;
  SteadyClock clock_;
  EventLoop loop_{clock_};
  KeyPair authority_ = CreateCertificateAuthority("test CA").value();
};

}  // namespace cutover
