cutover_add_component(cli
  DEPENDS CLI11::CLI11
          nlohmann_json::nlohmann_json
          cutover_base
          cutover_bench
          cutover_cluster
          cutover_client
          cutover_drain
          cutover_swarm
  PRECOMPILE <CLI/CLI.hpp> <cutover/v1/api.pb.h>
)
target_compile_definitions(cutover_cli PRIVATE CUTOVER_VERSION="${PROJECT_VERSION}")

cutover_add_program(cutover cutover_main.cc cutover_cli)
