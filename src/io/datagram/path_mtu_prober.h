#pragma once

#include <cstddef>
#include <vector>

#include "base/clock.h"

namespace cutover {

// Finds the largest datagram that a path delivers, with padded probes and without ICMP, as in
// RFC 8899. Only large records cause probes, so an idle session sends none. It does no I/O. Sizes
// are those of UDP payloads.
class PathMtuProber {
 public:
  // RFC 8899's base, which is assumed until a probe is answered.
  static constexpr size_t kBaseDatagramBytes = 1200;

  // `max_datagram_bytes` is the limit of the local route.
  explicit PathMtuProber(size_t max_datagram_bytes);

  size_t GetDatagramBytes() const { return datagram_bytes_; }

  // For each record that does not fit kMinDatagramBytes. Returns the sizes of the probes to send.
  std::vector<size_t> OnLargeRecord(TimePoint now);
  void OnProbeAnswered(size_t probe_bytes);

 private:
  size_t max_datagram_bytes_;
  size_t datagram_bytes_;
  // Of the latest round of probes; TimePoint{} before the first.
  TimePoint round_time_{};
  bool is_round_answered_ = false;
  size_t large_record_count_ = 0;
};

}  // namespace cutover
