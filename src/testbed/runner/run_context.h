#pragma once

#include <functional>
#include <list>
#include <string>
#include <vector>

#include "directory/store/store_client.h"
#include "runner/node_controller.h"
#include "runner/scenario_runner.h"
#include "runner/status_callbacks.h"
#include "workload/topology.h"

namespace cutover {

// What the parts of one ScenarioRunner share.
struct RunContext : RunnerEnvironment {
  explicit RunContext(const RunnerEnvironment& environment)
      : RunnerEnvironment(environment),
        scenario(topology.GetScenario()),
        store_client(store, timers, scenario.seed),
        nodes(fleet, store_client, GetHostNames(scenario.cluster),
              scenario.cluster.directory_members) {}

  void Log(const std::string& line) const {
    if (log) log(line);
  }

  // Unless `status` is OK, fails the run, which goes on.
  void RecordError(std::string_view context, const absl::Status& status) {
    if (status.ok()) return;
    errors.emplace_back(AddContext(context, status).message());
    Log("error: " + errors.back());
  }

  // Runs `callback` after `delay`, unless the runner is destroyed first.
  void Schedule(Duration delay, std::function<void()> callback) {
    const auto slot = scheduled_calls.emplace(scheduled_calls.end());
    *slot = store_client.Schedule(delay, [this, slot, callback = std::move(callback)] {
      const std::function<void()> copy = callback;
      scheduled_calls.erase(slot);
      copy();
    });
  }

  // Calls `visit` with each index below `count` and then `done`, each from the timer queue, so that
  // the thread stays responsive through work that grows with the fleet.
  void ScheduleLoop(size_t count, const std::function<void(size_t)>& visit,
                    const std::function<void()>& done, size_t index = 0) {
    Schedule(0s, [this, count, visit, done, index] {
      if (index == count) {
        done();
        return;
      }
      visit(index);
      ScheduleLoop(count, visit, done, index + 1);
    });
  }

  const Scenario& scenario;
  StoreClient store_client;
  NodeController nodes;
  std::vector<std::string> errors;
  std::list<RequestHandle> scheduled_calls;
};

}  // namespace cutover
