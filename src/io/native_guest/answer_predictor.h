#pragma once

#include <algorithm>

namespace cutover {

// Predicts whether a guest that polls will answer a notification at once. A wrong prediction costs
// the host's loop a whole wait, so a guest that mostly does not answer is only probed.
class AnswerPredictor {
 public:
  static constexpr int kProbeInterval = 256;

  // Called for each notification. If it returns true, RecordWait must follow.
  bool ShouldWait() {
    if (credit_ > 0) return true;
    ++credit_;
    return false;
  }

  void RecordWait(bool was_answered) {
    credit_ = was_answered ? std::min(credit_ + 1, kMaxCredit) : credit_ - 1;
    if (credit_ == 0) credit_ = 1 - kProbeInterval;
  }

 private:
  static constexpr int kMaxCredit = 16;

  // Above 0, by how many the answered waits outnumber the others. Otherwise it counts up to a
  // probe.
  int credit_ = 1;
};

}  // namespace cutover
