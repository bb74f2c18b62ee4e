// Measures notifications between one pair of hosts, each on its own thread with the daemon's loop
// and DTLS on loopback: saturated, and one at a time beside bare UDP and DTLS round trips. The
// two threads have a core each, as the daemon's loops do, and then share one. Prints JSON.

#include <sys/socket.h>

#include <array>
#include <ctime>
#include <future>
#include <iostream>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>

#include "base/histogram.h"
#include "daemon/test_loopback_host.h"
#include "socket/socket_address.h"
#include "socket/test_sockets.h"
#include "system/interrupt_counts.h"
#include "tls/self_handshake.h"

namespace cutover {
namespace {

constexpr VmId kSender{1};
constexpr VmId kReceiver{2};
constexpr PortNumber kChannelCount = 60;
constexpr Duration kWarmUp = 300ms;
constexpr Duration kRunTime = 2s;
// Between lone messages, so that both threads go to sleep as on an idle host.
constexpr Duration kLoneInterval = 500us;

struct Measurement {
  uint64_t count = 0;
  Histogram latency;
  double cpu_seconds = 0;
};

struct Placement {
  CoreSet sender;
  CoreSet receiver;
};

double GetCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// The receiver offers its ports and takes what is pending. The sender keeps `depth` notifications
// outstanding. One object serves both threads, and only the sender's changes it.
class NotifyProgram final : public GuestProgram {
 public:
  NotifyProgram(uint32_t depth, std::function<void()> on_done)
      : depth_(depth), on_done_(std::move(on_done)) {}

  const Measurement& GetMeasurement() const { return measurement_; }

  void OnSignal(Vcpu& vcpu, Cookie /*value*/) override {
    for (PortNumber port = 1; port <= kChannelCount; ++port) {
      const bool is_sender = vcpu.GetVmId() == kSender;
      CUTOVER_CHECK(
          (is_sender ? vcpu.Bind(kReceiver, port, {}) : vcpu.AllocatePort(kSender)).IsOk());
    }
    if (vcpu.GetVmId() != kSender) return;
    start_ = vcpu.GetTime() + kWarmUp;
    vcpu.SetTimer(vcpu.GetTime() + kWarmUp / 2);
  }

  void OnTimer(Vcpu& vcpu) override {
    for (uint32_t index = 0; index < depth_; ++index) Notify(vcpu);
  }

  void OnInterrupt(Vcpu& vcpu) override {
    thread_local std::vector<PortNumber> ports;
    vcpu.TakePending(ports, nullptr);
  }

  void OnCompletions(Vcpu& vcpu, std::span<const Completion> completions) override {
    for (const Completion& completion : completions) HandleCompletion(vcpu, completion);
  }

  void HandleCompletion(Vcpu& vcpu, const Completion& completion) {
    CUTOVER_CHECK(completion.result.IsOk());
    const TimePoint now = vcpu.GetTime();
    if (completion.cookie[0] == 0 || on_done_ == nullptr) return;
    if (now >= start_ + kRunTime) {
      measurement_.cpu_seconds += GetCpuSeconds();
      std::exchange(on_done_, nullptr)();
      return;
    }
    if (now >= start_) {
      if (measurement_.count++ == 0) measurement_.cpu_seconds = -GetCpuSeconds();
      measurement_.latency.Record(now.time_since_epoch() - Duration(completion.cookie[0]));
    }
    if (depth_ == 1) {
      vcpu.SetTimer(now + kLoneInterval);
    } else {
      Notify(vcpu);
    }
  }

  void OnWritable(Vcpu& /*vcpu*/) override {}

 private:
  void Notify(Vcpu& vcpu) {
    const auto time = static_cast<uint64_t>(vcpu.GetTime().time_since_epoch().count());
    CUTOVER_CHECK(vcpu.Notify(1 + sent_count_++ % kChannelCount, {time, 0}).IsOk());
  }

  uint32_t depth_;
  std::function<void()> on_done_;
  TimePoint start_;
  uint32_t sent_count_ = 0;
  Measurement measurement_;
};

Measurement MeasureNotifications(uint32_t depth, const Placement& placement) {
  LoopbackFleet fleet;
  std::promise<void> done;
  NotifyProgram program(depth, [&] { done.set_value(); });
  LoopbackHost sender(fleet, "sender", program);
  LoopbackHost receiver(fleet, "receiver", program);
  receiver.CreateVm(kReceiver, kPageSize);
  sender.CreateVm(kSender, kPageSize);
  CUTOVER_CHECK(sender.Call([&](Host&) { return placement.sender.ApplyToThread(); }));
  CUTOVER_CHECK(receiver.Call([&](Host&) { return placement.receiver.ApplyToThread(); }));
  receiver.Call([](Host& host) { host.SignalVm(kReceiver, {}); });
  sender.Call([](Host& host) { host.SignalVm(kSender, {}); });
  done.get_future().wait();
  return program.GetMeasurement();
}

// One side of an exchange with no logic. With a context it uses DTLS and waits as a host does, in
// an event loop. Without, it blocks on the socket.
class BarePeer {
 public:
  BarePeer(const TlsContext* context, TlsSession::Side side)
      : session_(context, TlsProtocol::kDtls, side) {
    if (context != nullptr) watch_.emplace(loop_, socket_.Get(), [] {});
  }

  TlsSession& GetSession() { return session_; }

  void Send(const BarePeer& to, uint8_t byte) {
    output_.Clear();
    CUTOVER_CHECK(session_.Encrypt({&byte, 1}, output_));
    sendto(socket_.Get(), output_.GetBytes().data(), output_.GetSize(), 0, to.address_.Get(),
           to.address_.GetSize());
  }

  uint8_t Receive() {
    if (watch_.has_value()) loop_.WaitAndDispatch(clock_.Now() + 5ms);
    std::array<uint8_t, 64> buffer{};
    const ssize_t size = recv(socket_.Get(), buffer.data(), buffer.size(), 0);
    CUTOVER_CHECK(size > 0);
    ByteSpan record(buffer.data(), size);
    uint8_t byte = 0;
    CUTOVER_CHECK(session_.Decrypt(record, {&byte, 1}) == 1);
    return byte;
  }

 private:
  FileDescriptor socket_ = BindLoopbackDatagramSocket();
  SocketAddress address_ = SocketAddress::GetLocalAddress(socket_.Get());
  SteadyClock clock_;
  EventLoop loop_{clock_};
  std::optional<FdWatch> watch_;
  TlsSession session_;
  ByteQueue output_;
};

Histogram MeasureBareRoundTrip(const TlsContext* context, const Placement& placement) {
  BarePeer client(context, TlsSession::Side::kClient);
  BarePeer server(context, TlsSession::Side::kServer);
  if (context != nullptr)
    CUTOVER_CHECK(CompleteHandshake(client.GetSession(), server.GetSession()).ok());
  std::thread echo([&] {
    while (server.Receive() != 0) server.Send(client, 1);
  });
  const CoreSet allowed = CoreSet::GetCurrent();
  CUTOVER_CHECK(placement.receiver.ApplyToThread(echo.native_handle()));
  CUTOVER_CHECK(placement.sender.ApplyToThread());
  const SteadyClock clock;
  Histogram latency;
  for (const TimePoint end = clock.Now() + kRunTime; clock.Now() < end;) {
    std::this_thread::sleep_for(kLoneInterval);
    const TimePoint start = clock.Now();
    client.Send(server, 1);
    CUTOVER_CHECK(client.Receive() == 1);
    latency.Record(clock.Now() - start);
  }
  client.Send(server, 0);
  echo.join();
  allowed.ApplyToThread();
  return latency;
}

Histogram MeasureDtlsRoundTrip(const Placement& placement) {
  const Credentials credentials = IssueCredentials(CreateCertificateAuthority("bare CA").value(),
                                                   {.identity = {Role::kHost, "bare"}});
  return MeasureBareRoundTrip(TlsContext::Create(credentials).value().get(), placement);
}

double GetMedianMicroseconds(const Histogram& latency) {
  return static_cast<double>(latency.GetQuantile(0.5)) / 1e3;
}

nlohmann::ordered_json MeasureLoneNotification(const Placement& placement) {
  const double lone_us = GetMedianMicroseconds(MeasureNotifications(1, placement).latency);
  const double bare_us = GetMedianMicroseconds(MeasureBareRoundTrip(nullptr, placement));
  return {{"lone_p50_us", lone_us},
          {"bare_p50_us", bare_us},
          {"bare_dtls_p50_us", GetMedianMicroseconds(MeasureDtlsRoundTrip(placement))},
          {"lone_over_bare", lone_us / bare_us}};
}

nlohmann::ordered_json MeasureHostPair() {
  const CoreSet allowed = CoreSet::GetCurrent();
  CUTOVER_CHECK(allowed.ListCores().size() >= 2);
  const std::vector<uint32_t> cores =
      SelectLeastInterruptedCores(allowed, 2, ReadInterruptCounts());
  const CoreSet first(std::array{cores.front()});
  const Placement two_cores{first, CoreSet(std::array{cores.back()})};
  const Measurement saturated = MeasureNotifications(8192, two_cores);
  const auto count = static_cast<double>(saturated.count);
  nlohmann::ordered_json figures = MeasureLoneNotification(two_cores);
  figures["notifications_per_second"] = count / ToSeconds(kRunTime);
  figures["notifications_per_core_second"] = count / saturated.cpu_seconds;
  figures["one_core"] = MeasureLoneNotification({first, first});
  return figures;
}

}  // namespace
}  // namespace cutover

int main() { std::cout << cutover::MeasureHostPair() << '\n'; }
