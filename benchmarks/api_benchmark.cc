// Times API calls on a running cluster of at least two hosts, and leaves its VMs behind.
//
//   api_benchmark CLUSTER_DIRECTORY VM_COUNT CLIENT_COUNT

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "base/units.h"
#include "client/guest_session.h"
#include "client/host_operations.h"
#include "client/random_id.h"
#include "client/vm_operations.h"
#include "hypervisor/guest_memory.h"
#include "rpc/grpc_runtime.h"

namespace cutover {
namespace {

constexpr size_t kCallCount = 2000;
constexpr size_t kListCount = 5;

void Measure(std::string_view name, size_t count, const std::function<void()>& call) {
  std::vector<Duration> times;
  for (size_t index = 0; index < count; ++index) {
    const TimePoint start = GetSteadyTime();
    call();
    times.push_back(GetSteadyTime() - start);
  }
  std::ranges::sort(times);
  fmt::print("{:<28} min {:>8}  p50 {:>8}  p99 {:>8}\n", name, FormatDuration(times.front()),
             FormatDuration(times[count / 2]), FormatDuration(times[count * 99 / 100]));
}

std::string CreateSmallVm(ClusterClient& client, const HostReport& host) {
  v1::VmSpec spec;
  spec.set_name(fmt::format("vm-{:x}", DrawRandomId()));
  spec.set_memory_bytes(kPageSize);
  return CreateVm(client, spec, host.status.info()).value().spec().name();
}

uint32_t CallGuest(GuestSession& session, v1::GuestCall::Operation operation, uint32_t port,
                   const std::string& remote = "") {
  v1::GuestCall call;
  call.set_operation(operation);
  call.set_remote(remote);
  if (operation == v1::GuestCall::BIND) {
    call.set_remote_port(port);
  } else {
    call.set_port(port);
  }
  const v1::GuestReply reply = session.Call(call).value();
  CUTOVER_CHECK(reply.error().empty());
  return reply.port();
}

void MeasureGuestCalls(ClusterClient& client, const std::vector<HostReport>& hosts) {
  const std::string local_name = CreateSmallVm(client, hosts.at(0));
  const std::string remote_name = CreateSmallVm(client, hosts.at(1));
  GuestSession local(client, local_name);
  GuestSession remote(client, remote_name);
  const uint32_t port =
      CallGuest(local, v1::GuestCall::BIND,
                CallGuest(remote, v1::GuestCall::ALLOCATE_PORT, 0, local_name), remote_name);
  Measure("empty RPC", kCallCount, [&] {
    const std::string& address = hosts[0].status.info().api_address();
    CUTOVER_CHECK(
        client.GetRpc().Call<v1::FindLocalVmReply>(address, v1::FindLocalVmRequest(), 10s).ok());
  });
  Measure("guest get_port", kCallCount, [&] { CallGuest(local, v1::GuestCall::GET_PORT, port); });
  Measure("guest notify, two hosts", kCallCount,
          [&] { CallGuest(local, v1::GuestCall::NOTIFY, port); });
  Measure("guest allocate_port", kCallCount,
          [&] { CallGuest(local, v1::GuestCall::ALLOCATE_PORT, 0, remote_name); });
}

void CreateManyVms(const std::string& directory, const std::vector<HostReport>& hosts,
                   size_t vm_count, size_t client_count) {
  std::vector<std::jthread> creators;
  for (size_t first = 0; first < client_count; ++first) {
    creators.emplace_back([&, first] {
      const std::unique_ptr<ClusterClient> client = ClusterClient::Open(directory).value();
      for (size_t index = first; index < vm_count; index += client_count) {
        CreateSmallVm(*client, hosts[index % hosts.size()]);
      }
    });
  }
}

void RunBenchmark(const std::string& directory, size_t vm_count, size_t client_count) {
  ForwardGrpcLog(false);
  const std::unique_ptr<ClusterClient> client = ClusterClient::Open(directory).value();
  const std::vector<HostReport> hosts = ListHosts(*client).value();
  MeasureGuestCalls(*client, hosts);
  Measure("create one VM", 100, [&] { CreateSmallVm(*client, hosts[0]); });
  Measure(fmt::format("create {} VMs", vm_count), 1,
          [&] { CreateManyVms(directory, hosts, vm_count, client_count); });
  Measure("list VMs", kListCount, [&] { CUTOVER_CHECK(ListVms(*client)->size() >= vm_count); });
  Measure(fmt::format("list {} hosts", hosts.size()), kListCount,
          [&] { CUTOVER_CHECK(ListHosts(*client)->size() == hosts.size()); });
}

}  // namespace
}  // namespace cutover

int main(int argument_count, char** arguments) {
  size_t vm_count = 0;
  size_t client_count = 0;
  if (argument_count != 4 || !absl::SimpleAtoi(arguments[2], &vm_count) ||
      !absl::SimpleAtoi(arguments[3], &client_count) || client_count == 0) {
    fmt::print(stderr, "usage: api_benchmark CLUSTER_DIRECTORY VM_COUNT CLIENT_COUNT\n");
    return 2;
  }
  cutover::RunBenchmark(arguments[1], vm_count, client_count);
}
