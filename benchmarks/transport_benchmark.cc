// Measures the transport alone, on loopback. Each subcommand prints one line of results.

#include <fmt/format.h>
#include <malloc.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <latch>
#include <numeric>
#include <thread>

#include "base/bytes.h"
#include "memory/mapped_memory.h"
#include "transport/test_hosts.h"

namespace cutover {
namespace {

constexpr double kGibibyte = 1 << 30;

struct Options {
  bool is_plaintext = false;
  ChannelProtocol protocol = ChannelProtocol::kUdp;
  bool prefaults = false;
  uint64_t memory_mib = 2048;
  uint64_t limit_mib_per_second = 0;
  size_t window_batches = 32;
  size_t host_count = 32;
  size_t packet_bytes = 200;
  size_t page_count = 8;
  int tick_us = 2000;
  double seconds = 2;

  TransportOptions GetTransportOptions() const { return {.channel_protocol = protocol}; }
};

// Wall and CPU time of the whole process since construction.
class Stopwatch {
 public:
  double GetSeconds() const { return ToSeconds(SteadyClock().Now() - start_); }
  double GetCpuSeconds() const { return ReadCpuSeconds() - start_cpu_seconds_; }

 private:
  static double ReadCpuSeconds() { return static_cast<double>(clock()) / CLOCKS_PER_SEC; }

  TimePoint start_ = SteadyClock().Now();
  double start_cpu_seconds_ = ReadCpuSeconds();
};

void PrintLatencies(std::vector<double> seconds) {
  std::ranges::sort(seconds);
  const auto get_microseconds = [&](double fraction) {
    return 1e6 * seconds[static_cast<size_t>(fraction * static_cast<double>(seconds.size() - 1))];
  };
  fmt::print("{} round trips: p50 {:.0f} us, p99 {:.0f} us, p99.9 {:.0f} us, max {:.0f} us\n",
             seconds.size(), get_microseconds(0.5), get_microseconds(0.99), get_microseconds(0.999),
             get_microseconds(1));
}

// A guest, and two hosts between which it is copied.
class PageCopy {
 public:
  explicit PageCopy(const Options& options) : cluster_(!options.is_plaintext) {
    const std::unique_ptr<MemoryAllocator> allocator = CreateMappedMemoryAllocator();
    original_ = allocator->Allocate(options.memory_mib << 20).value();
    copy_ = allocator->Allocate(original_->GetSizeBytes()).value();
    for (uint64_t address = 0; address < original_->GetSizeBytes(); address += kPageSize) {
      original_->Fill(address, kPageSize, address);
      if (options.prefaults) copy_->Fill(address, 1, 0);
    }
    source_->GetPages().SetBandwidthLimit(options.limit_mib_per_second << 20);
    destination_->GetPages().SetBandwidthLimit(options.limit_mib_per_second << 20);
    destination_->GetPages().StartReceiving(kAttempt, source_->self.id, copy_);
  }

  PageIndex GetPageCount() const { return original_->GetPageCount(); }

  void Send(PageBatch batch) {
    batch.attempt = kAttempt;
    batch.memory = original_;
    ++pending_count_;
    source_->GetPages().Send(destination_->self, std::move(batch), [this](const auto& result) {
      CUTOVER_CHECK(result.ok());
      --pending_count_;
    });
  }

  void WaitUntilPendingBelow(size_t count) {
    while (pending_count_ >= count) cluster_.GetLoop().WaitAndDispatch(kNever);
  }

  bool IsComplete() const {
    return std::memcmp(original_->GetData(), copy_->GetData(), copy_->GetSizeBytes()) == 0;
  }

 private:
  static constexpr AttemptId kAttempt{VmId{1}, 2};

  TestCluster cluster_;
  std::unique_ptr<TestHost> source_ = cluster_.StartHost("source");
  std::unique_ptr<TestHost> destination_ = cluster_.StartHost("destination");
  std::shared_ptr<GuestMemory> original_;
  std::shared_ptr<GuestMemory> copy_;
  size_t pending_count_ = 0;
};

void MeasurePageThroughput(const Options& options) {
  PageCopy copy(options);
  const Stopwatch stopwatch;
  for (PageIndex page = 0; page < copy.GetPageCount();) {
    std::vector<PageIndex> pages(std::min<size_t>(kMaxBatchPages, copy.GetPageCount() - page));
    std::iota(pages.begin(), pages.end(), page);
    page += pages.size();
    copy.WaitUntilPendingBelow(options.window_batches);
    copy.Send({.pages = std::move(pages), .is_first_copy = true});
  }
  copy.WaitUntilPendingBelow(1);
  const double gibibytes = static_cast<double>(options.memory_mib << 20) / kGibibyte;
  fmt::print("{:.4f} GiB/s, {:.3f} CPU s/GiB\n", gibibytes / stopwatch.GetSeconds(),
             stopwatch.GetCpuSeconds() / gibibytes);
  CUTOVER_CHECK(copy.IsComplete());
}

void MeasureUrgentBatchLatency(Options options) {
  options.memory_mib = 64;
  options.prefaults = true;
  PageCopy copy(options);
  std::vector<double> latencies;
  PageIndex next_page = 0;
  for (const Stopwatch total; total.GetSeconds() < options.seconds;) {
    std::vector<PageIndex> pages(options.page_count);
    for (PageIndex& page : pages) page = next_page = (next_page + 37) % copy.GetPageCount();
    // Lets the threads fall asleep, as they are before a switchover.
    std::this_thread::sleep_for(500us);
    const Stopwatch stopwatch;
    copy.Send({.pages = std::move(pages), .is_urgent = true});
    copy.WaitUntilPendingBelow(1);
    latencies.push_back(stopwatch.GetSeconds());
  }
  PrintLatencies(latencies);
}

// Runs `run(index, loop, host, all_hosts)` for each host on a thread of its own.
template <typename Function>
void RunHosts(const Options& options, size_t host_count, Function run) {
  const TestCluster cluster(!options.is_plaintext, options.GetTransportOptions());
  std::vector<HostRef> hosts(host_count);
  std::latch started(static_cast<std::ptrdiff_t>(host_count));
  std::latch finished(static_cast<std::ptrdiff_t>(host_count));
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < host_count; ++index) {
    threads.emplace_back([&, index] {
      const SteadyClock clock;
      EventLoop loop(clock);
      TestHost host(loop, cluster.CreateOptions(fmt::format("h{}", index)));
      hosts[index] = host.self;
      started.arrive_and_wait();
      run(index, loop, host, hosts);
      finished.arrive_and_wait();
    });
  }
}

class CallbackReceiver final : public PacketReceiver {
 public:
  explicit CallbackReceiver(std::function<void(const HostRef&, ByteSpan)> callback)
      : callback_(std::move(callback)) {}
  void OnPacket(const HostRef& from, ByteSpan packet) override { callback_(from, packet); }

 private:
  std::function<void(const HostRef&, ByteSpan)> callback_;
};

// One request at a time, repeated every 10 ms until it is answered, as a stream would.
std::vector<double> SendRequests(const Options& options, EventLoop& loop, TestHost& host,
                                 const HostRef& server) {
  uint64_t answered = 0;
  CallbackReceiver receiver(
      [&](const HostRef&, ByteSpan reply) { ConsumeRecord(reply, answered); });
  host.transport->SetReceiver(&receiver);
  std::vector<double> latencies;
  const Stopwatch total;
  for (uint64_t request = 1; total.GetSeconds() < options.seconds; ++request) {
    const TimePoint start = loop.Now();
    for (TimePoint retry_time = start; answered != request; loop.WaitAndDispatch(retry_time)) {
      if (loop.Now() < retry_time) continue;
      host.Send(server, AsText(GetRecordBytes(request)));
      retry_time = loop.Now() + 10ms;
    }
    if (request > 1) latencies.push_back(ToSeconds(loop.Now() - start));
  }
  return latencies;
}

void MeasureRoundTrip(const Options& options) {
  std::atomic<bool> is_done = false;
  RunHosts(options, 2, [&](size_t index, EventLoop& loop, TestHost& host, const auto& hosts) {
    if (index == 0) {
      PrintLatencies(SendRequests(options, loop, host, hosts[1]));
      is_done = true;
      return;
    }
    CallbackReceiver echo(
        [&](const HostRef& from, ByteSpan data) { host.Send(from, AsText(data)); });
    host.transport->SetReceiver(&echo);
    while (!is_done) loop.WaitAndDispatch(loop.Now() + 100ms);
  });
}

// On each tick, every host sends one packet to every other.
void MeasureMesh(const Options& options) {
  std::vector<std::atomic<uint64_t>> received_counts(options.host_count);
  std::atomic<bool> is_done = false;
  const std::jthread reporter([&] {
    const auto count_packets = [&] {
      return std::accumulate(received_counts.begin(), received_counts.end(), 0.0);
    };
    std::this_thread::sleep_for(3s);
    const double start_count = count_packets();
    const Stopwatch stopwatch;
    std::this_thread::sleep_for(FromSeconds(options.seconds));
    const double count = count_packets() - start_count;
    fmt::print("{:.0f} packets/s, {:.2f} CPU us/packet\n", count / stopwatch.GetSeconds(),
               1e6 * stopwatch.GetCpuSeconds() / count);
    is_done = true;
  });
  const std::string packet(options.packet_bytes, 'x');
  RunHosts(options, options.host_count, [&](size_t index, auto& loop, auto& host, auto& hosts) {
    uint64_t received_count = 0;
    CallbackReceiver receiver([&](const HostRef&, ByteSpan) { ++received_count; });
    host.transport->SetReceiver(&receiver);
    while (!is_done) {
      const TimePoint tick_end = loop.Now() + std::chrono::microseconds(options.tick_us);
      for (const HostRef& peer : hosts) {
        if (peer.id != host.self.id) host.Queue(peer, packet);
      }
      host.GetNetwork().Flush();
      do {
        loop.WaitAndDispatch(tick_end, WakeMode::kBatched);
      } while (loop.Now() < tick_end);
      received_counts[index] = received_count;
    }
  });
}

void MeasureSessions(const Options& options) {
  TestCluster cluster(!options.is_plaintext, options.GetTransportOptions());
  std::vector<std::unique_ptr<TestHost>> hosts;
  while (hosts.size() < options.host_count) {
    hosts.push_back(cluster.StartHost(fmt::format("h{}", hosts.size())));
  }
  const size_t start_bytes = mallinfo2().uordblks;
  const Stopwatch stopwatch;
  const auto pair_count = static_cast<double>(hosts.size() * (hosts.size() - 1)) / 2;
  for (size_t client = 0; client < hosts.size(); ++client) {
    for (size_t server = 0; server < client; ++server) {
      const size_t packet_count = hosts[server]->packets.size();
      hosts[client]->Send(hosts[server]->self, "x");
      CUTOVER_CHECK(cluster.RunUntil([&] { return hosts[server]->packets.size() > packet_count; }));
    }
  }
  fmt::print("{:.2f} ms and {:.2f} CPU ms per handshake, ",
             1e3 * stopwatch.GetSeconds() / pair_count,
             1e3 * stopwatch.GetCpuSeconds() / pair_count);
  cluster.RunFor(FromSeconds(options.seconds));
  fmt::print("{:.1f} KiB per idle session\n",
             static_cast<double>(mallinfo2().uordblks - start_bytes) / 1024 / (2 * pair_count));
}

}  // namespace
}  // namespace cutover

int main(int argc, char** argv) {
  cutover::Options options;
  CLI::App app("Measures the transport on loopback.");
  app.require_subcommand(1)->fallthrough()->option_defaults()->always_capture_default();
  app.add_flag("--plaintext", options.is_plaintext, "Use no TLS");
  app.add_flag_callback(
      "--tcp", [&] { options.protocol = cutover::ChannelProtocol::kTcp; },
      "Carry packets over TCP");
  app.add_flag_callback(
      "--io-uring", [&] { options.protocol = cutover::ChannelProtocol::kUdpIoUring; },
      "Move datagrams with io_uring");
  app.add_flag("--prefault", options.prefaults, "Touch the destination's memory beforehand");
  app.add_option("--memory-mib", options.memory_mib)->check(CLI::Range(1, 1 << 20));
  app.add_option("--limit-mib-per-second", options.limit_mib_per_second);
  app.add_option("--window-batches", options.window_batches)->check(CLI::PositiveNumber);
  app.add_option("--hosts", options.host_count)->check(CLI::Range(2, 1000));
  app.add_option("--packet-bytes", options.packet_bytes)
      ->check(CLI::Range(size_t{1}, cutover::kMaxPacketBytes));
  app.add_option("--pages", options.page_count)
      ->check(CLI::Range(size_t{0}, cutover::kBasicBatchPages));
  app.add_option("--tick-us", options.tick_us)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds)->check(CLI::Range(0.1, 3600.0));
  const auto add_command = [&](const char* name, const char* description, auto measure) {
    app.add_subcommand(name, description)->callback([&options, measure] { measure(options); });
  };
  add_command("pages", "Throughput of one guest's first copy", cutover::MeasurePageThroughput);
  add_command("urgent", "Latency of a small urgent batch", cutover::MeasureUrgentBatchLatency);
  add_command("ping", "Round trip of a lone packet", cutover::MeasureRoundTrip);
  add_command("mesh", "CPU time per packet among many hosts", cutover::MeasureMesh);
  add_command("sessions", "Cost of a handshake and of an idle session", cutover::MeasureSessions);
  CLI11_PARSE(app, argc, argv);
  return 0;
}
