#include <gmock/gmock.h>

#include "report/render.h"
#include "report/svg.h"

namespace cutover {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

TEST(RenderHtmlTest, EscapesEveryTextOfTheReport) {
  const std::string text = "<script>\"&{}";
  Report report;
  report.scenario = report.mode = report.cut = report.worst_backend.name = text;
  report.errors = report.notes = report.violation_details = {text};
  report.targets = {{text}};
  report.timelines = {{text, text, text, text}, {.vm = text, .was_cut = true}};
  report.latency_series = {{0, {.count = 1}}};
  report.fault_intervals = {{text}};

  const std::string page = RenderHtml(report);
  EXPECT_THAT(page, HasSubstr("<h1>&lt;script&gt;&quot;&amp;{}</h1>"));
  EXPECT_THAT(page, Not(HasSubstr("<script")));
  EXPECT_THAT(page, Not(HasSubstr("nan\"")));
}

TEST(RenderHtmlTest, OmitsChartsThatHaveNoData) {
  const std::string page = RenderHtml({});
  EXPECT_THAT(page, HasSubstr("Passed: P1 to P5 were kept."));
  EXPECT_THAT(page, Not(HasSubstr("<svg")));
}

TEST(RenderHtmlTest, OrdersHostsByTheirNumbers) {
  Report report;
  report.timelines = {{.source = "r0h10"}, {.source = "r1h0"}, {.source = "r0h2"}};
  const std::string page = RenderHtml(report);
  EXPECT_LT(page.find(">r0h2</text>"), page.find(">r0h10</text>"));
  EXPECT_LT(page.find(">r0h10</text>"), page.find(">r1h0</text>"));
}

TEST(AxisTest, ChoosesRoundTicks) {
  EXPECT_THAT((Axis{-2.5, 13}.GetTicks(5)), ElementsAre(0, 5, 10));
  const Axis axis = Axis::CreateLogarithmic(3, 150, 0, 200);
  EXPECT_THAT(axis.GetTicks(9), ElementsAre(2, 5, 10, 20, 50, 100, 200));
  EXPECT_THAT(axis.GetTicks(4), ElementsAre(10, 100));
  EXPECT_DOUBLE_EQ(axis.GetCoordinate(20), 100);
  EXPECT_EQ(axis.GetCoordinate(0), 0);
}

}  // namespace
}  // namespace cutover
