#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "directory/records/command.h"
#include "drain/drain_snapshot.h"

// Reads and writes DrainSnapshots, with StoreClient's rules for threads, handles and callbacks.
namespace cutover {

struct SnapshotQuery {
  std::vector<std::string> prefixes;
  std::vector<StoreOperation> gets;
  // For reads that decide an answer, which a stale member must not serve.
  bool is_logged = false;

  void AddDrains() { prefixes.emplace_back(kDrainKeyPrefix); }
  void AddReport(std::string_view host_name);
  void AddReportWithVms(std::string_view host_name);
  void AddHistory(VmId vm);

  // These read a host's record, directive and usage.
  void AddHost(std::string_view host_name);
  void AddAllHosts();
  void AddHostPage(std::string_view first_name, size_t host_count);
};

// Adds what `query` finds to `snapshot`. A host without a record is left out.
[[nodiscard]] RequestHandle ReadSnapshot(StoreClient& store, const SnapshotQuery& query,
                                         DrainSnapshot snapshot, Duration timeout,
                                         ResultCallback<DrainSnapshot> done);

// The writes of the changed records. A new drain is first and other drains are last, so that an
// interrupted change leaves its hosts pending in an open drain, and repeating the call completes
// it.
std::vector<ConditionalWrite> ListChanges(const DrainSnapshot& snapshot);

// Conditions on the unchanged records that the changes rest on, since the reads were not of one
// revision: the open drains of the changed hosts, and optionally the other hosts with theirs.
std::vector<ConditionalWrite> ListConditions(const DrainSnapshot& snapshot,
                                             bool includes_unchanged_hosts);

}  // namespace cutover
