#include "workload/ledger.h"

#include <algorithm>
#include <atomic>

#include "base/check.h"

// A ledger is a sequence of 8-byte words. A block is one word of type and size in bytes, and then
// its records. A region starts with a RegionHeader.
//
// The exported form is one word that says whether it is truncated, and then runs: a word with the
// number of zero words and the number of literal words, followed by the literal words.

namespace cutover {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kFirstChunkWords = 512;
constexpr size_t kMaxChunkWords = 32768;

struct RegionHeader {
  // Of the complete blocks after this header.
  uint64_t used_bytes;
  uint64_t is_truncated;
};

size_t CountWords(size_t size_bytes) { return (size_bytes + kWordBytes - 1) / kWordBytes; }

void AppendWords(std::span<const uint64_t> words, std::string& output) {
  output.append(reinterpret_cast<const char*>(words.data()), words.size_bytes());
}

void AppendRuns(std::span<const uint64_t> words, std::string& output) {
  for (auto position = words.begin(); position != words.end();) {
    const auto literal =
        std::find_if(position, words.end(), [](uint64_t word) { return word != 0; });
    const auto end = std::find(literal, words.end(), 0);
    const uint64_t counts =
        (static_cast<uint64_t>(literal - position) << 32) | static_cast<uint64_t>(end - literal);
    AppendWords({&counts, 1}, output);
    AppendWords({literal, end}, output);
    position = end;
  }
}

std::span<const uint64_t> GetRegionWords(ByteSpan region) {
  if (region.size() < sizeof(RegionHeader)) return {};
  const auto* header = reinterpret_cast<const RegionHeader*>(region.data());
  const size_t size_bytes = std::min(header->used_bytes, region.size() - sizeof(RegionHeader));
  return {reinterpret_cast<const uint64_t*>(header + 1), size_bytes / kWordBytes};
}

absl::StatusOr<std::vector<uint64_t>> ExpandRuns(std::string_view exported) {
  if (exported.empty() || exported.size() % kWordBytes != 0) {
    return absl::DataLossError("the ledger's size is not a positive multiple of 8 bytes");
  }
  std::vector<uint64_t> input(exported.size() / kWordBytes);
  std::memcpy(input.data(), exported.data(), exported.size());
  if (input[0] != 0) return absl::DataLossError("the ledger outgrew its region");
  std::vector<uint64_t> words;
  for (auto position = input.begin() + 1; position != input.end();) {
    const uint64_t zero_count = *position >> 32;
    const auto literal_count = static_cast<uint32_t>(*position++);
    if (literal_count > input.end() - position ||
        words.size() + zero_count > 4 * kLedgerRegionBytes / kWordBytes) {
      return absl::DataLossError("a run of the ledger extends past its end");
    }
    words.resize(words.size() + zero_count);
    words.insert(words.end(), position, position + literal_count);
    position += literal_count;
  }
  return words;
}

}  // namespace

Ledger::Ledger(MutableByteSpan region) : region_(region) {
  CUTOVER_CHECK(region.size() >= sizeof(RegionHeader));
}

uint8_t* Ledger::Reserve(RecordType type, size_t size_bytes) {
  const size_t word_count = 1 + CountWords(size_bytes);
  uint64_t* block = nullptr;
  if (sizeof(RegionHeader) + region_used_bytes_ + (word_count * kWordBytes) <= region_.size()) {
    block = reinterpret_cast<uint64_t*>(region_.data() + sizeof(RegionHeader) + region_used_bytes_);
    region_used_bytes_ += word_count * kWordBytes;
  } else {
    if (!region_.empty()) reinterpret_cast<RegionHeader*>(region_.data())->is_truncated = 1;
    if (chunks_.empty() || chunks_.back().size() + word_count > chunks_.back().capacity()) {
      const size_t capacity =
          std::min(kFirstChunkWords << std::min<size_t>(chunks_.size() / 2, 16), kMaxChunkWords);
      chunks_.emplace_back().reserve(std::max(capacity, word_count));
    }
    std::vector<uint64_t>& chunk = chunks_.back();
    chunk.resize(chunk.size() + word_count);
    block = &chunk[chunk.size() - word_count];
  }
  *block = (static_cast<uint64_t>(type) << 32) | size_bytes;
  return reinterpret_cast<uint8_t*>(block + 1);
}

void Ledger::Commit() {
  if (region_.empty()) return;
  // A kill stops the thread between two instructions, so only the compiler could reorder these.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  reinterpret_cast<RegionHeader*>(region_.data())->used_bytes = region_used_bytes_;
}

std::string Ledger::Export() const {
  std::string exported(kWordBytes, '\0');
  AppendRuns(GetRegionWords(region_), exported);
  for (const std::vector<uint64_t>& chunk : chunks_) AppendRuns(chunk, exported);
  return exported;
}

std::string Ledger::ExportRegion(ByteSpan region) {
  std::string exported(kWordBytes, '\0');
  if (region.size() >= sizeof(RegionHeader) &&
      reinterpret_cast<const RegionHeader*>(region.data())->is_truncated != 0) {
    exported[0] = 1;
  }
  AppendRuns(GetRegionWords(region), exported);
  return exported;
}

absl::StatusOr<LedgerReader> LedgerReader::Parse(std::string_view exported) {
  absl::StatusOr<std::vector<uint64_t>> words = ExpandRuns(exported);
  if (!words.ok()) return words.status();
  LedgerReader reader;
  reader.words_ = *std::move(words);
  for (size_t position = 0; position < reader.words_.size();) {
    const uint64_t header = reader.words_[position++];
    const Block block{static_cast<RecordType>(header >> 32), static_cast<uint32_t>(header),
                      position};
    position += CountWords(block.size_bytes);
    if (position > reader.words_.size()) {
      return absl::DataLossError("a block of the ledger extends past its end");
    }
    reader.blocks_.push_back(block);
  }
  return reader;
}

}  // namespace cutover
