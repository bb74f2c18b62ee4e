#include "native_guest/answer_predictor.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

// The guest answers each notification whose index is no multiple of `miss_interval`.
int CountWaits(AnswerPredictor& predictor, int notification_count, int miss_interval) {
  int wait_count = 0;
  for (int index = 1; index <= notification_count; ++index) {
    if (!predictor.ShouldWait()) continue;
    ++wait_count;
    predictor.RecordWait(index % miss_interval != 0);
  }
  return wait_count;
}

TEST(AnswerPredictorTest, WaitsForAGuestThatMostlyAnswers) {
  AnswerPredictor predictor;
  EXPECT_EQ(CountWaits(predictor, 1000, /*miss_interval=*/3), 1000);
}

TEST(AnswerPredictorTest, OnlyProbesASilentGuestUntilItAnswersAgain) {
  constexpr int kCount = 10 * AnswerPredictor::kProbeInterval;
  AnswerPredictor predictor;
  EXPECT_EQ(CountWaits(predictor, kCount, /*miss_interval=*/1), 10);
  EXPECT_GE(CountWaits(predictor, kCount, /*miss_interval=*/kCount),
            kCount - AnswerPredictor::kProbeInterval);
}

}  // namespace
}  // namespace cutover
