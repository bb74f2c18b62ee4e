#include "datagram/path_mtu_prober.h"

#include <algorithm>
#include <array>
#include <utility>

#include "datagram/datagram.h"

namespace cutover {
namespace {

// Common MTUs less the IPv6 and UDP headers, in descending order.
constexpr std::array<size_t, 7> kCandidateSizes = {
    8952, 4000, 1452, 1352, PathMtuProber::kBaseDatagramBytes, 900, kMinDatagramBytes};
constexpr Duration kMinRoundInterval = 50ms;
// A black hole causes retransmissions, so that this many records soon follow.
constexpr size_t kRecordsPerConfirmation = 8;

}  // namespace

PathMtuProber::PathMtuProber(size_t max_datagram_bytes)
    : max_datagram_bytes_(std::min(max_datagram_bytes, kMaxDatagramBytes)),
      datagram_bytes_(std::min(max_datagram_bytes, kBaseDatagramBytes)) {}

std::vector<size_t> PathMtuProber::OnLargeRecord(TimePoint now) {
  const bool is_first_round = round_time_ == TimePoint{};
  ++large_record_count_;
  if (!is_first_round && (now - round_time_ < kMinRoundInterval ||
                          (is_round_answered_ && large_record_count_ < kRecordsPerConfirmation))) {
    return {};
  }
  round_time_ = now;
  large_record_count_ = 0;
  std::vector<size_t> sizes = {max_datagram_bytes_};
  if (is_first_round) return sizes;
  // A confirmation tries the current size and the next larger one, and a search tries all.
  const bool is_confirmation = std::exchange(is_round_answered_, false);
  for (const size_t size : kCandidateSizes) {
    if (size < max_datagram_bytes_ && (!is_confirmation || size >= datagram_bytes_)) {
      sizes.push_back(size);
    }
  }
  if (is_confirmation && sizes.size() > 2) sizes.erase(sizes.begin(), sizes.end() - 2);
  return sizes;
}

void PathMtuProber::OnProbeAnswered(size_t probe_bytes) {
  if (probe_bytes < std::min(kMinDatagramBytes, max_datagram_bytes_) ||
      probe_bytes > max_datagram_bytes_)
    return;
  const bool is_first_answer = !std::exchange(is_round_answered_, true);
  datagram_bytes_ = is_first_answer ? probe_bytes : std::max(datagram_bytes_, probe_bytes);
}

}  // namespace cutover
