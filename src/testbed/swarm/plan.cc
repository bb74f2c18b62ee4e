#include "swarm/plan.h"

#include <algorithm>
#include <utility>

#include "simulator/testbed.h"
#include "swarm/draw.h"

namespace cutover::swarm {
namespace {

// Half of the seeds have none of the fault.
double DrawProbability(Random& random, double max) {
  return random.DrawBool(0.5) ? 0 : DrawLogUniform(random, max / 30, max);
}

uint32_t DrawWeight(Random& random, uint32_t typical) {
  return typical * DrawOneOf<uint32_t>(random, {0, 1, 2, 2, 6});
}

ChannelOptions DrawChannelOptions(Random& random) {
  ChannelOptions options;
  options.send_log_bytes = DrawOneOf<uint32_t>(random, {64, 256, 2048, options.send_log_bytes});
  options.window_bytes = DrawOneOf<uint32_t>(random, {16, 64, 1024, options.window_bytes});
  if (random.DrawBool(0.3)) return options;
  options.min_retransmit_timeout = DrawLogDuration(random, 1ms, 10ms);
  options.max_retransmit_timeout = 4 * options.min_retransmit_timeout;
  options.first_lookup_delay = DrawLogDuration(random, 5ms, 80ms);
  options.max_lookup_delay = 4 * options.first_lookup_delay;
  options.heartbeat_interval = DrawLogDuration(random, 50ms, 1s);
  return options;
}

MigrationOptions DrawMigrationOptions(Random& random) {
  MigrationOptions options;
  options.cut_mode = random.DrawBool(0.25) ? CutMode::kAligned : CutMode::kUnaligned;
  if (random.DrawBool(0.3)) {
    options.direct_mapping_policy = DrawOneOf<DirectMappingPolicy>(
        random, {DirectMappingPolicy::kResendAtCut, DirectMappingPolicy::kHashAtCut});
  }
  options.late_frame_policy = DrawOneOf<LateFramePolicy>(
      random, {LateFramePolicy::kBothApply, LateFramePolicy::kBothApply,
               LateFramePolicy::kPeersResend, LateFramePolicy::kSourceForwards});
  if (random.DrawBool(0.1)) options.link_sharing = LinkSharing::kEqual;
  options.spreads_handshakes = random.DrawBool(0.3);
  options.sends_hot_pages_last = random.DrawBool(0.9);
  options.sends_peer_writes_as_ranges = random.DrawBool(0.9);
  options.final_budget_bytes =
      DrawOneOf<uint64_t>(random, {0, kPageSize, options.final_budget_bytes});
  options.host_final_budget_bytes = options.final_budget_bytes * DrawBetween(random, 1, 4);
  options.frame_log_bytes = DrawOneOf<uint64_t>(random, {0, 200, options.frame_log_bytes});
  options.max_batch_pages = DrawOneOf<uint32_t>(random, {1, 2, 4, options.max_batch_pages});
  if (random.DrawBool(0.8)) options.attempt_interval = {};
  if (random.DrawBool(0.2)) return options;
  options.repeat_interval = DrawLogDuration(random, 1ms, 10ms);
  options.handoff_timeout = DrawLogDuration(random, 1ms, 50ms);
  options.pause_timeout = DrawLogDuration(random, 2ms, 40ms);
  options.prepare_timeout = DrawLogDuration(random, 2ms, 100ms);
  options.silence_timeout = DrawLogDuration(random, 30ms, 300ms);
  options.peer_timeout = DrawLogDuration(random, 20ms, 300ms);
  return options;
}

simulator::WorldOptions DrawWorld(Random& random, const PlanOverrides& overrides) {
  HostOptions core{DrawChannelOptions(random), DrawMigrationOptions(random), overrides.mutation};
  core.migration.cut_mode = overrides.cut_mode.value_or(core.migration.cut_mode);
  simulator::WorldOptions world = simulator::CreateWorldOptions(DrawBetween(random, 2, 5), core);
  world.seed = random.DrawBits();
  const bool has_drain_agents = random.DrawBool(0.15);
  const bool has_skew = random.DrawBool(0.5);
  for (simulator::VirtualHostOptions& host : world.hosts) {
    host.has_block_hashes = world.seed % 5 < 3;
    if (world.seed % 3 == 0) {
      host.compression_model = [](VmId /*vm*/) { return simulator::CompressionRatios{2, 4, 5}; };
      if (world.seed % 2 == 0) host.core.migration.compression = CompressionPolicy::kAll;
    }
    host.background_utilization = world.seed % 7 < 2 ? 1 : 0;
    host.has_drain_agent = has_drain_agents;
    host.bandwidth_bytes_per_second = DrawOneOf<uint64_t>(random, {0, 0, 4 << 20, 32 << 20});
    host.tick = DrawOneOf<Duration>(random, {0us, 0us, 100us, 500us});
    if (has_skew) {
      host.skew = {simulator::DrawDuration(random, 100000s),
                   static_cast<int64_t>(DrawBetween(random, 0, 600'000)) - 300'000};
    }
  }
  // No VM starts on the last host, so it may be too small for all of them.
  if (random.DrawBool(0.2)) world.hosts.back().capacity_bytes = uint64_t{16} * kPageSize;
  world.directory.write_latency = DrawLogDuration(random, 100us, 3ms);
  world.directory.election_duration = DrawLogDuration(random, 5ms, 150ms);
  if (random.DrawBool(0.5)) world.directory.max_lag = DrawLogDuration(random, 2ms, 2s);
  return world;
}

simulator::LinkOptions DrawLinks(Random& random) {
  return {.latency = DrawLogDuration(random, simulator::kMinLatency + 1us, 1ms),
          .jitter = DrawLogDuration(random, 10us, 2ms),
          .loss_probability = DrawProbability(random, 0.3),
          .duplicate_probability = DrawProbability(random, 0.3),
          .straggler_probability = DrawProbability(random, 0.2),
          .straggler_delay = DrawLogDuration(random, 2ms, 100ms),
          .batch_failure_probability = DrawProbability(random, 0.1),
          .delivers_to_successor = random.DrawBool(0.5)};
}

// `weights` are shared by the seed's guests, so that one's grants meet another's mappings.
GuestBehavior DrawGuest(Random& random, const std::array<uint32_t, kGuestActionCount>& weights) {
  return {.action_weights = weights,
          .mean_interval = DrawLogDuration(random, 1ms, 50ms),
          .max_burst_length = DrawOneOf<uint32_t>(random, {1, 3, 8}),
          .private_page_count = DrawBetween(random, 1, kMaxPrivatePages),
          .interrupt_response_probability = DrawOneOf(random, {0.0, 0.5, 1.0}),
          .completion_response_probability = DrawOneOf(random, {0.0, 0.3, 0.7})};
}

std::vector<GuestBehavior> DrawGuests(Random& random) {
  // In the order of GuestAction.
  std::array<uint32_t, kGuestActionCount> weights = {2, 3, 2, 2, 5, 1, 2, 1,
                                                     1, 2, 1, 5, 2, 1, 2, 1};
  for (uint32_t& weight : weights) weight = DrawWeight(random, weight);
  ++weights[static_cast<size_t>(GuestAction::kNotify)];
  std::vector<GuestBehavior> guests(DrawBetween(random, 2, kMaxGuests));
  for (GuestBehavior& guest : guests) guest = DrawGuest(random, weights);
  return guests;
}

void DrawFaults(Random& random, Plan& plan) {
  plan.faulty_links = DrawLinks(random);
  plan.faulty_directory = plan.world.directory;
  plan.faulty_directory.late_write_probability = DrawProbability(random, 0.4);
  plan.faulty_directory.unknown_result_probability = DrawProbability(random, 0.4);
  plan.faulty_directory.stale_read_probability = DrawProbability(random, 1);
  plan.mean_fault_interval = DrawLogDuration(random, 20ms, 1s);
  plan.max_fault_duration = DrawLogDuration(random, 10ms, 400ms);
  // In the order of FaultKind.
  plan.fault_weights = {4, 3, 3, 3, 1, 1, 2, 1, 1, 1, 1};
  for (uint32_t& weight : plan.fault_weights) weight = DrawWeight(random, weight);
  ++plan.fault_weights[static_cast<size_t>(FaultKind::kPartitionOneWay)];
  plan.max_kill_count = DrawBetween(random, 1, 3);
  if (random.DrawBool(0.01)) plan.last_fault_duration = DrawLogDuration(random, 10s, 200s);
  // Faults in early phases keep attempts from reaching the handoff, so some seeds have none.
  const bool is_focused = random.DrawBool(0.5);
  for (double& probability : plan.phase_fault_probabilities) {
    probability = is_focused ? 0 : DrawOneOf(random, {0.0, 0.0, 0.0, 0.03, 0.1, 0.4});
  }
  if (is_focused) {
    const uint32_t phase =
        DrawBetween(random, static_cast<uint32_t>(MigrationPhase::kPaused), kPhaseCount - 1);
    plan.phase_fault_probabilities.at(phase) = 0.5;
  }
  plan.follow_up_probability = DrawOneOf(random, {0.0, 0.5, 0.75});
}

void DrawOperator(Random& random, Plan& plan) {
  plan.mean_operator_interval = DrawLogDuration(random, 5ms, 40ms);
  const uint32_t drain_weight = plan.world.hosts.front().has_drain_agent ? 8 : 0;
  // In the order of OperatorAction.
  plan.operator_weights = {8, 4, 4, 3, 1, 1, 0, drain_weight, drain_weight / 2};
  for (uint32_t& weight : plan.operator_weights) weight = DrawWeight(random, weight);
  plan.operator_weights[static_cast<size_t>(OperatorAction::kMigrate)] += 8;
  plan.operator_weights[static_cast<size_t>(OperatorAction::kDestroy)] =
      random.DrawBool(0.1) ? 2 : 0;
  plan.require_peers_probability = DrawProbability(random, 1);
  plan.phase_operator_probability = DrawProbability(random, 0.15);
  plan.phase_signal_probability = DrawOneOf(random, {0.05, 0.2, 0.6});
}

// Hosts forget ended attempts and gone peers at once, and more VMs are destroyed.
void DrawForgetting(Random& random, Plan& plan) {
  const uint32_t max_tombstones = DrawBetween(random, 0, 1);
  for (simulator::VirtualHostOptions& host : plan.world.hosts) {
    host.core.migration.max_tombstones = max_tombstones;
    host.core.channel.max_gone_streams = 0;
  }
  if (random.DrawBool(0.5))
    plan.operator_weights[static_cast<size_t>(OperatorAction::kDestroy)] = 2;
  plan.retires_destroyed_vms = true;
}

void DrawSessionLimits(Random& random, Plan& plan) {
  const uint32_t max_sessions = DrawBetween(random, 1, 4);
  const uint32_t max_ended_sessions = DrawBetween(random, 0, 2);
  const Duration retention = DrawLogDuration(random, 100us, 100ms);
  for (simulator::VirtualHostOptions& host : plan.world.hosts) {
    host.core.channel.max_guest_sessions = max_sessions;
    host.core.channel.max_ended_guest_sessions = max_ended_sessions;
    host.core.channel.guest_session_retention = retention;
  }
  plan.has_client_crowd = true;
}

void DrawCongestion(Random& random, simulator::LinkOptions& links) {
  links.egress_bytes_per_second = static_cast<uint64_t>(DrawLogUniform(random, 50e3, 5e6));
  links.egress_queue_bytes = static_cast<uint64_t>(DrawLogUniform(random, 500, 100e3));
  if (random.DrawBool(0.5)) links.jitter = DrawLogDuration(random, 2ms, 60ms);
}

void DrawRestores(Random& random, Plan& plan) {
  plan.max_restore_count = DrawOneOf<uint32_t>(random, {1, 1, 2, 4});
  plan.burst_count = DrawBetween(random, 2, 4);
  plan.duration /= 2;
  plan.long_fault_probability = DrawOneOf(random, {0.0, 0.2, 0.6});
  if (random.DrawBool(0.6)) {
    const uint32_t phase =
        DrawBetween(random, static_cast<uint32_t>(MigrationPhase::kPrepared), kPhaseCount - 1);
    plan.restore_phase =
        random.DrawBool(0.5) ? MigrationPhase::kCut : static_cast<MigrationPhase>(phase);
  }
  for (const FaultKind kind : {FaultKind::kIsolate, FaultKind::kDirectoryPartition}) {
    plan.fault_weights.at(static_cast<size_t>(kind)) += DrawWeight(random, 2);
  }
}

// A source reports to its next scheduler only after a silence that outlasts an ordinary run.
void DrawSchedulerFaults(Random& random, Plan& plan) {
  plan.scheduler_fault_probability = DrawOneOf(random, {0.2, 0.6});
  const Duration duration = DrawLogDuration(random, 2s, 6s);
  const int64_t time_factor = duration / std::exchange(plan.duration, duration);
  plan.mean_operator_interval *= time_factor;
  plan.mean_fault_interval *= time_factor;
  for (GuestBehavior& guest : plan.guests) guest.mean_interval *= time_factor;
  plan.has_api_pair = false;
  plan.operator_weights[static_cast<size_t>(OperatorAction::kDrain)] += 32;
  for (simulator::VirtualHostOptions& host : plan.world.hosts)
    host.bandwidth_bytes_per_second = DrawOneOf<uint64_t>(random, {64 << 10, 64 << 10, 1 << 20});
}

// Peers stage all their writes. In some seeds they and the guests do little else than to write to
// the same few pages.
void DrawStagedWrites(Random& random, Plan& plan) {
  for (simulator::VirtualHostOptions& host : plan.world.hosts) {
    host.core.migration.peer_write_policy = PeerWritePolicy::kStage;
    host.core.migration.min_staged_write_bytes = 1;
  }
  if (random.DrawBool(0.7)) return;
  plan.has_api_pair = false;
  plan.duration = std::min<Duration>(plan.duration, 150ms);
  plan.faulty_links.straggler_probability = 0.1;
  for (simulator::VirtualHostOptions& host : plan.world.hosts) {
    host.core.migration.final_budget_bytes = 0;
    host.core.migration.sends_last_rounds_inline = false;
  }
  for (GuestBehavior& guest : plan.guests) {
    guest.mean_interval = 500us;
    guest.action_weights.fill(1);
    using enum GuestAction;
    for (const auto& [action, weight] :
         {std::pair{kGrant, 4}, {kMap, 6}, {kWriteGrant, 40}, {kStoreOwnSlot, 12}})
      guest.action_weights.at(static_cast<size_t>(action)) = weight;
  }
}

}  // namespace

Plan DrawPlan(uint64_t seed, const PlanOverrides& overrides) {
  Random random(MixBits(seed));
  Plan plan;
  plan.world = DrawWorld(random, overrides);
  plan.guests = DrawGuests(random);
  plan.has_api_pair = random.DrawBool(0.3);
  plan.duration = DrawLogDuration(random, 80ms, 600ms);
  DrawFaults(random, plan);
  DrawOperator(random, plan);
  if (random.DrawBool(0.3)) DrawForgetting(random, plan);
  if (random.DrawBool(0.15)) DrawCongestion(random, plan.faulty_links);
  if (random.DrawBool(0.5)) {
    for (simulator::VirtualHostOptions& host : plan.world.hosts) {
      host.core.hypervisor_delays.pause = DrawLogDuration(random, 10us, 20ms);
    }
  }
  if (random.DrawBool(0.5)) {
    for (simulator::VirtualHostOptions& host : plan.world.hosts) {
      host.core.hypervisor_delays.fence = DrawLogDuration(random, 10us, 20ms);
    }
  }
  if (random.DrawBool(0.1)) DrawSessionLimits(random, plan);
  if (random.DrawBool(0.2)) DrawRestores(random, plan);
  if (plan.world.hosts.front().has_drain_agent && plan.max_restore_count == 0 &&
      random.DrawBool(0.3)) {
    DrawSchedulerFaults(random, plan);
  } else if (random.DrawBool(0.3)) {
    DrawStagedWrites(random, plan);
  }
  plan.has_connecting_guests = random.DrawBool(0.15);
  return plan;
}

std::string DescribePlan(const Plan& plan) {
  const simulator::VirtualHostOptions& host = plan.world.hosts.front();
  const ChannelOptions& channel = host.core.channel;
  const MigrationOptions& migration = host.core.migration;
  return fmt::format(
      "hosts {}, guests {}, api_pair {}, drain_agents {}, duration {} ms, latency {} us, loss "
      "{:.3f}, "
      "cut_mode {}, send_log_bytes {}, window_bytes {}, final_budget_bytes {}, frame_log_bytes {}, "
      "heartbeat {} ms, handoff_timeout {} ms, pause_timeout {} ms, prepare_timeout {} ms, "
      "silence_timeout {} ms, directory_lag {} ms",
      plan.world.hosts.size(), plan.guests.size(), plan.has_api_pair, host.has_drain_agent,
      plan.duration / 1ms, plan.faulty_links.latency / 1us, plan.faulty_links.loss_probability,
      static_cast<int>(migration.cut_mode), channel.send_log_bytes, channel.window_bytes,
      migration.final_budget_bytes, migration.frame_log_bytes, channel.heartbeat_interval / 1ms,
      migration.handoff_timeout / 1ms, migration.pause_timeout / 1ms,
      migration.prepare_timeout / 1ms, migration.silence_timeout / 1ms,
      plan.world.directory.max_lag / 1ms);
}

}  // namespace cutover::swarm
