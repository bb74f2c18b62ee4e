#include "workload/ledger_records.h"

namespace cutover {

void ViolationLog::Add(ViolationKind kind, std::string_view detail, uint64_t count) {
  Violation*& record = records_[static_cast<size_t>(kind)];
  if (record != nullptr) {
    record->count += count;
    return;
  }
  Violation violation{.kind = kind, .count = count};
  violation.detail_length =
      static_cast<uint32_t>(detail.copy(violation.detail.data(), violation.detail.size()));
  record = &ledger_.Append(violation);
}

uint64_t ViolationLog::GetCount(ViolationKind kind) const {
  const Violation* record = records_[static_cast<size_t>(kind)];
  return record == nullptr ? 0 : record->count;
}

}  // namespace cutover
