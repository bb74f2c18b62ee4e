#include "datagram/record_sequencer.h"

#include <algorithm>
#include <bit>

namespace cutover {
namespace {

constexpr int64_t kReplayWindowSize = 64;
constexpr Duration kMinHoldTime = 8ms;
constexpr Duration kMaxHoldTime = 64ms;
constexpr Duration kHoldTimeHalfLife = 5s;

}  // namespace

void RecordSequencer::Add(uint32_t sequence, ByteSpan record, TimePoint now,
                          absl::FunctionRef<void(ByteSpan)> decrypt) {
  const int64_t unwrapped =
      window_start_ + static_cast<int32_t>(sequence - static_cast<uint32_t>(window_start_));
  AdaptHoldTime(/*is_too_late=*/unwrapped < window_start_, now);
  if (hold_time_ > Duration::zero() && WouldExpelMissingRecord(unwrapped)) {
    held_records_.emplace(unwrapped, HeldRecord{std::string(AsText(record)), now});
  } else {
    MarkDecrypted(unwrapped);
    decrypt(record);
  }
  while (!held_records_.empty()) {
    const auto& [first, held] = *held_records_.begin();
    if (WouldExpelMissingRecord(first) && now - held.arrival_time < hold_time_ &&
        held_records_.size() <= kMaxReorderDistance - kReplayWindowSize) {
      return;
    }
    MarkDecrypted(first);
    decrypt(AsBytes(held.bytes));
    held_records_.erase(held_records_.begin());
  }
}

bool RecordSequencer::WouldExpelMissingRecord(int64_t sequence) const {
  return sequence >= window_start_ + std::countr_one(decrypted_bits_) + kReplayWindowSize;
}

void RecordSequencer::MarkDecrypted(int64_t sequence) {
  if (sequence < window_start_) return;
  const int64_t shift = std::max<int64_t>(sequence - window_start_ - kReplayWindowSize + 1, 0);
  decrypted_bits_ = shift < kReplayWindowSize ? decrypted_bits_ >> shift : 0;
  window_start_ += shift;
  decrypted_bits_ |= uint64_t{1} << (sequence - window_start_);
}

void RecordSequencer::AdaptHoldTime(bool is_too_late, TimePoint now) {
  if (now - last_adaptation_ < (is_too_late ? hold_time_ : kHoldTimeHalfLife)) return;
  last_adaptation_ = now;
  if (is_too_late) {
    hold_time_ = std::clamp(2 * hold_time_, kMinHoldTime, kMaxHoldTime);
  } else {
    hold_time_ = hold_time_ > kMinHoldTime ? hold_time_ / 2 : Duration::zero();
  }
}

}  // namespace cutover
