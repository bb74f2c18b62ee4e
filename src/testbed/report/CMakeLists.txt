cutover_add_component(report DEPENDS cutover_base cutover_drain_proto cutover_rollout_proto
                      nlohmann_json::nlohmann_json)
