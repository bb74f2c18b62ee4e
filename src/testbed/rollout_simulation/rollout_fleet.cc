#include "rollout_simulation/rollout_fleet.h"

#include <utility>

#include "base/check.h"

namespace cutover::simulator {
namespace {

constexpr Duration kReadinessPollInterval = 10ms;

template <typename Record>
Record ReadRecord(World& world, const std::string& key) {
  const std::optional<KeyValue> entry = world.GetDirectory().GetDatabase().Get(key);
  return entry ? ParseRecord<Record>(key, entry->value).value() : Record();
}

}  // namespace

RolloutFleet::RolloutFleet(RolloutFleetOptions options)
    : options_(std::move(options)),
      machines_(options_.host_count),
      testbed_(CreateOptions(), options_.program) {
  for (uint32_t index = 0; index < options_.host_count; ++index)
    StartAgentWhenReady(testbed_.GetHost(index));
}

WorldOptions RolloutFleet::CreateOptions() {
  WorldOptions world = CreateWorldOptions(options_.host_count);
  world.seed = options_.seed;
  for (uint32_t index = 0; index < options_.host_count; ++index) {
    VirtualHostOptions& host = world.hosts[index];
    host.rack = index / options_.hosts_per_rack;
    host.capacity_bytes = options_.capacity_bytes;
    host.bandwidth_bytes_per_second = options_.bandwidth_bytes_per_second;
    host.has_drain_agent = true;
    host.edit_session = [this, index](VirtualHost& incarnation, HostSessionOptions& session) {
      session.get_unix_ms = CreateEnvironment(incarnation).get_unix_ms;
      records::HostRecord& record = session.record;
      record.set_registration_unix_ms(session.get_unix_ms());
      record.set_maintenance_boot_id(std::to_string(machines_[index].boot_count));
      record.set_has_maintenance_command(options_.has_command);
      record.set_has_health_command(options_.has_health_command);
      record.set_completed_patch_incarnation(machines_[index].completed_patch_incarnation);
      records_[record.ref().name()] = record;
    };
  }
  if (options_.adjust_world) options_.adjust_world(world);
  return world;
}

DrainEnvironment RolloutFleet::CreateEnvironment(VirtualHost& host) {
  DrainEnvironment environment = CreateDrainEnvironment(host.GetProcess(), host.GetStoreClient());
  environment.probe_host = [&host](const HostProbe& probe, ProbeCallback done) {
    host.GetCore().ProbeHost(probe, std::move(done));
  };
  environment.on_orphaned_vm = [&host](const VmView& view) { host.GetCore().OfferView(view); };
  environment.requester = host.GetRef();
  return environment;
}

VirtualHost& RolloutFleet::FindServingHost() {
  for (uint32_t index = 0;; ++index) {
    VirtualHost& host = testbed_.GetHost(index);
    if (host.IsReady() && host.GetProcess().IsRunning() && !machines_[index].is_patching)
      return host;
  }
}

void RolloutFleet::StartAgentWhenReady(VirtualHost& host) {
  if (!host.IsReady())
    return host.GetProcess().Post([this, &host] { StartAgentWhenReady(host); },
                                  kReadinessPollInterval);
  records::HostRecord self = records_.at(host.GetName());
  *self.mutable_ref() = host.GetRef().ToProto();
  const auto close_admission = [&host](const std::function<void(bool)>& done) {
    host.GetProcess().Post([&host, done] {
      const bool is_safe = host.GetDrainAgent().IsSafeToReboot();
      if (is_safe) host.GetDrainAgent().CloseForPatch();
      done(is_safe);
    });
  };
  host.KeepRequest(std::make_shared<RolloutAgent>(
      self, CreateEnvironment(host),
      RolloutAgentOptions{
          .run_command = std::bind_front(&RolloutFleet::RunCommand, this, std::ref(host)),
          .close_admission = close_admission,
          .begin_shutdown = [&host] { host.GetDrainAgent().CloseForPatch(); },
          .check_guests =
              [&host](const DirectoryStatusCallback& done) {
                host.GetProcess().Post([done] { done(absl::OkStatus()); });
              },
          .load_canary =
              [&host](const std::string& canary) {
                LoadCanary(host.GetCore(), host.GetDrainAgent(), canary,
                           [](VmId /*vm*/) { return false; });
              },
          .run_relocations = std::bind_front(&DrainAgent::RunRelocations, &host.GetDrainAgent())}));
  host.GetProcess().Wake();
}

RequestHandle RolloutFleet::RunCommand(VirtualHost& host, const MaintenanceRequest& request,
                                       const DirectoryStatusCallback& done) {
  const uint32_t index = host.GetIndex();
  const std::optional<absl::Status> result =
      decide_command ? decide_command(index, request.command) : absl::OkStatus();
  if (request.command == MaintenanceRequest::Command::kPatch) {
    CheckIsEmpty(index, "ran its command");
    ++machines_[index].command_count;
    // The patch goes on if the daemon dies.
    if (result && result->ok()) {
      machines_[index].is_patching = true;
      GetWorld().GetScheduler().ScheduleAfter(
          options_.patch_duration,
          std::bind_front(&RolloutFleet::FinishPatch, this, index, machines_[index].boot_count,
                          host.GetRef().incarnation));
    }
  }
  return host.GetStoreClient().Schedule(result ? 10ms : request.timeout, [done, result] {
    done(result.value_or(absl::DeadlineExceededError("was killed")));
  });
}

void RolloutFleet::CheckIsEmpty(uint32_t index, const char* event) {
  VirtualHost& host = testbed_.GetHost(index);
  if (host.IsReady() && !host.GetCore().ListVms().empty())
    testbed_.GetViolations().Add("host {} {} while it held VMs", host.GetName(), event);
}

void RolloutFleet::FinishPatch(uint32_t index, uint32_t boot_count, uint64_t incarnation) {
  if (machines_[index].boot_count != boot_count) return;
  machines_[index].completed_patch_incarnation = incarnation;
  CheckIsEmpty(index, "rebooted");
  testbed_.GetHost(index).Kill();
  ++machines_[index].patch_count;
  ++machines_[index].boot_count;
  if (unbootable_hosts.contains(index)) return;
  GetWorld().GetScheduler().ScheduleAfter(options_.boot_duration, [this, index] {
    machines_[index].is_patching = false;
    if (testbed_.GetHost(index).IsDead()) RestartDaemon(index);
  });
}

void RolloutFleet::RestartDaemon(uint32_t index) {
  GetWorld().RestartHost(index);
  StartAgentWhenReady(testbed_.GetHost(index));
}

void RolloutFleet::Reboot(uint32_t index) {
  ++machines_[index].boot_count;
  machines_[index].is_patching = false;
  RestartDaemon(index);
}

records::RolloutRecord RolloutFleet::ReadRollout() {
  return ReadRecord<records::RolloutRecord>(GetWorld(), std::string(kRolloutKey));
}

records::RolloutMember RolloutFleet::ReadMember(uint32_t index) {
  return ReadRecord<records::RolloutMember>(GetWorld(),
                                            GetRolloutMemberKey(testbed_.GetHost(index).GetName()));
}

std::optional<uint32_t> RolloutFleet::FindDriver() {
  const auto record =
      ReadRecord<records::RolloutDriverRecord>(GetWorld(), std::string(kRolloutDriverKey));
  return record.host().empty() ? std::nullopt : std::optional(GetHostIndex(record.host()));
}

uint32_t RolloutFleet::CountUnavailableHosts() {
  uint32_t count = 0;
  for (uint32_t index = 0; index < options_.host_count; ++index) {
    VirtualHost& host = testbed_.GetHost(index);
    if (!host.IsReady() || host.GetDrainAgent().IsCordoned() || machines_[index].is_patching)
      ++count;
  }
  return count;
}

}  // namespace cutover::simulator
