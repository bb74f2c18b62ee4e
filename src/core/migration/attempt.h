#pragma once

#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "channel/router.h"
#include "cutover/internal/wire.pb.h"
#include "directory/records/vm_directory.h"
#include "migration/egress_scheduler.h"
#include "migration/migration_observer.h"
#include "migration/migration_options.h"
#include "migration/page_rate_meter.h"
#include "migration/peer_introducer.h"
#include "vm/vm_set.h"

namespace cutover {

struct PeerWitnessStatus {
  // Empty until the host has answered.
  wire::WitnessStatus status;
  TimePoint next_query_time;
};

// What every migration of one host shares. It outlives them.
struct MigrationContext {
  const HostRef& self;
  MigrationOptions options;
  Mutation mutation;
  TimerQueue& timers;
  Counters& counters;
  Router& router;
  VmSet& vms;
  VmDirectory& directory;
  PageTransport& pages;
  EgressScheduler& scheduler;
  PeerIntroducer& introducer;
  MigrationObserver& observer;

  // The operator has paused this host's drain.
  bool is_suspended = false;
  // The drain is urgent, so guests are throttled while they are copied.
  bool is_urgent = false;
  // The size of the FINALs that are still being sent.
  uint64_t final_bytes_in_flight = 0;
  // Those that are not yet acknowledged.
  uint32_t inline_round_count = 0;
  // Until when the reply to the last urgent message is worth polling for.
  TimePoint reply_poll_end;
  PageRateMeter page_rates;
  // This host's, without is_drained.
  wire::WitnessStatus witness_status;
  std::map<HostId, PeerWitnessStatus> peer_witness_statuses;
};

// Leaves room in a packet for the fields that Attempt::Send adds.
inline constexpr size_t kMaxAttemptMessageBytes = kMaxPacketBytes - 64;

inline constexpr size_t kMaxWitnessCount = 3;
// Between the holds that a side of an undecided handoff sends, and between a witness's queries.
inline constexpr Duration kWitnessHoldInterval = 500ms;

// One side's view of an attempt: who takes part, and how to reach the other side.
class Attempt {
 public:
  using Kind = wire::AttemptMessage::Kind;

  Attempt(MigrationContext& context, AttemptId id, v1::VmSpec spec, HostRef source,
          HostRef destination);

  MigrationContext& GetContext() const { return context_; }
  AttemptId GetId() const { return id_; }
  const v1::VmSpec& GetSpec() const { return spec_; }
  const HostRef& GetSource() const { return source_; }
  const HostRef& GetDestination() const { return destination_; }
  bool IsSource() const { return is_source_; }
  const HostRef& GetOtherHost() const { return is_source_ ? destination_ : source_; }
  wire::Route GetDestinationRoute() const;
  uint64_t GetPageRate() const {
    return context_.page_rates.GetRate(destination_.id, context_.timers.Now());
  }
  Link& GetLink() const { return context_.router.GetLinks().GetLink(GetOtherHost()); }

  void Send(wire::AttemptMessage message, Urgency urgency) const;
  void Send(Kind kind, Urgency urgency = Urgency::kUrgent) const;

  // Between copies of an unanswered message.
  Duration GetRepeatInterval() const;
  // The same for READY, RELEASE and RESUMED, for which the guest and its peers wait.
  Duration GetHandoffRepeatInterval() const;
  // When a wait for the other host that began at `start` times out, unless that host is heard from
  // before then. `allowance` is added to the link's failure timeout (journal/handoff-timeout.md).
  TimePoint GetHandoffDeadline(TimePoint start, Duration allowance = {}) const;

  // Fixes the attempt's features, at the first message from the other side.
  void AdoptLinkFeatures() { features_ = GetLink().GetFeatures(); }
  // The same on both sides. Empty on the source until ACCEPT.
  FeatureSet GetFeatures() const { return features_; }

  // The VM's epoch on the source, before the attempt.
  void SetSourceEpoch(Epoch epoch) { source_epoch_ = epoch; }

  // Both sides have the same list, which FINAL carries.
  void SetWitnesses(std::vector<HostRef> witnesses) { witnesses_ = std::move(witnesses); }
  const std::vector<HostRef>& GetWitnesses() const { return witnesses_; }
  // These apply to later requests: see TransitionRequest::is_uncontested and awaits_witnesses.
  void SetUncontested() { is_uncontested_ = true; }
  void SetTakeoverFailed() { has_takeover_failed_ = true; }

  TransitionRequest CreateRequest(Transition transition, Urgency urgency) const;
  [[nodiscard]] RequestHandle Request(Transition transition, Urgency urgency,
                                      VmDirectory::ViewCallback done) const;
  void Report(MigrationPhase phase) const;

  // What a view proves about this attempt. kLater: it has ended, and another has begun. kAborted
  // with a view that IsInHandoff: the source may still need the witnesses' votes.
  enum class Verdict : uint8_t { kUndecided, kCommitted, kSettled, kAborted, kLater };
  Verdict GetVerdict(const VmView& view) const;
  // Whether `view` shows this attempt, with this side's claim, and the other side gone for good.
  bool IsOnlySide(const VmView& view) const;

 private:
  MigrationContext& context_;
  AttemptId id_;
  v1::VmSpec spec_;
  HostRef source_;
  HostRef destination_;
  bool is_source_;
  FeatureSet features_;
  bool is_uncontested_ = false;
  bool has_takeover_failed_ = false;
  Epoch source_epoch_ = 0;
  std::vector<HostRef> witnesses_;
};

wire::Route MakeRoute(VmId vm, Epoch epoch, const HostRef& host);

// Each sends a message about an attempt that this host no longer has an Attempt for.
void SendToSource(Link& link, AttemptId id, Attempt::Kind kind, const std::string& reason = {});
void SendAbort(Link& destination, AttemptId id);

}  // namespace cutover
