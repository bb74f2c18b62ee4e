#include "simulator/world.h"

#include <algorithm>

#include "base/check.h"
#include "directory/records/retired_ids.h"
#include "directory/records/vm_snapshot.h"
#include "directory/recovery/generation.h"

namespace cutover::simulator {

World::World(WorldOptions options, ExtensionFactory create_extension)
    : options_(std::move(options)),
      create_extension_(std::move(create_extension)),
      schedulers_(options_.shard_count, options_.thread_count),
      directory_(fabric_.AddMachine("directory", GetScheduler(), options_.seed),
                 options_.directory),
      operator_process_(fabric_.AddMachine("operator", GetScheduler(), options_.seed)),
      operator_store_(fabric_, operator_process_, directory_),
      operator_client_(operator_store_, operator_process_.GetTimers(), options_.seed),
      fleet_directory_(operator_client_, std::nullopt, kNoTimeout) {
  fabric_.SetOptions(options_.links);
  fabric_.SetTraceSink(options_.trace_sink);
  for (uint32_t index = 0; index < options_.hosts.size(); ++index) {
    const VirtualHostOptions& host = options_.hosts[index];
    Machine& machine = fabric_.AddMachine(host.name, schedulers_.GetShard(index), options_.seed);
    machine.skew = host.skew;
    latest_hosts_.push_back(&StartHost(index, machine));
  }
}

VirtualHost& World::StartHost(uint32_t index, Machine& machine) {
  const auto predecessor_count = std::ranges::count(incarnations_, index, &VirtualHost::GetIndex);
  return incarnations_.emplace_back(index, predecessor_count + 1, options_.hosts[index], fabric_,
                                    machine, directory_, create_extension_);
}

VirtualHost& World::FindHost(const std::string& name) {
  const auto host = std::ranges::find(latest_hosts_, name, &VirtualHost::GetName);
  CUTOVER_CHECK(host != latest_hosts_.end());
  return **host;
}

bool World::AreAllHostsReady() const {
  return std::ranges::all_of(latest_hosts_, &VirtualHost::IsReady);
}

Counters World::SumCounters() const {
  Counters sum;
  for (const VirtualHost& host : incarnations_) {
    std::ranges::transform(sum.values, host.GetCounters().values, sum.values.begin(), std::plus());
  }
  return sum;
}

void World::RestartHost(uint32_t index) {
  GetHost(index).Kill();
  latest_hosts_[index] = &StartHost(index, GetMachine(index));
}

void World::FenceHost(uint32_t index) {
  const VirtualHost& host = GetHost(index);
  CUTOVER_CHECK(host.IsDead());
  if (host.GetRef().incarnation != 0) FenceIncarnation(host.GetName(), host.GetRef().incarnation);
}

void World::FenceIncarnation(const std::string& name, uint64_t incarnation) {
  fabric_.Trace(operator_process_.GetMachine(), "fencing {} at incarnation {}", name, incarnation);
  fence_requests_.push_back(fleet_directory_.FenceHost(name, incarnation, [](const auto&) {}));
  operator_process_.Wake();
}

std::optional<VmView> World::ReadVm(VmId vm) const {
  const MemoryDatabase& database = directory_.GetDatabase();
  const std::optional<KeyValue> entry = database.Get(GetVmKey(vm));
  if (!entry) {
    if (IsRetired(database.Get(GetRetiredKey(vm)), vm).value()) return CreateRetiredView(vm);
    return std::nullopt;
  }
  VmView view{.generation = DecodeGeneration(database.Get(std::string(kGenerationKey))).value()};
  CUTOVER_CHECK(view.record.ParseFromString(entry->value));
  const auto is_fenced = [&](const v1::HostRef& host) {
    return IsIncarnationFenced(database.Get(GetHostKey(host.name())), host.incarnation());
  };
  view.is_owner_fenced = is_fenced(view.record.owner());
  view.is_destination_fenced = view.IsInHandoff() && is_fenced(view.record.destination());
  return view;
}

bool World::IsVmGone(VmId vm) const {
  if (is_vm_gone_) return is_vm_gone_(vm);
  const std::optional<VmView> view = ReadVm(vm);
  return view && view->IsGone();
}

bool World::RunUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  return schedulers_.RunUntil(condition, Now() + timeout);
}

void World::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

}  // namespace cutover::simulator
