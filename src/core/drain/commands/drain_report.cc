#include "drain/commands/drain_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <set>
#include <utility>

#include "drain/commands/drain_members.h"
#include "drain/commands/drain_reader.h"
#include "drain/report/recorded_drain.h"

namespace cutover {
namespace {

DrainQuery ReadHistories(uint64_t id) {
  DrainQuery query = ReadDrains(id);
  query.emplace_back([id](const DrainSnapshot& /*snapshot*/) {
    SnapshotQuery manifests_and_hosts{.prefixes = {GetManifestPrefix(id)}};
    manifests_and_hosts.AddAllHosts();
    return manifests_and_hosts;
  });
  query.emplace_back([id](const DrainSnapshot& snapshot) {
    SnapshotQuery histories;
    if (!snapshot.drains.contains(id)) return histories;
    for (const VmId vm : ListDrainVms(snapshot, id)) histories.AddHistory(vm);
    for (const DrainSource& source : DescribeSources(snapshot, id)) {
      for (const VmId vm : source.departed_vms) histories.AddHistory(vm);
    }
    return histories;
  });
  return query;
}

absl::StatusOr<v1::DrainReport> CreateReport(const v1::GetDrainReportRequest& request,
                                             const v1::DrainStatus& status,
                                             const absl::StatusOr<DrainSnapshot>& snapshot,
                                             int64_t now_unix_ms) {
  if (!snapshot.ok()) return snapshot.status();
  const auto drain = snapshot->drains.find(status.id());
  if (drain == snapshot->drains.end()) {
    return absl::NotFoundError(fmt::format("the record of drain {} has been deleted", status.id()));
  }
  std::vector<v1::AttemptSummary> attempts = snapshot->attempts;
  std::erase_if(attempts,
                [&](const auto& attempt) { return !IsAttemptOf(drain->second.record, attempt); });
  std::ranges::sort(attempts, {}, [](const v1::AttemptSummary& attempt) {
    return std::pair(attempt.end_unix_ms(), attempt.vm_id());
  });
  v1::DrainReport report;
  *report.mutable_status() = status;
  report.mutable_attempts()->Add(attempts.begin(), attempts.end());
  *report.mutable_time_breakdown() =
      ComputeRecordedBreakdown(request, report, *snapshot, now_unix_ms);
  return report;
}

}  // namespace

int64_t GetStartUnixMs(const v1::AttemptSummary& attempt) {
  const uint64_t duration_us = attempt.queued_us() + attempt.precopy_us() + attempt.prepared_us() +
                               attempt.paused_us() + attempt.handoff_us();
  return attempt.end_unix_ms() - static_cast<int64_t>(duration_us / 1000);
}

RequestHandle ReadDrainReport(const DrainEnvironment& environment,
                              const v1::GetDrainReportRequest& request, Duration timeout,
                              ResultCallback<v1::DrainReport> done) {
  StoreClient& store = environment.store;
  const uint64_t id = request.id();
  if (id == 0) {
    return store.Schedule(0s, [done = std::move(done)] {
      done(absl::InvalidArgumentError("id is 0; expected the id of a drain"));
    });
  }
  const auto step = std::make_shared<RequestHandle>();
  *step = ReadDrainList(
      environment, {.id = id}, timeout,
      [&store, &next = *step, request, timeout, get_unix_ms = environment.get_unix_ms,
       done = std::move(done)](const absl::StatusOr<v1::DrainList>& list) {
        if (!list.ok()) return done(list.status());
        next = RunDrainQuery(
            store, ReadHistories(request.id()), timeout,
            [request, status = list->drains(0), get_unix_ms, done](const auto& snapshot) {
              done(CreateReport(request, status, snapshot, get_unix_ms()));
            });
      });
  return step;
}

}  // namespace cutover
