#include "migration/write_stager.h"

#include <functional>
#include <utility>

namespace cutover {
namespace {

// A lease outlasts this many lost requests.
constexpr int kRequestsPerLease = 4;
// Further requests are ignored, and their sources forward the bytes.
constexpr size_t kMaxLeaseCount = 256;
// A burst of copies delays the writes behind it by this much.
constexpr Duration kMaxBurstTime = 4ms;
constexpr Duration kProbeInterval = 1ms;
// Twice the egress scheduler's longest interval between probes on a short path.
constexpr Duration kMaxProbeDelay = 8ms;

}  // namespace

// The egress scheduler probes only the paths of its sources, so this is one that has no pages.
class WriteStager::Lease final : private PageSource {
 public:
  Lease(MigrationContext& context, AttemptId attempt, HostRef destination,
        std::function<void()> on_expired)
      : context_(context),
        attempt_(attempt),
        destination_(std::move(destination)),
        timer_(context.timers, std::move(on_expired)) {
    if (IsLocal()) return;
    context_.scheduler.Add(*this, attempt, destination_, context.timers.Now());
    ProbePath();
  }
  Lease(const Lease&) = delete;
  Lease& operator=(const Lease&) = delete;
  ~Lease() override {
    if (Route* route = context_.router.GetRoutes().Find(attempt_.vm)) route->write_tap = nullptr;
    if (!IsLocal()) context_.scheduler.Remove(*this);
  }

  Epoch GetEpoch() const { return attempt_.epoch; }

  void Renew(Route& route) {
    route.write_tap = &tap_;
    timer_.StartAfter(kRequestsPerLease * GetStagingRequestInterval(context_.options));
  }

 private:
  bool HasPages() const override { return false; }
  bool IsUrgent() const override { return false; }
  bool IsGuestPaused() const override { return false; }
  bool HasSentColdPages() const override { return true; }
  PageBatch TakeBatch(uint32_t /*max_pages*/) override { return {}; }
  void OnBatchEnded(PageIndex /*first_page*/, const absl::StatusOr<uint64_t>& /*bytes*/) override {}
  void OnBottleneck(v1::Bottleneck /*bottleneck*/, TimePoint /*now*/) override {}

  bool IsLocal() const { return destination_.id == context_.self.id; }

  void ProbePath() {
    context_.scheduler.OnStateDelayed(destination_);
    probe_timer_.StartAfter(kProbeInterval);
  }

  // No copy is acknowledged, so the probes' replies stand in for a window.
  bool HasRoom() const {
    const TimePoint now = context_.timers.Now();
    LinkTable& links = context_.router.GetLinks();
    const QueueEstimator& estimator = links.GetLink(destination_).GetQueueEstimator();
    return estimator.GetLatestSendTime() >
               now - kMaxProbeDelay - (estimator.GetBaseRoundTrip() * 5 / 4) &&
           !links.IsCongested(now) &&
           context_.scheduler.GetStateSendTime(destination_, kMaxBurstTime) <= now;
  }

  void SendCopy(const Route& route, ByteSpan bytes) {
    if (route.epoch >= attempt_.epoch || bytes.size() < context_.options.min_staged_write_bytes)
      return;
    if (!IsLocal()) {
      if (!HasRoom()) return;
      context_.scheduler.OnStateSent(destination_, bytes.size());
    }
    wire::StagedWrite& write = *control_.mutable_staged_write();
    write.set_vm(static_cast<uint64_t>(attempt_.vm));
    write.set_epoch(attempt_.epoch);
    write.mutable_data()->assign(AsText(bytes));
    // The copy must arrive before the source's reference.
    context_.router.GetLinks().GetLink(destination_).SendControl(control_, Urgency::kUrgent);
  }

  MigrationContext& context_;
  AttemptId attempt_;
  HostRef destination_;
  wire::Control control_;
  Route::WriteTap tap_ = std::bind_front(&Lease::SendCopy, this);
  Timer timer_;
  Timer probe_timer_{context_.timers, [this] { ProbePath(); }};
};

WriteStager::WriteStager(MigrationContext& context) : context_(context) {}

WriteStager::~WriteStager() = default;

void WriteStager::OnRequest(const wire::Route& next_route) {
  const AttemptId attempt{VmId{next_route.vm()}, next_route.epoch()};
  Route* const route = context_.router.GetRoutes().Find(attempt.vm);
  if (route == nullptr || route->epoch >= attempt.epoch) return;
  auto lease = leases_.find(attempt.vm);
  if (lease != leases_.end() && lease->second->GetEpoch() > attempt.epoch) return;
  if (lease == leases_.end() || lease->second->GetEpoch() < attempt.epoch) {
    leases_.erase(attempt.vm);
    if (leases_.size() == kMaxLeaseCount) return;
    auto added = std::make_unique<Lease>(context_, attempt, HostRef::FromProto(next_route.host()),
                                         [this, attempt] { leases_.erase(VmId{attempt.vm}); });
    lease = leases_.emplace(attempt.vm, std::move(added)).first;
  }
  lease->second->Renew(*route);
}

}  // namespace cutover
