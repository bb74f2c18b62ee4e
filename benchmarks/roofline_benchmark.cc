// What the machine allows at best, from blocking threads with no framing and no TLS library. `copy`
// measures the CPU time of copying guest memory over loopback TCP. `exchange` measures the latency
// of UDP messages beside such a copy at 10 Gbit/s. Both print JSON.

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <ctime>
#include <iostream>
#include <nlohmann/json.hpp>
#include <string_view>
#include <thread>
#include <utility>
#include <vector>

#include "bare_copy.h"
#include "base/check.h"
#include "base/clock.h"
#include "base/units.h"
#include "socket/socket_address.h"
#include "socket/test_sockets.h"
#include "system/file_descriptor.h"

namespace cutover {
namespace {

constexpr size_t kSampleCount = 120;
constexpr Duration kHandoffInterval = 10ms;
// As in a report's switchover_stall_ms.
constexpr Duration kStallWindow = 100ms;
// About how long a loaded host's loop sleeps, and with the same slack.
constexpr Duration kRequestInterval = 200us;
constexpr uint64_t kTimerSlackNanoseconds = 5000;

double GetMedian(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

nlohmann::ordered_json MeasureCopy(const BareCopy& copy, const BareCopy::Options& options,
                                   int run_count) {
  const double gibibytes =
      static_cast<double>(options.GetBytesPerConnection() * options.connection_count) / kGiB;
  std::vector<double> rates;
  std::vector<double> costs;
  for (int run = 0; run < run_count; ++run) {
    const TimePoint start = SteadyClock().Now();
    const std::clock_t start_cpu = std::clock();
    copy.CopyMemory(options);
    rates.push_back(gibibytes / ToSeconds(SteadyClock().Now() - start));
    costs.push_back(static_cast<double>(std::clock() - start_cpu) / CLOCKS_PER_SEC / gibibytes);
  }
  return {{"gib_per_second", GetMedian(rates)}, {"cpu_seconds_per_gib", GetMedian(costs)}};
}

// Two UDP sockets that are connected to each other.
std::array<FileDescriptor, 2> ConnectDatagramSockets() {
  std::array sockets = {BindLoopbackDatagramSocket(), BindLoopbackDatagramSocket()};
  for (const size_t index : {0, 1}) {
    const SocketAddress address = SocketAddress::GetLocalAddress(sockets.at(1 - index).Get());
    CUTOVER_CHECK(connect(sockets.at(index).Get(), address.Get(), address.GetSize()) == 0);
  }
  return sockets;
}

void SendTime(const FileDescriptor& socket, TimePoint time) {
  CUTOVER_CHECK(send(socket.Get(), &time, sizeof(time), 0) == sizeof(time));
}

TimePoint ReceiveTime(const FileDescriptor& socket, bool polls = false) {
  TimePoint time;
  while (recv(socket.Get(), &time, sizeof(time), polls ? MSG_DONTWAIT : 0) < 0) {
    CUTOVER_CHECK(errno == EAGAIN || errno == EINTR);
    std::this_thread::yield();
  }
  return time;
}

double GetMillisecondsSince(TimePoint time) { return 1e3 * ToSeconds(SteadyClock().Now() - time); }

// The floor of a blackout: three one-way datagrams, like FINAL, READY and RELEASE. Each follows a
// round trip, like the last round.
std::vector<double> MeasureHandoffs(bool polls) {
  const auto sockets = ConnectDatagramSockets();
  const std::jthread source([&] {
    for (size_t index = 0; index < kSampleCount; ++index) {
      std::this_thread::sleep_for(kHandoffInterval);
      SendTime(sockets[0], TimePoint());
      ReceiveTime(sockets[0], polls);
      SendTime(sockets[0], SteadyClock().Now());
      SendTime(sockets[0], ReceiveTime(sockets[0], polls));
    }
  });
  std::vector<double> samples;
  while (samples.size() < kSampleCount) {
    SendTime(sockets[1], ReceiveTime(sockets[1]));
    SendTime(sockets[1], ReceiveTime(sockets[1], polls));
    samples.push_back(GetMillisecondsSince(ReceiveTime(sockets[1], polls)));
  }
  return samples;
}

// The floor of a stall: the longest round trip in each window, from the time that it was due.
std::vector<double> MeasureStalls() {
  const auto sockets = ConnectDatagramSockets();
  const std::jthread server([&] {
    for (TimePoint time; (time = ReceiveTime(sockets[1])) != kNever;) SendTime(sockets[1], time);
  });
  std::vector<double> samples(kSampleCount);
  TimePoint due_time = SteadyClock().Now();
  for (double& sample : samples) {
    for (const TimePoint end = due_time + kStallWindow; due_time < end;) {
      std::this_thread::sleep_until(due_time);
      SendTime(sockets[0], due_time);
      sample = std::max(sample, GetMillisecondsSince(ReceiveTime(sockets[0])));
      due_time = std::max(due_time + kRequestInterval, SteadyClock().Now());
    }
  }
  SendTime(sockets[0], kNever);
  return samples;
}

// A run's worst migration is the worst of so many samples. Each group is spread over the whole
// measurement, as a run's migrations are, and the median group is reported.
nlohmann::ordered_json SummarizeSamples(const std::vector<double>& samples) {
  nlohmann::ordered_json summary{{"p50", GetMedian(samples)}};
  for (const size_t group_size : {10, 40}) {
    std::vector<double> maxima(samples.size() / group_size);
    for (size_t index = 0; index < samples.size(); ++index) {
      double& maximum = maxima[index % maxima.size()];
      maximum = std::max(maximum, samples[index]);
    }
    summary[fmt::format("worst_of_{}", group_size)] = GetMedian(maxima);
  }
  return summary;
}

nlohmann::ordered_json MeasureCopies() {
  const BareCopy copy;
  const BareCopy::Options capped{.encrypts = true,
                                 .connection_count = 1,
                                 .size_bytes = 64 * kMiB,
                                 .bytes_per_second = 64 * kMiB};
  return {
      {"plaintext", MeasureCopy(copy, {}, 5)},
      {"plaintext_12_connections", MeasureCopy(copy, {.connection_count = 12}, 5)},
      {"aes_gcm", MeasureCopy(copy, {.encrypts = true}, 5)},
      {"aes_gcm_12_connections", MeasureCopy(copy, {.encrypts = true, .connection_count = 12}, 5)},
      {"aes_gcm_64_mib_per_second", MeasureCopy(copy, capped, 3)}};
}

nlohmann::ordered_json MeasureExchanges() {
  const BareCopy copy;
  const std::jthread copier([&](const std::stop_token& stop) {
    while (!stop.stop_requested())
      copy.CopyMemory({.encrypts = true, .bytes_per_second = 10e9 / 8});
  });
  prctl(PR_SET_TIMERSLACK, kTimerSlackNanoseconds);
  return {{"sleeping_handoff_ms", SummarizeSamples(MeasureHandoffs(/*polls=*/false))},
          {"polling_handoff_ms", SummarizeSamples(MeasureHandoffs(/*polls=*/true))},
          {"stall_ms", SummarizeSamples(MeasureStalls())}};
}

}  // namespace
}  // namespace cutover

int main(int argc, char** argv) {
  const std::string_view command = argc == 2 ? argv[1] : "";
  if (command != "copy" && command != "exchange") {
    std::cerr << "usage: roofline_benchmark copy|exchange\n";
    return 2;
  }
  std::cout << (command == "copy" ? cutover::MeasureCopies() : cutover::MeasureExchanges()) << '\n';
  return 0;
}
