#include "report/time_tables.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "report/summary.h"

namespace cutover {
namespace {

using Json = nlohmann::ordered_json;
using Breakdown = v1::TimeBreakdown;
using Shares = google::protobuf::RepeatedPtrField<Breakdown::Share>;

// A smaller share would be printed as 0.0%.
constexpr double kMinShownShare = 0.0005;

Json ConvertOptional(bool is_present, double value) { return is_present ? Json(value) : Json(); }

Json ToJson(const Breakdown::Phase& phase) {
  return {{"p50", ConvertOptional(phase.has_p50(), phase.p50())},
          {"p90", ConvertOptional(phase.has_p90(), phase.p90())},
          {"max", ConvertOptional(phase.has_max(), phase.max())},
          {"mean", ConvertOptional(phase.has_mean(), phase.mean())}};
}

Json ToJson(const Shares& shares) {
  Json json = Json::object();
  for (const Breakdown::Share& share : shares) json[share.name()] = share.fraction();
  return json;
}

Json ToJson(const Breakdown::LastHost& host) {
  return {{"host", host.host()},
          {"finish_seconds", ConvertOptional(host.has_finish_seconds(), host.finish_seconds())},
          {"remaining_vms", host.remaining_vm_count()},
          {"cause", host.cause()},
          {"destination", host.destination()},
          {"detail", host.detail()}};
}

double SumShares(const Shares& shares) {
  double total = 0;
  for (const Breakdown::Share& share : shares) total += share.fraction();
  return total;
}

std::string FormatPercent(double fraction) { return fmt::format("{:.1f}%", 100 * fraction); }

// "first copy 90.0%, later rounds 5.0%", the largest first.
std::string DescribeShares(const Shares& shares) {
  std::vector<Breakdown::Share> sorted(shares.begin(), shares.end());
  std::ranges::stable_sort(sorted, std::greater(), &Breakdown::Share::fraction);
  std::string text;
  for (const Breakdown::Share& share : sorted) {
    if (share.fraction() < kMinShownShare) break;
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", share.name(),
                        FormatPercent(share.fraction()));
  }
  std::ranges::replace(text, '_', ' ');
  return text;
}

std::string FormatSeconds(bool is_present, double seconds) {
  return is_present ? FormatFigure(seconds) : "unfinished";
}

TextRow DescribePhase(const std::string& name, const Breakdown::Phase& phase) {
  return {name, FormatSeconds(phase.has_p50(), phase.p50()),
          FormatSeconds(phase.has_p90(), phase.p90()), FormatSeconds(phase.has_max(), phase.max()),
          FormatSeconds(phase.has_max(), phase.max() - phase.p90())};
}

TitledTable BuildShareTable(const Breakdown& breakdown) {
  std::vector<TextRow> rows = {
      {"activity", "share", "of which"},
      {"sending", FormatPercent(SumShares(breakdown.sending())),
       DescribeShares(breakdown.sending())},
      {"", "", "by bottleneck: " + DescribeShares(breakdown.bottlenecks())},
      {"waiting for", FormatPercent(SumShares(breakdown.waiting())),
       DescribeShares(breakdown.waiting())}};
  if (breakdown.has_processors()) {
    const Breakdown::Processors& processors = breakdown.processors();
    rows.push_back(
        {"cores computing", FormatPercent(processors.computing()),
         fmt::format("the daemon used {} cores", FormatFigure(processors.daemon_cores()))});
    rows.push_back({"cores on disk", FormatPercent(processors.disk()), ""});
    rows.push_back({"cores stolen", FormatPercent(processors.stolen()), ""});
  }
  if (breakdown.has_tightest_link_use()) {
    rows.push_back({"tightest link in use", FormatPercent(breakdown.tightest_link_use()), ""});
  }
  return {fmt::format("The sources' time in the first {} s",
                      FormatFigure(breakdown.measured_seconds())),
          rows, 3};
}

TitledTable BuildLastHostTable(const Breakdown& breakdown) {
  std::vector<TextRow> rows = {{"host", "finish", "cause", "detail"}};
  for (const Breakdown::LastHost& host : breakdown.last_hosts()) {
    rows.push_back({host.host(),
                    host.has_finish_seconds()
                        ? fmt::format("{} s", FormatFigure(host.finish_seconds()))
                        : fmt::format("{} VMs left", host.remaining_vm_count()),
                    host.cause(), host.detail()});
  }
  return {"The last sources", rows, 4};
}

}  // namespace

Json ConvertBreakdownToJson(const Breakdown& breakdown) {
  const bool has_limit = breakdown.has_limit_seconds();
  const Breakdown::Phase& finish = breakdown.finish();
  const auto convert_processors = [&](double value) {
    return ConvertOptional(breakdown.has_processors(), value);
  };
  Json last_hosts = Json::array();
  for (const Breakdown::LastHost& host : breakdown.last_hosts()) last_hosts.push_back(ToJson(host));
  return {{"drain_limit_seconds", ConvertOptional(has_limit, breakdown.limit_seconds())},
          {"drain_limit_method", has_limit ? Json(breakdown.limit_method()) : Json()},
          {"drain_limit_ratio",
           has_limit ? Json(breakdown.end_seconds() / breakdown.limit_seconds()) : Json()},
          {"source_finish_seconds", ToJson(finish)},
          {"time_breakdown",
           {{"sources", breakdown.source_count()},
            {"phases",
             {{"start", ToJson(breakdown.start())},
              {"first_copy", ToJson(breakdown.first_copy())},
              {"finish", ToJson(finish)}}},
            {"tail_seconds", ConvertOptional(finish.has_max(), finish.max() - finish.p90())},
            {"measured_seconds", breakdown.measured_seconds()},
            {"shares",
             {{"sending", SumShares(breakdown.sending())},
              {"waiting", SumShares(breakdown.waiting())},
              {"computing", convert_processors(breakdown.processors().computing())},
              {"disk", convert_processors(breakdown.processors().disk())},
              {"stolen", convert_processors(breakdown.processors().stolen())}}},
            {"sending", ToJson(breakdown.sending())},
            {"bottlenecks", ToJson(breakdown.bottlenecks())},
            {"waiting", ToJson(breakdown.waiting())},
            {"daemon_cores", convert_processors(breakdown.processors().daemon_cores())},
            {"tightest_link_use",
             ConvertOptional(breakdown.has_tightest_link_use(), breakdown.tightest_link_use())},
            {"last_hosts", last_hosts}}}};
}

std::string DescribeDrainTime(const Breakdown& breakdown) {
  if (!breakdown.has_limit_seconds()) {
    return fmt::format("{} s. No limit is known: it needs link rates, and room for every VM.",
                       FormatFigure(breakdown.end_seconds()));
  }
  return fmt::format("{} s{}, {:.2f} times the limit of {} s: {}.",
                     FormatFigure(breakdown.end_seconds()),
                     breakdown.finish().has_max() ? "" : " so far",
                     breakdown.end_seconds() / breakdown.limit_seconds(),
                     FormatFigure(breakdown.limit_seconds()), breakdown.limit_method());
}

std::vector<TitledTable> BuildTimeTables(const Breakdown& breakdown) {
  if (breakdown.sending().empty()) return {};
  const TitledTable phases = {"When the sources ended each phase (s)",
                              {{"phase", "half", "90%", "last", "tail"},
                               DescribePhase("first attempt started", breakdown.start()),
                               DescribePhase("every page sent once", breakdown.first_copy()),
                               DescribePhase("last VM left", breakdown.finish())},
                              1};
  return {phases, BuildShareTable(breakdown), BuildLastHostTable(breakdown)};
}

}  // namespace cutover
