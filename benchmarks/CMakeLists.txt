# cutover_add_benchmark(NAME target...) builds NAME_benchmark from NAME_benchmark.cc.
function(cutover_add_benchmark name)
  add_executable(${name}_benchmark ${name}_benchmark.cc)
  target_link_libraries(${name}_benchmark PRIVATE ${ARGN})
endfunction()

cutover_add_benchmark(api cutover_client)
cutover_add_benchmark(channel cutover_daemon)
cutover_add_benchmark(directory cutover_cluster)
cutover_add_benchmark(placement cutover_drain)
cutover_add_benchmark(roofline cutover_transport nlohmann_json::nlohmann_json)
target_sources(roofline_benchmark PRIVATE bare_copy_benchmark.cc)
cutover_add_benchmark(stall_floor cutover_report cutover_transport nlohmann_json::nlohmann_json)
cutover_add_benchmark(transport cutover_transport)
