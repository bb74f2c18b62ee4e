#include "report/figures.h"
#include "report/render.h"
#include "report/summary.h"
#include "report/verdict.h"

namespace cutover {
namespace {

using Json = nlohmann::ordered_json;

Json ListWorstMigrations(const Report& report, Ranking ranking) {
  Json list = Json::array();
  for (const MigrationTimeline* timeline : FindWorstMigrations(report, ranking)) {
    list.push_back({{"vm", timeline->vm},
                    {"source", timeline->source},
                    {"destination", timeline->destination},
                    {"outcome", timeline->outcome},
                    {"start_seconds", timeline->start_seconds},
                    {"stall_ms", timeline->stall_ms},
                    {"blackout_ms", timeline->blackout_ms},
                    {"progress_ratio", timeline->progress_ratio},
                    {"phases_ms",
                     {{"precopy", timeline->precopy_ms},
                      {"prepared", timeline->prepared_ms},
                      {"paused", timeline->paused_ms},
                      {"handoff", timeline->handoff_ms},
                      {"gated", timeline->gated_ms}}}});
  }
  return list;
}

Json ListTargets(const Report& report) {
  Json list = Json::array();
  for (const TargetResult& result : EvaluateTargets(report)) {
    const Target& target = result.target;
    list.push_back({{"key", target.key},
                    {target.bound == TargetBound::kAtMost ? "at_most" : "at_least", target.limit},
                    {"actual", result.was_measured ? Json(result.actual) : Json()},
                    {"met", result.is_met}});
  }
  return list;
}

Json ListFaults(const Report& report) {
  Json list = Json::array();
  for (const FaultInterval& fault : report.fault_intervals) {
    list.push_back({{"description", fault.description},
                    {"start_seconds", fault.start_seconds},
                    {"end_seconds", fault.end_seconds}});
  }
  return list;
}

}  // namespace

std::string RenderJson(const Report& report) {
  Json json = {{"scenario", report.scenario},
               {"mode", report.mode},
               {"cut", report.cut},
               {"seed", report.seed},
               {"exit_status", GetExitStatus(report)}};
  for (const PromiseVerdict& verdict : JudgePromises(report)) {
    json["promises_kept"][verdict.id] = verdict.is_kept;
  }
  json.update(ConvertFiguresToJson(report));
  json["worst_migrations"] = {{"by_stall", ListWorstMigrations(report, Ranking::kByStall)},
                              {"by_blackout", ListWorstMigrations(report, Ranking::kByBlackout)},
                              {"by_progress", ListWorstMigrations(report, Ranking::kByProgress)}};
  json["fault_intervals"] = ListFaults(report);
  json["targets"] = ListTargets(report);
  json["errors"] = ListRunFailures(report);
  json["violation_details"] = report.violation_details;
  json["notes"] = report.notes;
  return json.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace) + "\n";
}

}  // namespace cutover
