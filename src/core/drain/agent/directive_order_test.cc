#include "drain/agent/directive_order.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

constexpr GenerationId kFirstUnseen = 11;
constexpr GenerationId kSecondUnseen = 12;
constexpr GenerationId kEarlier = 9;
constexpr GenerationId kLater = 3;

records::HostDirective CreateUncordon(GenerationId generation, uint64_t counter) {
  records::HostDirective directive;
  directive.set_directory_generation(generation);
  directive.set_generation(counter);
  return directive;
}

records::HostDirective CreateCordon(GenerationId generation, uint64_t counter) {
  records::HostDirective directive = CreateUncordon(generation, counter);
  directive.set_cordon_generation(counter);
  return directive;
}

class DirectiveOrderTest : public testing::Test {
 protected:
  DirectiveOrderTest() {
    for (const GenerationId id : {kEarlier, kEarlier, kLater}) order_.AddGeneration(id);
  }

  DirectiveOrder order_;
};

TEST_F(DirectiveOrderTest, CounterOrdersTheDirectivesOfOneGeneration) {
  for (const GenerationId id : {GenerationId{0}, kFirstUnseen, kLater}) {
    EXPECT_FALSE(order_.IsOlder(CreateUncordon(id, 6), CreateCordon(id, 5)));
    EXPECT_FALSE(order_.IsOlder(CreateCordon(id, 5), CreateCordon(id, 5)));
    EXPECT_TRUE(order_.IsOlder(CreateUncordon(id, 5), CreateCordon(id, 5)));
    EXPECT_TRUE(order_.IsOlder(CreateCordon(id, 4), CreateUncordon(id, 5)));
  }
}

TEST_F(DirectiveOrderTest, EarlierGenerationIsOlderWhateverItsCounter) {
  for (const GenerationId id : {GenerationId{0}, kFirstUnseen, kEarlier}) {
    EXPECT_TRUE(order_.IsOlder(CreateUncordon(id, 900), CreateCordon(kLater, 5)));
    EXPECT_TRUE(order_.IsOlder(CreateCordon(id, 900), CreateUncordon(kLater, 5)));
    EXPECT_FALSE(order_.IsOlder(CreateUncordon(kLater, 6), CreateCordon(id, 5)));
  }
}

TEST_F(DirectiveOrderTest, DirectiveThatPredatesTheProcessLiftsNoCordonOfAnotherGeneration) {
  EXPECT_TRUE(order_.IsOlder(CreateUncordon(kFirstUnseen, 900), CreateCordon(kSecondUnseen, 5)));
  EXPECT_FALSE(order_.IsOlder(CreateCordon(kFirstUnseen, 900), CreateUncordon(kSecondUnseen, 5)));
  EXPECT_FALSE(order_.IsOlder(CreateCordon(kFirstUnseen, 900), records::HostDirective()));
}

}  // namespace
}  // namespace cutover
