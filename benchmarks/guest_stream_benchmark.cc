// Measures one client's notifications through StreamGuest on a local cluster of at least two hosts,
// beside a bare gRPC stream that carries the same messages over TLS and does nothing with them.
//
//   guest_stream_benchmark CLUSTER_DIRECTORY

#include <fmt/format.h>
#include <unistd.h>

#include <ctime>
#include <random>
#include <set>

#include "base/check.h"
#include "base/guest_api_limits.h"
#include "client/guest_session.h"
#include "client/host_operations.h"
#include "client/random_id.h"
#include "client/vm_operations.h"
#include "hypervisor/guest_memory.h"
#include "rpc/grpc_runtime.h"
#include "rpc/rpc_server.h"
#include "tls/certificates.h"

namespace cutover {
namespace {

using Call = v1::GuestCall;

constexpr Duration kRunTime = 2s;
constexpr size_t kPortCount = 60;

Duration ReadCpuTime(clockid_t clock) {
  timespec time{};
  CUTOVER_CHECK(clock_gettime(clock, &time) == 0);
  return time.tv_sec * 1s + std::chrono::nanoseconds(time.tv_nsec);
}

// `run_step` returns the number of notifications that were acknowledged.
void Measure(const std::string& name, const std::vector<pid_t>& server_pids,
             const std::function<size_t()>& run_step) {
  const auto read_times = [&] {
    std::vector<Duration> times = {ReadCpuTime(CLOCK_THREAD_CPUTIME_ID)};
    for (const pid_t pid : server_pids) {
      clockid_t clock{};
      CUTOVER_CHECK(clock_getcpuclockid(pid, &clock) == 0);
      times.push_back(ReadCpuTime(clock) - (pid == getpid() ? times.front() : Duration()));
    }
    return times;
  };
  const std::vector<Duration> before = read_times();
  const TimePoint start = GetSteadyTime();
  size_t count = 0;
  while (GetSteadyTime() - start < kRunTime) count += run_step();
  const double total = static_cast<double>(count);
  fmt::print("{:<44} {:>9.0f}/s  CPU us each (client, hosts):", name,
             total / ToSeconds(GetSteadyTime() - start));
  const std::vector<Duration> after = read_times();
  for (size_t index = 0; index < after.size(); ++index) {
    fmt::print(" {:.3f}", ToSeconds(after[index] - before[index]) * 1e6 / total);
  }
  fmt::print("\n");
}

Call CreateCall(Call::Operation operation, uint32_t port = 0, const std::string& remote = "") {
  Call call;
  call.set_operation(operation);
  if (remote.empty()) {
    call.set_port(port);
  } else {
    call.set_remote(remote);
    call.set_remote_port(port);
  }
  return call;
}

std::string CreateSmallVm(ClusterClient& client, const v1::HostInfo& host) {
  v1::VmSpec spec;
  spec.set_name(fmt::format("vm-{:x}", DrawRandomId()));
  spec.set_memory_bytes(kPageSize);
  return CreateVm(client, spec, host).value().spec().name();
}

void MeasureStream(ClusterClient& client, const std::vector<HostReport>& hosts, size_t peer_count,
                   size_t window, const GuestSessionOptions& options = {}) {
  const v1::HostInfo& sender_host = hosts.at(0).status.info();
  const v1::HostInfo& peer_host = hosts.at(1).status.info();
  std::vector<std::string> names = {CreateSmallVm(client, sender_host)};
  {
    GuestSession sender(client, names.front(), options);
    std::deque<GuestSession> peers;
    for (size_t index = 0; index < peer_count; ++index) {
      peers.emplace_back(client, names.emplace_back(CreateSmallVm(client, peer_host)));
    }
    std::vector<uint32_t> ports;
    for (size_t index = 0; index < kPortCount; ++index) {
      const size_t peer = index % peer_count;
      const uint32_t offer = peers[peer].Call(CreateCall(Call::ALLOCATE_PORT, 0, names[0]))->port();
      ports.push_back(sender.Call(CreateCall(Call::BIND, offer, names[peer + 1]))->port());
    }
    std::minstd_rand random(DrawRandomId());
    std::set<uint32_t> notified_ports;
    size_t in_flight_count = 0;
    const auto wait_for_replies = [&] {
      const size_t initial_count = in_flight_count;
      sender.WaitForReplies([&](const Call& /*call*/, const auto& reply) {
        CUTOVER_CHECK(reply.value().error().empty());
        --in_flight_count;
      });
      return initial_count - in_flight_count;
    };
    Measure(fmt::format("{} peers, window {}{}", peer_count, window,
                        options.allows_reordering ? ", reordering" : ""),
            {static_cast<pid_t>(sender_host.pid()), static_cast<pid_t>(peer_host.pid())}, [&] {
              for (; in_flight_count < window; ++in_flight_count) {
                const uint32_t port = ports[random() % kPortCount];
                if (notified_ports.size() < kPortCount) notified_ports.insert(port);
                sender.AddCall(CreateCall(Call::NOTIFY, port));
              }
              return wait_for_replies();
            });
    while (sender.HasCalls()) wait_for_replies();
    size_t pending_count = 0;
    for (GuestSession& peer : peers) {
      pending_count += peer.Call(CreateCall(Call::TAKE_PENDING))->ports_size();
    }
    CUTOVER_CHECK(pending_count == notified_ports.size());
  }
  for (const std::string& name : names) CUTOVER_CHECK(DestroyVm(client, name).ok());
}

void MeasureBareStream(size_t window, size_t batch_size) {
  const KeyPair authority = CreateCertificateAuthority("benchmark CA").value();
  const auto issue_credentials = [&](Role role) {
    const KeyPair pair = IssueCertificate(authority, {{role, "benchmark"}, {"127.0.0.1"}}).value();
    return Credentials{authority.certificate_pem, pair.certificate_pem, pair.key_pem};
  };
  const CredentialStore store({}, issue_credentials(Role::kHost));
  const Credentials credentials = issue_credentials(Role::kOperator);
  v1::GuestCallBatch calls;
  v1::GuestReplyBatch replies;
  for (size_t index = 0; index < batch_size; ++index) {
    *calls.add_calls() = CreateCall(Call::NOTIFY, 1);
    replies.add_replies();
  }
  const auto server = RpcServer::Create("127.0.0.1:0", &store).value();
  server->SetExecutor([](const std::function<void()>& task) { task(); });
  server->AddStreamingMethod<v1::GuestCallBatch, v1::GuestReplyBatch>(
      [&](const auto& batch, const auto& call) {
        for (size_t sent = 0; batch != nullptr && sent < batch->calls_size() / batch_size; ++sent) {
          call->Write(replies);
        }
      });
  server->Start();
  RpcClient client(&credentials);
  const auto stream = client
                          .OpenStream<v1::GuestCallBatch, v1::GuestReplyBatch>(
                              fmt::format("127.0.0.1:{}", server->GetPort()))
                          .value();
  v1::GuestReplyBatch received;
  size_t in_flight_count = 0;
  Measure(fmt::format("bare stream, window {}, batches of {}", window, batch_size), {getpid()},
          [&] {
            for (; in_flight_count < window; in_flight_count += batch_size) stream->Write(calls);
            CUTOVER_CHECK(stream->Read(received, 10s) == absl::OkStatus());
            in_flight_count -= received.replies_size();
            return static_cast<size_t>(received.replies_size());
          });
}

void RunBenchmark(const std::string& directory) {
  ForwardGrpcLog(false);
  const std::unique_ptr<ClusterClient> client = ClusterClient::Open(directory).value();
  const std::vector<HostReport> hosts = ListHosts(*client).value();
  MeasureBareStream(1, 1);
  MeasureBareStream(kMaxStreamCalls, kMaxStreamCalls / 4);
  for (const size_t window : {size_t{1}, size_t{32}, size_t{256}, kMaxStreamCalls}) {
    MeasureStream(*client, hosts, 1, window);
  }
  MeasureStream(*client, hosts, kPortCount, kMaxStreamCalls);
  MeasureStream(*client, hosts, kPortCount, kMaxStreamCalls, {.allows_reordering = true});
}

}  // namespace
}  // namespace cutover

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "usage: guest_stream_benchmark CLUSTER_DIRECTORY\n");
    return 2;
  }
  cutover::RunBenchmark(arguments[1]);
}
