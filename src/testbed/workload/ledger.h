#pragma once

#include <absl/status/statusor.h>

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/ids.h"

namespace cutover {

// Defined in ledger_records.h.
enum class RecordType : uint32_t;

// A region of this size holds any run's ledger. Only the part in use is touched.
inline constexpr uint64_t kLedgerRegionBytes = uint64_t{1} << 30;

// A sequence of typed records, each of which stays at its address and may be updated in place. Its
// bytes are valid at every instant, so a ledger in a mapped file survives SIGKILL. One thread uses
// it. The format is that of this build on this architecture.
class Ledger {
 public:
  // Grows on the heap.
  Ledger() = default;
  // Uses `region`, which is zero, aligned to 8 bytes and outlives the ledger. Records that do not
  // fit go to the heap, and ExportRegion then marks its result as truncated.
  explicit Ledger(MutableByteSpan region);
  Ledger(const Ledger&) = delete;
  Ledger& operator=(const Ledger&) = delete;

  template <typename Record>
  Record& Append(const Record& record) {
    static_assert(std::is_trivially_copyable_v<Record>);
    auto* stored = reinterpret_cast<Record*>(Reserve(Record::kType, sizeof(Record)));
    std::memcpy(stored, &record, sizeof(Record));
    Commit();
    return *stored;
  }

  // Appends `count` records whose bytes are zero, without touching them.
  template <typename Record>
  std::span<Record> AppendZeroed(size_t count) {
    auto* stored = reinterpret_cast<Record*>(Reserve(Record::kType, sizeof(Record) * count));
    Commit();
    return {stored, count};
  }

  // The compact form that LedgerReader parses.
  std::string Export() const;
  // The same for the region of a ledger whose process may have been killed at any moment.
  static std::string ExportRegion(ByteSpan region);

 private:
  uint8_t* Reserve(RecordType type, size_t size_bytes);
  void Commit();

  MutableByteSpan region_;
  size_t region_used_bytes_ = 0;
  // The capacity of each is fixed when it is added.
  std::vector<std::vector<uint64_t>> chunks_;
};

// The records of an exported ledger.
class LedgerReader {
 public:
  // DataLoss if `exported` is malformed or was truncated.
  static absl::StatusOr<LedgerReader> Parse(std::string_view exported);

  // Calls `visit` with each record of one type, in the order of appending.
  template <typename Record, typename Visitor>
  void VisitRecords(const Visitor& visit) const {
    for (const Block& block : blocks_) {
      if (block.type != Record::kType) continue;
      const auto* records = reinterpret_cast<const Record*>(words_.data() + block.first_word);
      for (const Record& record : std::span(records, block.size_bytes / sizeof(Record))) {
        visit(record);
      }
    }
  }

  template <typename Record>
  void CopyRecords(std::vector<Record>& output) const {
    VisitRecords<Record>([&](const Record& record) { output.push_back(record); });
  }

 private:
  struct Block {
    RecordType type;
    uint32_t size_bytes;
    size_t first_word;
  };

  std::vector<uint64_t> words_;
  std::vector<Block> blocks_;
};

}  // namespace cutover
