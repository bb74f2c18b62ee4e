#include "directory/records/vm_snapshot.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/check.h"
#include "directory/records/retired_ids.h"
#include "directory/records/schema.h"
#include "directory/recovery/generation.h"

namespace cutover {
namespace {

class SnapshotRead {
 public:
  SnapshotRead(StoreClient& client, VmId vm, const records::VmRecord* expected, Duration timeout,
               ResultCallback<VmSnapshot> done)
      : client_(client), vm_(vm), query_(vm, false), timeout_(timeout), done_(std::move(done)) {
    Read(expected);
  }

 private:
  void Read(const records::VmRecord* expected) {
    query_ = VmSnapshotQuery(vm_, is_record_missing_);
    if (expected != nullptr) query_.AddHostsOf(*expected);
    Transaction transaction;
    query_.AppendGets(transaction.on_success);
    // A stale member must not deny a new VM.
    if (is_record_missing_) transaction.RequireLog();
    step_ = client_.Commit(std::move(transaction), timeout_,
                           [this](const absl::StatusOr<TransactionResult>& result) {
                             result.ok() ? OnResult(query_.Decode(*result), result->generation)
                                         : Finish(result.status());
                           });
  }

  void OnResult(absl::StatusOr<VmSnapshotQuery::Result> result, const Generation& generation) {
    if (!result.ok()) return Finish(result.status());
    auto& [stored, view] = *result;
    if (!stored && !std::exchange(is_record_missing_, true)) return Read(nullptr);
    if (!stored && !generation.is_open) {
      return Finish(CreateRecoveryError(fmt::format(
          "whether the VM with id {:016x} exists is unknown", static_cast<uint64_t>(vm_))));
    }
    if (!stored) return Finish(CreateMissingVmError(vm_));
    if (!view) return Read(&stored->record);
    Finish(VmSnapshot{*std::move(stored), *std::move(view)});
  }

  void Finish(absl::StatusOr<VmSnapshot> result) {
    std::exchange(done_, nullptr)(std::move(result));
  }

  StoreClient& client_;
  VmId vm_;
  VmSnapshotQuery query_;
  Duration timeout_;
  ResultCallback<VmSnapshot> done_;
  RequestHandle step_;
  bool is_record_missing_ = false;
};

}  // namespace

void VmSnapshotQuery::AddHost(const std::string& name) {
  if (!name.empty() && std::ranges::count(host_names_, name) == 0) host_names_.push_back(name);
}

void VmSnapshotQuery::AddHostsOf(const records::VmRecord& record) {
  AddHost(record.owner().name());
  AddHost(record.destination().name());
}

void VmSnapshotQuery::AppendGets(std::vector<StoreOperation>& operations) const {
  if (reads_retired_ids_) operations.push_back(StoreOperation::Get(GetRetiredKey(vm_)));
  for (const std::string& name : host_names_) {
    operations.push_back(StoreOperation::Get(GetHostKey(name)));
  }
  operations.push_back(StoreOperation::Get(GetVmKey(vm_)));
}

absl::StatusOr<VmSnapshotQuery::Result> VmSnapshotQuery::Decode(
    const TransactionResult& result) const {
  std::optional<KeyValue> entry = result.GetEntry(result.results.size() - 1);
  if (!entry) {
    if (!reads_retired_ids_) return Result{};
    const absl::StatusOr<bool> is_retired =
        IsRetired(result.GetEntry(result.results.size() - 2 - host_names_.size()), vm_);
    if (!is_retired.ok()) return is_retired.status();
    if (!*is_retired) return Result{};
    const VmView view = CreateRetiredView(vm_);
    return Result{StoredVm{view.record}, view};
  }
  auto record = ParseRecord<records::VmRecord>(entry->key, entry->value);
  if (!record.ok()) return record.status();
  Result decoded{.stored = StoredVm{*record, std::move(entry->value)}};
  VmView view{.record = *std::move(record), .generation = result.generation};
  const auto read_fence = [&](const v1::HostRef& host, bool& is_fenced) {
    if (host.name().empty()) return true;
    if (std::ranges::count(host_names_, host.name()) == 0) return false;
    is_fenced = IsIncarnationFenced(GetHostEntry(result, host.name()), host.incarnation());
    return true;
  };
  if (read_fence(view.record.owner(), view.is_owner_fenced) &&
      (!view.IsInHandoff() || read_fence(view.record.destination(), view.is_destination_fenced))) {
    decoded.view = std::move(view);
  }
  return decoded;
}

std::optional<KeyValue> VmSnapshotQuery::GetHostEntry(const TransactionResult& result,
                                                      const std::string& name) const {
  const auto host = std::ranges::find(host_names_, name);
  CUTOVER_CHECK(host != host_names_.end());
  return result.GetEntry(result.results.size() - 1 - static_cast<size_t>(host_names_.end() - host));
}

RequestHandle ReadVmSnapshot(StoreClient& client, VmId vm, const records::VmRecord* expected,
                             Duration timeout, ResultCallback<VmSnapshot> done) {
  return std::make_shared<SnapshotRead>(client, vm, expected, timeout, std::move(done));
}

VmView CreateRetiredView(VmId vm) {
  VmView view;
  view.record.set_state(records::VmRecord::DESTROYED);
  view.record.mutable_spec()->set_id(static_cast<uint64_t>(vm));
  view.record.mutable_spec()->set_name(fmt::format("{:016x}", static_cast<uint64_t>(vm)));
  return view;
}

absl::Status CreateUnknownVmError(const VmView& view) {
  return CreateRecoveryError(
      fmt::format("the state of VM {} is unknown", view.record.spec().name()));
}

absl::Status CreateMissingVmError(VmId vm) {
  return absl::NotFoundError(fmt::format("the directory has no record of the VM with id {:016x}",
                                         static_cast<uint64_t>(vm)));
}

}  // namespace cutover
