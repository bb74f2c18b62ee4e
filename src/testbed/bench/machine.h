#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "bench/bench_settings.h"
#include "bench/core_usage.h"
#include "bench/directory_relay.h"
#include "bench/host_process.h"
#include "bench/rpc_connection.h"
#include "cluster/core_reservation.h"
#include "cluster/local_cluster.h"

namespace cutover {

// One machine's hosts and etcd members, driven by the requests on one connection. It has the thread
// of its loop, and blocks that thread while nodes start. The references must outlive it.
class Machine {
 public:
  Machine(EventLoop& loop, const Topology& topology, const BenchSettings& settings,
          FileDescriptor socket, const std::atomic<bool>& is_cancelled);

  // Valid once a configure request has succeeded.
  EtcdOptions GetEtcdOptions() const { return cluster_->GetEtcdOptions(); }

 private:
  void HandleRequest(const bench::Request& request, const RpcCallback& respond);
  void Configure(const bench::Configuration& configuration, const RpcCallback& respond);
  absl::Status LaunchCluster(const bench::Configuration& configuration);
  void ConnectHosts(const RpcCallback& respond);
  void ControlAllNodes(NodeAction action, const Fleet::StatusCallback& done);
  void ControlNode(Node node, NodeAction action, const Fleet::StatusCallback& done);
  absl::Status ControlMember(uint32_t index, NodeAction action);
  void SetLinkRules(const std::vector<LinkFaultRule>& rules, const Fleet::StatusCallback& done);
  bench::Reply MeasureUsage();
  bench::Reply ReadLedger(const bench::LedgerPosition& position);
  void SampleOverhead();

  EventLoop& loop_;
  const Topology& topology_;
  const BenchSettings& settings_;
  const std::atomic<bool>& is_cancelled_;
  // Before `cores_`, which narrows this thread's affinity.
  CoreUsageReader usage_reader_;
  CoreReservation cores_;
  DirectoryRelay relay_;
  std::unique_ptr<LocalCluster> cluster_;
  std::vector<uint32_t> members_;
  std::map<uint32_t, std::unique_ptr<HostProcess>> hosts_;
  std::vector<std::string> ledgers_;
  RpcConnection coordinator_;
  Timer sample_timer_;
  uint32_t last_sampled_host_ = 0;
  std::atomic<bool> is_sampling_ = false;
  std::atomic<uint64_t> max_overhead_bytes_ = 0;
  LoopThread sample_thread_{"smaps-reader", ThreadPriority::kNormal};
};

}  // namespace cutover
