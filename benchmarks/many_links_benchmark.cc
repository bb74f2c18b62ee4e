// Measures the CPU time of one host that exchanges Relay's rate of operations with 750 others, and
// that of bare sockets with the same pattern, with and without DTLS. The host issues half of the
// operations, and each uses a random link. The peers poll on other threads, so that the measured
// one pays for no wake-up of theirs. It needs five idle cores: a contended host batches for
// longer than the bare one, and a saturated one sends on a thread that is not measured. Prints
// JSON.

#include <sys/prctl.h>
#include <sys/resource.h>

#include <atomic>
#include <deque>
#include <iostream>
#include <latch>
#include <nlohmann/json.hpp>

#include "base/random.h"
#include "daemon/batch_policy.h"
#include "daemon/test_loopback_host.h"
#include "datagram/udp_network.h"
#include "socket/socket_address.h"
#include "socket/test_sockets.h"
#include "tls/self_handshake.h"

namespace cutover {
namespace {

constexpr uint32_t kLinkCount = 750;
constexpr uint32_t kVmCount = 40;
constexpr uint32_t kPeerThreadCount = 3;
constexpr double kOperationsPerSecond = 57'000;
constexpr double kOperationsPerSecondPerEnd = kOperationsPerSecond / 2 / kLinkCount;
constexpr Duration kWarmUp = 3s;
constexpr Duration kRunTime = 3s;

std::atomic<uint64_t> completed_count = 0;

Duration DrawArrivalGap(Random& random, uint32_t link_count) {
  const double mean_nanoseconds = 1e9 / kOperationsPerSecondPerEnd / link_count;
  return Duration(static_cast<int64_t>(random.DrawExponential(mean_nanoseconds)));
}

// `thread` handles every operation.
nlohmann::ordered_json MeasureThread(pthread_t thread) {
  clockid_t clock{};
  CUTOVER_CHECK(pthread_getcpuclockid(thread, &clock) == 0);
  const auto read_microseconds = [clock] {
    timespec time{};
    clock_gettime(clock, &time);
    return 1e6 * ToSeconds(time.tv_sec * 1s + Duration(time.tv_nsec));
  };
  std::this_thread::sleep_for(kWarmUp);
  const uint64_t start_count = completed_count;
  const double start_microseconds = read_microseconds();
  std::this_thread::sleep_for(kRunTime);
  const auto count = static_cast<double>(completed_count - start_count);
  return {{"cpu_us_per_operation", (read_microseconds() - start_microseconds) / count},
          {"operations_per_second", count / ToSeconds(kRunTime)}};
}

// The measured host has the VMs 1 to kVmCount, and each peer host has one.
VmId GetPeerVm(uint32_t link) { return VmId{kVmCount + 1 + link}; }

// It has no state but the registers, so every thread can run it.
class PoissonProgram final : public GuestProgram {
 public:
  enum Signal : uint8_t { kConnect, kStart };

  void OnSignal(Vcpu& vcpu, Cookie value) override {
    const auto id = static_cast<uint32_t>(vcpu.GetVmId());
    uint64_t& port_count = vcpu.GetRegisters()[kPortCount];
    if (value[0] == kStart) {
      vcpu.GetRegisters()[kNextArrival] = vcpu.GetTime().time_since_epoch().count();
      OnTimer(vcpu);
    } else if (id <= kVmCount) {
      for (uint32_t link = id - 1; link < kLinkCount; link += kVmCount, ++port_count) {
        CUTOVER_CHECK(vcpu.AllocatePort(GetPeerVm(link)).IsOk());
      }
    } else {
      const uint32_t link = id - kVmCount - 1;
      CUTOVER_CHECK(vcpu.Bind(VmId{1 + link % kVmCount}, 1 + link / kVmCount, {}).IsOk());
      port_count = 1;
    }
  }

  void OnTimer(Vcpu& vcpu) override {
    VcpuRegisters& registers = vcpu.GetRegisters();
    Random random(CombineSeeds(static_cast<uint64_t>(vcpu.GetVmId()), registers[kNextArrival]));
    TimePoint arrival{Duration(registers[kNextArrival])};
    for (const TimePoint now = vcpu.GetTime(); arrival <= now;) {
      CUTOVER_CHECK(vcpu.Notify(1 + random.DrawBelow(registers[kPortCount]), {}).IsOk());
      arrival += DrawArrivalGap(random, registers[kPortCount]);
    }
    registers[kNextArrival] = arrival.time_since_epoch().count();
    vcpu.SetTimer(arrival);
  }

  void OnInterrupt(Vcpu& vcpu) override {
    thread_local std::vector<PortNumber> ports;
    vcpu.TakePending(ports, nullptr);
  }

  void OnCompletions(Vcpu& /*vcpu*/, std::span<const Completion> completions) override {
    for (const Completion& completion : completions) CUTOVER_CHECK(completion.result.IsOk());
    completed_count += completions.size();
  }

  void OnWritable(Vcpu& /*vcpu*/) override {}

 private:
  enum Register : uint8_t { kPortCount, kNextArrival };
};

void RunPeerHosts(const std::stop_token& stop, LoopbackFleet& fleet, GuestProgram& program,
                  uint32_t first_link, std::latch& all_bound) {
  // A host opens descriptors for each core that it may use.
  const CoreSet allowed = CoreSet::GetCurrent();
  const std::vector<uint32_t> cores = allowed.ListCores();
  CoreSet(std::array{cores[first_link % cores.size()]}).ApplyToThread();
  TestCluster cluster;
  std::deque<LoopbackStack> peers;
  const auto run_until = [&](const auto& condition) {
    while (!condition()) {
      cluster.GetLoop().WaitAndDispatch(TimePoint());
      for (LoopbackStack& peer : peers) {
        peer.GetHost().Poll();
        peer.GetHost().Flush(FlushScope::kAll);
      }
    }
  };
  for (uint32_t link = first_link; link < kLinkCount; link += kPeerThreadCount) {
    Host& host = peers
                     .emplace_back(fleet, cluster, "peer" + std::to_string(link), &program,
                                   HostOptions(), /*runs_native_guests=*/false)
                     .GetHost();
    // Each peer would take this polling thread's CPU time for its own, and start I/O threads.
    static_cast<UdpNetwork&>(peers.back().GetNetwork()).GetIoThreads().SetCpuTimeSource([] {
      return Duration::zero();
    });
    host.CreateVm(CreateSpec(GetPeerVm(link), kPageSize, /*has_program=*/true), nullptr,
                  [&host, link](const absl::Status& status) {
                    CUTOVER_CHECK(status.ok());
                    host.SignalVm(GetPeerVm(link), {PoissonProgram::kConnect});
                  });
  }
  allowed.ApplyToThread();
  run_until([] { return completed_count >= kLinkCount; });
  all_bound.count_down();
  for (uint32_t index = 0; index < peers.size(); ++index) {
    const VmId vm = GetPeerVm(first_link + index * kPeerThreadCount);
    peers[index].GetHost().SignalVm(vm, {PoissonProgram::kStart});
  }
  run_until([&] { return stop.stop_requested(); });
}

nlohmann::ordered_json MeasureHost() {
  LoopbackFleet fleet;
  PoissonProgram program;
  LoopbackHost subject(fleet, "subject", program);
  const auto signal_vms = [&](PoissonProgram::Signal signal) {
    subject.Call([signal](Host& host) {
      for (uint32_t id = 1; id <= kVmCount; ++id) host.SignalVm(VmId{id}, {signal});
    });
  };
  for (uint32_t id = 1; id <= kVmCount; ++id) subject.CreateVm(VmId{id}, kPageSize);
  signal_vms(PoissonProgram::kConnect);
  std::latch all_bound(kPeerThreadCount);
  std::vector<std::jthread> threads;
  threads.reserve(kPeerThreadCount);
  for (uint32_t index = 0; index < kPeerThreadCount; ++index) {
    threads.emplace_back(RunPeerHosts, std::ref(fleet), std::ref(program), index,
                         std::ref(all_bound));
  }
  all_bound.wait();
  signal_vms(PoissonProgram::kStart);
  auto figures = MeasureThread(subject.Call([](Host& /*host*/) { return pthread_self(); }));
  // A thread that still polls would keep the others' background threads from ending.
  for (std::jthread& thread : threads) thread.request_stop();
  return figures;
}

// One side of some links, on one socket, with one datagram for each operation or acknowledgment.
class BareHost {
 public:
  struct Link {
    uint32_t index = 0;
    SocketAddress address;
    std::unique_ptr<TlsSession> session;
  };

  explicit BareHost(uint64_t seed) : random_(seed) {}

  SocketAddress GetAddress() const { return SocketAddress::GetLocalAddress(socket_.Get()); }
  TlsSession& AddLink(Link link) {
    indexes_.push_back(link.index);
    return *(links_.at(indexes_.back()) = std::move(link)).session;
  }

  void Run(const std::stop_token& stop, Duration interval) {
    prctl(PR_SET_TIMERSLACK, 5000);
    for (TimePoint arrival = SteadyClock().Now(); !stop.stop_requested();) {
      while (ReceiveBatch()) {
      }
      for (const TimePoint now = SteadyClock().Now(); arrival <= now;) {
        Queue(indexes_[random_.DrawBelow(indexes_.size())], /*is_operation=*/true);
        arrival += DrawArrivalGap(random_, indexes_.size());
      }
      Flush();
      std::this_thread::sleep_for(interval);
    }
  }

 private:
  static constexpr size_t kBatchSize = 64;
  // About the size of a frame with one notification.
  using Frame = std::array<uint8_t, 80>;

  bool ReceiveBatch() {
    for (size_t index = 0; index < kBatchSize; ++index) {
      input_vectors_[index] = {inputs_[index].data(), inputs_[index].size()};
      input_headers_[index].msg_hdr = {.msg_iov = &input_vectors_[index], .msg_iovlen = 1};
    }
    const int count = recvmmsg(socket_.Get(), input_headers_.data(), kBatchSize, MSG_DONTWAIT, {});
    for (int index = 0; index < count; ++index) {
      ByteSpan datagram = ByteSpan(inputs_[index]).first(input_headers_[index].msg_len);
      uint32_t link = 0;
      Frame frame;
      CUTOVER_CHECK(ConsumeRecord(datagram, link) &&
                    links_.at(link).session->Decrypt(datagram, frame) == frame.size());
      if (frame[0] != 0) {
        Queue(link, /*is_operation=*/false);
      } else {
        ++completed_count;
      }
    }
    return count == kBatchSize;
  }

  void Queue(uint32_t link, bool is_operation) {
    if (output_count_ == kBatchSize) Flush();
    ByteQueue& output = outputs_[output_count_];
    output.Clear();
    output.Append(link);
    CUTOVER_CHECK(links_[link].session->Encrypt(Frame{static_cast<uint8_t>(is_operation)}, output));
    output_vectors_[output_count_] = {output.GetMutableBytes().data(), output.GetSize()};
    output_headers_[output_count_].msg_hdr = {.msg_name = links_[link].address.Get(),
                                              .msg_namelen = links_[link].address.GetSize(),
                                              .msg_iov = &output_vectors_[output_count_],
                                              .msg_iovlen = 1};
    ++output_count_;
  }

  void Flush() {
    if (output_count_ == 0) return;
    sendmmsg(socket_.Get(), output_headers_.data(), std::exchange(output_count_, 0), 0);
  }

  FileDescriptor socket_ = BindLoopbackDatagramSocket();
  Random random_;
  std::vector<Link> links_{kLinkCount};
  std::vector<uint32_t> indexes_;
  std::array<std::array<uint8_t, 256>, kBatchSize> inputs_{};
  std::array<ByteQueue, kBatchSize> outputs_;
  std::array<iovec, kBatchSize> input_vectors_{};
  std::array<iovec, kBatchSize> output_vectors_{};
  std::array<mmsghdr, kBatchSize> input_headers_{};
  std::array<mmsghdr, kBatchSize> output_headers_{};
  size_t output_count_ = 0;
};

// A null `context` means plaintext.
nlohmann::ordered_json MeasureBareSockets(const TlsContext* context) {
  BareHost subject(kPeerThreadCount);
  std::deque<BareHost> peers;
  while (peers.size() < kPeerThreadCount) peers.emplace_back(peers.size());
  const auto create_session = [context](TlsSession::Side side) {
    return std::make_unique<TlsSession>(context, TlsProtocol::kDtls, side);
  };
  for (uint32_t link = 0; link < kLinkCount; ++link) {
    BareHost& peer = peers[link % kPeerThreadCount];
    TlsSession& client =
        peer.AddLink({link, subject.GetAddress(), create_session(TlsSession::Side::kClient)});
    TlsSession& server =
        subject.AddLink({link, peer.GetAddress(), create_session(TlsSession::Side::kServer)});
    if (context != nullptr) CUTOVER_CHECK(CompleteHandshake(client, server).ok());
  }
  std::vector<std::jthread> threads;
  threads.reserve(kPeerThreadCount + 1);
  for (BareHost& peer : peers) threads.emplace_back(std::bind_front(&BareHost::Run, &peer), 0s);
  threads.emplace_back(std::bind_front(&BareHost::Run, &subject),
                       BatchPolicy::GetFlushInterval({.active_link_count = kLinkCount}));
  return MeasureThread(threads.back().native_handle());
}

nlohmann::ordered_json MeasureAll() {
  // Each peer host has about 15 descriptors.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const Credentials credentials = IssueCredentials(CreateCertificateAuthority("bare CA").value(),
                                                   {.identity = {Role::kHost, "bare"}});
  nlohmann::ordered_json figures{
      {"host", MeasureHost()},
      {"bare", MeasureBareSockets(nullptr)},
      {"bare_dtls", MeasureBareSockets(TlsContext::Create(credentials).value().get())}};
  for (const std::string name : {"bare", "bare_dtls"}) {
    const double ratio = figures["host"]["cpu_us_per_operation"].get<double>() /
                         figures[name]["cpu_us_per_operation"].get<double>();
    figures["host_over_" + name] = ratio;
  }
  return figures;
}

}  // namespace
}  // namespace cutover

int main() { std::cout << cutover::MeasureAll() << '\n'; }
