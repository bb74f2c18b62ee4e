#pragma once

#include <chrono>
#include <cstdint>

namespace cutover {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using std::chrono_literals::operator""s;   // NOLINT(misc-unused-using-decls)
using std::chrono_literals::operator""ms;  // NOLINT(misc-unused-using-decls)
using std::chrono_literals::operator""us;  // NOLINT(misc-unused-using-decls)

inline constexpr TimePoint kNever = TimePoint::max();

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// Rounds up, so that only a zero duration gives 0.
inline uint64_t ToMicroseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::microseconds>(duration).count();
}

inline Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// A monotonic clock. Times from two hosts are not comparable.
class Clock {
 public:
  virtual ~Clock() = default;
  virtual TimePoint Now() const = 0;
};

class SteadyClock final : public Clock {
 public:
  TimePoint Now() const override { return std::chrono::steady_clock::now(); }
};

class ManualClock final : public Clock {
 public:
  TimePoint Now() const override { return now_; }
  void Set(TimePoint now) { now_ = now; }
  void Advance(Duration duration) { now_ += duration; }

 private:
  TimePoint now_{1s};
};

}  // namespace cutover
