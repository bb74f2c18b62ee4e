#include "directory/vm_resumption.h"

#include <fmt/format.h>

#include <memory>
#include <utility>

#include "directory/generation.h"
#include "directory/schema.h"
#include "directory/vm_snapshot.h"

namespace cutover {
namespace {

// The result for a VM that needs no decision.
absl::Status CheckWithoutDecision(const VmView& view, Epoch epoch) {
  const std::string& name = view.record.spec().name();
  if (view.IsGone()) {
    return absl::FailedPreconditionError(fmt::format("no host holds a copy of VM {}", name));
  }
  if (!view.generation.is_open) {
    return CreateRecoveryError(fmt::format("VM {} is not resumed: it may run elsewhere", name));
  }
  if (!view.IsInHandoff() || view.record.epoch() != epoch || view.is_owner_fenced ||
      view.is_destination_fenced) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      fmt::format("hosts {} and {} decide the handoff of VM {}; if one is dead, fence it first",
                  view.record.owner().name(), view.record.destination().name(), name));
}

class Resumption {
 public:
  Resumption(StoreClient& client, VmId vm, Epoch epoch, Duration timeout,
             DirectoryStatusCallback done)
      : client_(client), vm_(vm), epoch_(epoch), timeout_(timeout), done_(std::move(done)) {
    Read();
  }

 private:
  void Read() {
    step_ = ReadVmSnapshot(client_, vm_, nullptr, timeout_,
                           [this](const absl::StatusOr<VmSnapshot>& snapshot) {
                             snapshot.ok() ? OnSnapshot(*snapshot) : Finish(snapshot.status());
                           });
  }

  void OnSnapshot(const VmSnapshot& snapshot) {
    const VmView& view = snapshot.view;
    if (!view.NeedsDecision() || view.record.epoch() != epoch_) {
      return Finish(CheckWithoutDecision(view, epoch_));
    }
    records::VmRecord record = view.record;
    record.set_owner_generation(view.generation.id);
    record.set_destination_generation(view.generation.id);
    const std::string key = GetVmKey(vm_);
    step_ = client_.Commit({.compares = {Compare::ValueEquals(key, snapshot.stored.value),
                                         Compare::RevisionEquals(std::string(kGenerationKey),
                                                                 view.generation.revision)},
                            .on_success = {StoreOperation::Put(key, record.SerializeAsString())},
                            .generation = view.generation.id},
                           timeout_, [this](const absl::StatusOr<TransactionResult>& result) {
                             result.ok() && !result->succeeded ? Read() : Finish(result.status());
                           });
  }

  void Finish(const absl::Status& status) { std::exchange(done_, nullptr)(status); }

  StoreClient& client_;
  VmId vm_;
  Epoch epoch_;
  Duration timeout_;
  DirectoryStatusCallback done_;
  RequestHandle step_;
};

}  // namespace

RequestHandle ResumeVm(StoreClient& client, VmId vm, Epoch epoch, Duration timeout,
                       DirectoryStatusCallback done) {
  return std::make_shared<Resumption>(client, vm, epoch, timeout, std::move(done));
}

}  // namespace cutover
